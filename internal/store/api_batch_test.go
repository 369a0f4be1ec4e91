package store

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

func TestABatchsMessagesFitAStockClient(t *testing.T) {
	answers := make(chan *perchv1.BatchAnswer, rpc.MaxBatchWrites)
	for range cap(answers) {
		answers <- &perchv1.BatchAnswer{Response: &perchv1.BatchAnswer_Error{Error: &perchv1.BatchError{Message: strings.Repeat("x", 8<<10)}}}
	}
	for len(answers) > 0 {
		if size := proto.Size(&perchv1.BatchResponse{Answers: gather(answers)}); size > 4<<20 {
			t.Fatalf("a message has %d bytes", size)
		}
	}
}

// Batched returns how many writes count against the limit on batches.
func (s *Store) Batched() int64 { return s.batched.Load() }
