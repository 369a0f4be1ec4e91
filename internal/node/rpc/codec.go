package rpc

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
)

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
