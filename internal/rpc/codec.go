package rpc

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
)

// maxEntries bounds the list entries of a request before it is decoded. The size
// limit alone does not bound memory: an empty entry takes two bytes on the wire,
// and a hundred once decoded.
const maxEntries = 250_000

var errTooManyEntries = fmt.Errorf("the request has more than %d entries", maxEntries)

// A codec replaces one of connect's, in servers.
type codec struct {
	name      string
	marshal   func([]byte, proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(v any) ([]byte, error) { return c.MarshalAppend(nil, v) }

// MarshalAppend makes connect take its buffers from its pool. It puts them there either way, so without
// this the pool would hold every message sent since the last collection but one.
func (c codec) MarshalAppend(b []byte, v any) ([]byte, error) {
	message, ok := v.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a protobuf message", v)
	}
	return c.marshal(b, message)
}

func (c codec) Unmarshal(data []byte, v any) error {
	message, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protobuf message", v)
	}
	if _, batch := v.(*perchv1.BatchRequest); batch && len(data) > MaxBatchBytes {
		return fmt.Errorf("the batch is larger than %d KiB", MaxBatchBytes>>10)
	}
	return c.unmarshal(data, message)
}

// unmarshalBinary counts top-level fields. Only a batch nests one list in another, and it is too small to matter.
func unmarshalBinary(data []byte, message proto.Message) error {
	for entries, rest := 0, data; len(rest) > 0; entries++ {
		if entries == maxEntries {
			return errTooManyEntries
		}
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		rest = rest[size:]
	}
	return proto.Unmarshal(data, message)
}

// unmarshalJSON rejects unknown fields, which connect's codec ignores. Here a
// misspelt "expectedVersion" would turn a guarded write into an unguarded one.
func unmarshalJSON(text []byte, message proto.Message) error {
	const fieldsPerEntry = 5 // of the largest, a task group
	if bytes.Count(text, []byte("{")) > maxEntries || bytes.Count(text, []byte(",")) > fieldsPerEntry*maxEntries {
		return errTooManyEntries
	}
	return protojson.Unmarshal(text, message)
}
