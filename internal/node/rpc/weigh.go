package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A request is weighed before it is decoded. Its size alone does not bound memory: an empty entry takes two bytes on
// the wire and hundreds once decoded, and an error that quotes a value takes several times that value.
const (
	maxEntries = 250_000 // of all lists together
	maxValue   = 4 << 10 // bytes of one string or number, as sent
	maxDepth   = 16
	// keyReceipt may be longer. The store wrote it, no error quotes it, and a node that cannot show it gets no new key.
	keyReceipt protoreflect.FullName = "perch.v1.FetchKeysRequest.receipt"
)

var (
	errTooManyEntries = fmt.Errorf("the request's lists have more than %d entries", maxEntries)
	errLongValue      = fmt.Errorf("the request has a value of more than %d bytes", maxValue)
	errTooDeep        = fmt.Errorf("the request is nested more than %d deep", maxDepth)
	errTruncated      = errors.New("the request ends inside a message")
)

// requestType returns the message that a procedure takes, or nil if this program has no such procedure.
func requestType(path string) protoreflect.MessageDescriptor {
	if strings.HasPrefix(path, healthPath) {
		return new(wrapperspb.StringValue).ProtoReflect().Descriptor() // the same shape; its library registers another name
	}
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(path, "/"), "/", "."))
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if method, ok := found.(protoreflect.MethodDescriptor); ok {
		return method.Input()
	}
	return nil
}

// A scale counts the list entries of one request.
type scale struct{ entries int }

func enveloped(contentType string) bool {
	contentType = strings.ToLower(contentType)
	return strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect")
}

// weigh reads a request's body, and fails if it is past a limit or cannot be read.
func (s *scale) weigh(body []byte, contentType string, message protoreflect.MessageDescriptor) error {
	contentType = strings.ToLower(contentType)
	one := func(b []byte) error { return s.weighBinary(b, message, 1) }
	if strings.Contains(contentType, "json") {
		one = s.weighJSON
	}
	if !enveloped(contentType) {
		return one(body)
	}
	for len(body) > 0 {
		if len(body) < envelopeBytes || int64(binary.BigEndian.Uint32(body[1:])) > int64(len(body)-envelopeBytes) {
			return errTruncated
		}
		end := envelopeBytes + int(binary.BigEndian.Uint32(body[1:]))
		// A compressed message is not read here. The handler refuses it, and says why.
		if compressed := body[0]&1 != 0; !compressed {
			if err := one(body[envelopeBytes:end]); err != nil {
				return err
			}
		}
		body = body[end:]
	}
	return nil
}

func (s *scale) add(entries int) error {
	s.entries += entries
	if s.entries > maxEntries {
		return errTooManyEntries
	}
	return nil
}

func (s *scale) weighBinary(b []byte, message protoreflect.MessageDescriptor, depth int) error {
	if depth > maxDepth {
		return errTooDeep
	}
	for len(b) > 0 {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			return protowire.ParseError(size)
		}
		var value []byte
		if kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(b)
			value, _ = protowire.ConsumeBytes(b[tag:])
		}
		if err := s.weighField(message.Fields().ByNumber(number), value, depth); err != nil {
			return err
		}
		b = b[size:]
	}
	return nil
}

// weighField takes a nil field if it is unknown, and a nil value if it is a single number.
func (s *scale) weighField(field protoreflect.FieldDescriptor, value []byte, depth int) error {
	if field == nil {
		return nil // it is kept as its bytes
	}
	entries := 0
	if field.Cardinality() == protoreflect.Repeated {
		entries = 1
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		if err := s.weighBinary(value, field.Message(), depth+1); err != nil {
			return err
		}
	case protoreflect.StringKind, protoreflect.BytesKind:
		if len(value) > maxValue && field.FullName() != keyReceipt {
			return errLongValue
		}
	default:
		entries = max(entries, packedEntries(field.Kind(), value))
	}
	return s.add(entries)
}

func packedEntries(kind protoreflect.Kind, packed []byte) (n int) {
	switch kind {
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return len(packed) / 4
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return len(packed) / 8
	}
	for _, b := range packed {
		if b < 0x80 { // the last byte of a varint
			n++
		}
	}
	return n
}

// weighJSON leaves syntax to the decoder. It never counts less than the decoder reads before it fails.
func (s *scale) weighJSON(text []byte) error {
	var inList [maxDepth + 1]bool
	depth, run := 0, 0
	quoted, escaped := false, false
	for _, c := range text {
		run++
		switch {
		case run > maxValue:
			return errLongValue
		case escaped:
			escaped = false
		case quoted:
			quoted, escaped = c != '"', c == '\\'
		case c == '"':
			quoted = true
		case c == '{' || c == '[':
			if depth == maxDepth {
				return errTooDeep
			}
			depth, run = depth+1, 0
			inList[depth] = c == '['
		case c == '}' || c == ']':
			depth, run = max(depth-1, 0), 0
		case c == ',' || c == ':' || c <= ' ':
			run = 0
		}
		if run == 0 && inList[depth] && (c == '[' || c == ',') {
			s.entries++
		}
	}
	return s.add(0)
}
