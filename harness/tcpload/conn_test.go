package tcpload

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/scenario"
)

// receiver is task 2's end of a stream from task 1. A pair of Unix sockets stands in for TCP, and needs no root.
type receiver struct {
	*conn
	peer     int
	journals string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newReceiver(t *testing.T) *receiver {
	plan := scenario.NewPlan(must(scenario.Parse([]byte(`
duration: 1s
fleet: {hosts: 1, tasks: 2}
traffic: {streams: [{name: g, count: 2, rate: 1, size: 16..100}]}`))))
	r := &receiver{journals: t.TempDir()}
	journal := must(history.Open(r.journals, scenario.Node{Role: scenario.Tasks}))
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
	h := &Host{script: load.NewScript(plan), journal: journal, scratch: make([]byte, readSize)}
	r.conn, r.peer = &conn{task: &task{host: h, id: 2, running: true}, fd: pair[0], connState: connState{Peer: 1}}, pair[1]
	t.Cleanup(func() {
		r.close()
		_, _ = unix.Close(r.peer), journal.Close()
	})
	return r
}

// stream returns the greeting of slot 1, and so many messages from a task.
func (r *receiver) stream(from addr.ID, messages uint32) []byte {
	b := []byte{1, 0, 0, 0, 0, 0, 0, 0}
	for seq := range messages {
		b = append(b, r.task.host.script.Encode(nil, load.Message{Slot: 1, Seq: seq + 1, From: from, To: 2})...)
	}
	return b
}

func (r *receiver) give(b []byte) {
	must(unix.Write(r.peer, b))
	r.ready(unix.EPOLLIN)
}

func (r *receiver) recorded() (kinds []history.Kind) {
	for _, record := range must(history.ReadDir(r.journals, 0))[0].Records[1:] {
		kinds = append(kinds, record.Kind)
	}
	return kinds
}

func TestMessagesAreEchoedHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r := newReceiver(t)
		sent := r.stream(1, 5)
		for part := range slices.Chunk(sent, rapid.IntRange(4, 200).Draw(rt, "part")) {
			r.give(part)
		}
		echo := make([]byte, 1000)
		echo = echo[:must(unix.Read(r.peer, echo))]
		if kinds := r.recorded(); !bytes.Equal(echo, sent) || !slices.Equal(kinds, slices.Repeat([]history.Kind{history.Delivered}, 5)) {
			rt.Errorf("%d bytes of %d came back, with the records %v", len(echo), len(sent), kinds)
		}
	})
}

func TestWhatEndsAConnection(t *testing.T) {
	hangUp := func(r *receiver) {
		must(0, unix.Shutdown(r.peer, unix.SHUT_WR))
		r.ready(unix.EPOLLRDHUP)
	}
	for name, c := range map[string]struct {
		play func(r *receiver)
		want []history.Kind
	}{
		"a close":                  {func(r *receiver) { r.give(r.stream(1, 1)); hangUp(r) }, []history.Kind{history.Delivered}},
		"a close in mid-message":   {func(r *receiver) { r.give(r.stream(1, 1)[:20]); hangUp(r) }, []history.Kind{history.Reset}},
		"another task's message":   {func(r *receiver) { r.give(r.stream(3, 1)) }, []history.Kind{history.Garbled}},
		"another stream's message": {func(r *receiver) { r.give(append([]byte{0}, r.stream(1, 1)[1:]...)) }, []history.Kind{history.Garbled}},
	} {
		r := newReceiver(t)
		if c.play(r); r.fd >= 0 || !slices.Equal(r.recorded(), c.want) {
			t.Errorf("%s left descriptor %d and the records %v, want %v", name, r.fd, r.recorded(), c.want)
		}
	}
}
