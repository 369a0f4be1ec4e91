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

// eachEncoding weighs a request as each kind of client would send it.
func eachEncoding(request proto.Message, check func(contentType string, size, entries int, err error)) {
	envelope := func(b []byte) []byte {
		return append([]byte{0, byte(len(b) >> 24), byte(len(b) >> 16), byte(len(b) >> 8), byte(len(b))}, b...)
	}
	binary, json := must(proto.Marshal(request)), must(protojson.Marshal(request))
	for contentType, body := range map[string][]byte{
		"application/proto": binary, "application/grpc": envelope(binary),
		"application/json; charset=utf-8": json, "application/connect+json": envelope(json),
	} {
		var s scale
		err := s.weigh(body, contentType, request.ProtoReflect().Descriptor())
		check(contentType, len(body), s.entries, err)
	}
}

func groups(n int, group *perchv1.TaskGroup) *perchv1.CreateTasksRequest {
	request := &perchv1.CreateTasksRequest{Groups: make([]*perchv1.TaskGroup, n)}
	for i := range request.Groups {
		request.Groups[i] = group
	}
	return request
}

func TestCostlyRequestsAreRefusedUndecoded(t *testing.T) {
	long := strings.Repeat("x", maxValue+1)
	inBatch := &perchv1.BatchRequest{Writes: []*perchv1.BatchWrite{
		{Request: &perchv1.BatchWrite_Move{Move: &perchv1.MoveRequest{Address: long}}},
	}}
	for name, c := range map[string]struct {
		request proto.Message
		want    error
	}{
		"empty entries":  {groups(maxEntries+1, new(perchv1.TaskGroup)), errTooManyEntries},
		"a packed list":  {&perchv1.DeleteTasksRequest{Ids: make([]uint64, maxEntries+1)}, errTooManyEntries},
		"a long text":    {&perchv1.GetTaskRequest{Address: long}, errLongValue},
		"one in a batch": {inBatch, errLongValue},
	} {
		eachEncoding(c.request, func(contentType string, _, _ int, err error) {
			if !errors.Is(err, c.want) {
				t.Errorf("%s as %s: %v", name, contentType, err)
			}
		})
	}
	for text, want := range map[string]error{
		strings.Repeat("[", maxDepth+1):                           errTooDeep,
		`{"` + long + `":1}`:                                      errLongValue,
		`{"a":` + strings.Repeat("1", 2*maxValue):                 errLongValue,
		`{"a":"` + strings.Repeat(`\", `, maxValue) + `"}`:        errLongValue,
		`{"a":` + strings.Repeat(" \r\n", maxValue) + `"spaced"}`: nil,
	} {
		if err := new(scale).weighJSON([]byte(text)); !errors.Is(err, want) {
			t.Errorf("%.20s: %v, want %v", text, err, want)
		}
	}
}

func TestLargestBulkRequestIsTaken(t *testing.T) {
	request := groups(100_000, &perchv1.TaskGroup{Kind: "k", Args: []byte("a"), Count: new(uint32(1)), Host: "h", Rack: "r"})
	eachEncoding(request, func(contentType string, size, entries int, err error) {
		fits := size <= MaxRequestBytes && callMemory("", size, entries) < defaultAllowances[writerClass].memory
		if err != nil || !fits || entries != len(request.Groups) {
			t.Errorf("%s: %d bytes, %d entries, %v", contentType, size, entries, err)
		}
	})
}

func TestAReceiptOfManyRevocationsIsTaken(t *testing.T) {
	body := must(proto.Marshal(&perchv1.FetchKeysRequest{Receipt: make([]byte, 64*300)}))
	if err := new(scale).weigh(body, "application/proto", requestType(perchv1.StoreServiceFetchKeysProcedure)); err != nil {
		t.Error(err)
	}
}

func TestEveryPublicProcedureCanBeWeighed(t *testing.T) {
	for path := range access {
		if requestType(path) == nil {
			t.Errorf("%s has no request type", path)
		}
	}
}

// Weighing must count every entry that decoding makes, and refuse nothing small that decodes.
func FuzzWeigh(f *testing.F) {
	seed := &perchv1.DeleteTasksRequest{RequestId: "r", Ids: []uint64{1, 300}, Tasks: []*perchv1.TaskRef{{Address: "a"}}}
	f.Add(must(proto.Marshal(seed)), false)
	f.Add(must(protojson.Marshal(seed)), true)
	f.Fuzz(func(t *testing.T, body []byte, json bool) {
		contentType, unmarshal := "application/proto", proto.Unmarshal
		if json {
			contentType, unmarshal = "application/json", protojson.Unmarshal
		}
		var s scale
		var request perchv1.DeleteTasksRequest
		err := s.weigh(body, contentType, request.ProtoReflect().Descriptor())
		_ = new(scale).weigh(bytes.Clone(body), "application/grpc", request.ProtoReflect().Descriptor())
		if unmarshal(body, &request) != nil || len(body) > maxValue {
			return
		}
		if made := len(request.Ids) + len(request.Tasks); err != nil || s.entries < made {
			t.Fatalf("%d entries counted of %d: %v", s.entries, made, err)
		}
	})
}
