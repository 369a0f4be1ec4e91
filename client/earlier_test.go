package client

import (
	"testing"

	"perch.example/perch/internal/node/rpc"
)

func TestNoWriteGoesToAStoreThatWouldIgnorePartOfIt(t *testing.T) {
	f := newFakeStore(t)
	f.date = func() string { return "" } // as the third release answers
	c := f.acquainted(patient)
	_, err := c.CreateTasks(t.Context(), CreateRequest{Groups: []TaskGroup{{Kind: "k"}, {Kind: "k", Name: "db"}}})
	want(t, err, Refused, WrongState)
	_, err = c.Drain(t.Context(), DrainRequest{Rack: "r", Paused: true}, nil)
	want(t, err, Refused, WrongState)
	c.term.Store(7)
	_, err = c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Refused, WrongState)
	if sent := f.attempts(); len(sent) > 0 {
		t.Fatalf("the store was sent %q", sent)
	}

	c.term.Store(0)
	must(c.Move(t.Context(), MoveRequest{ID: 1}))

	if err := checkForEarlierStore(must(DrainRequest{Rack: "r", Mode: "all"}.message()).ProtoReflect()); err != nil {
		t.Errorf("the command's default drain gives %v", err)
	}

	f.date = func() string { return rpc.Date(0, 0) } // it has been upgraded
	c.term.Store(7)
	must(c.Move(t.Context(), MoveRequest{ID: 1}))
}
