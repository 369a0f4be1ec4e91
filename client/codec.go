package client

import "google.golang.org/protobuf/proto"

// A codec is Connect's own for protobuf, but for its errors. Those would pass for a broken connection, and a
// request that can never be sent would be tried again, and end in doubt.
type codec struct{}

func (codec) Name() string { return "proto" }

func (c codec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (codec) MarshalAppend(b []byte, m any) ([]byte, error) {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
	if err != nil {
		return nil, invalid("the request cannot be sent: " + err.Error())
	}
	return b, nil
}

func (codec) Unmarshal(b []byte, m any) error { return proto.Unmarshal(b, m.(proto.Message)) }
