package rpc

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
)

func TestEmptyEntriesAreNotDecoded(t *testing.T) {
	var request perchv1.CreateTasksRequest
	binary := unmarshalBinary(bytes.Repeat([]byte{0x12, 0}, maxEntries+1), &request)
	json := unmarshalJSON([]byte(`{"groups":[`+strings.Repeat("{},", maxEntries)+"{}]}"), &request)
	if !errors.Is(binary, errTooManyEntries) || !errors.Is(json, errTooManyEntries) || len(request.Groups) > 0 {
		t.Fatalf("decoded %d groups: %v, %v", len(request.Groups), binary, json)
	}
}

func TestLargestBulkRequestIsDecoded(t *testing.T) {
	request := &perchv1.CreateTasksRequest{Groups: make([]*perchv1.TaskGroup, 100_000)}
	for i := range request.Groups {
		request.Groups[i] = &perchv1.TaskGroup{Kind: "k", Args: []byte("a"), Count: 1, Host: "h", Rack: "r"}
	}
	for _, c := range []codec{{"binary", proto.MarshalOptions{}.MarshalAppend, unmarshalBinary}, {"json", protojson.MarshalOptions{}.MarshalAppend, unmarshalJSON}} {
		var decoded perchv1.CreateTasksRequest
		data := must(c.Marshal(request))
		if err := c.Unmarshal(data, &decoded); err != nil || len(data) > MaxRequestBytes || len(decoded.Groups) != len(request.Groups) {
			t.Errorf("%s: %d bytes, %v", c.name, len(data), err)
		}
	}
}

// Counting must not change which small requests are accepted.
func FuzzUnmarshalBinary(f *testing.F) {
	f.Add(must(proto.Marshal(&perchv1.CreateTasksRequest{RequestId: "r", Groups: []*perchv1.TaskGroup{{Kind: "echo"}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want perchv1.CreateTasksRequest
		err, plain := unmarshalBinary(data, &got), proto.Unmarshal(data, &want)
		if !errors.Is(err, errTooManyEntries) && ((err == nil) != (plain == nil) || err == nil && !proto.Equal(&got, &want)) {
			t.Fatalf("got %v, %v; want %v, %v", &got, err, &want, plain)
		}
	})
}
