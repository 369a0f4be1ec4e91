package agent

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

var someQuery = []byte{7, 7, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0}

func (r *rig) askDNS() (replies *[][]byte) {
	replies = new([][]byte)
	r.hosts[hostA].guests[mover.ID].port.AskDNS(r.now, someQuery, func(_ time.Time, reply []byte) { *replies = append(*replies, bytes.Clone(reply)) })
	return replies
}

func (r *rig) questions() []envelope {
	return slices.DeleteFunc(slices.Clone(r.outside), func(e envelope) bool { return e.m.Type() != wire.TypeDNS })
}

func (r *rig) answerDNS(e envelope, message string) {
	m := *e.m.(*wire.DNS)
	m.Reply, m.Message = true, []byte(message)
	r.inject(e.to, e.from, &m)
}

func TestAQuestionPassesASilentRouterAndIsAnsweredOnce(t *testing.T) {
	r := newRig(t)
	replies := r.askDNS()
	r.run(30 * time.Millisecond)
	asked := r.questions()
	if len(asked) != 2 || asked[0].to == asked[1].to {
		t.Fatalf("asked %v", asked)
	}
	r.answerDNS(asked[1], "") // it has gone upstream
	r.run(time.Second)
	r.answerDNS(asked[1], "first")
	r.answerDNS(asked[0], "second")
	if r.askDNS(); len(*replies) != 1 || string((*replies)[0]) != "first" || len(r.questions()) != 3 || r.questions()[2].to != asked[1].to {
		t.Fatalf("the task got %q, after %v", *replies, r.questions())
	}
}

func TestWithNoRouterAQuestionFails(t *testing.T) {
	r := newRig(t)
	replies := r.askDNS()
	if r.run(time.Second); len(*replies) != 1 || !bytes.HasPrefix((*replies)[0], []byte{7, 7, 0x81, 0x82}) {
		t.Fatalf("the task got %x, want SERVFAIL", *replies)
	}
}

func TestATaskCannotFloodRouters(t *testing.T) {
	r, answered := newRig(t), 0
	for range 1000 {
		for range 20 {
			r.askDNS()
		}
		for _, e := range r.questions() {
			r.answerDNS(e, "yes")
			answered++
		}
		r.outside = nil
		r.run(time.Millisecond)
	}
	if answered < 1000 || answered > 1250 {
		t.Fatalf("%d of 20,000 questions in a second reached routers", answered)
	}
}

func TestOneRoutersQuickFailureIsPutToAnother(t *testing.T) {
	const failure = "\x07\x07\x85\x82\x00\x00\x00\x00\x00\x00\x00\x00"
	for _, second := range []string{"yes", failure} {
		r := newRig(t)
		replies := r.askDNS()
		r.run(time.Millisecond)
		r.answerDNS(r.questions()[0], "") // it has gone upstream
		r.answerDNS(r.questions()[0], failure)
		r.run(time.Millisecond)
		asked := r.questions()
		if len(*replies) != 0 || len(asked) != 2 || asked[0].to == asked[1].to {
			t.Fatalf("the task got %q, after %v", *replies, asked)
		}
		r.answerDNS(asked[1], second)
		if r.run(time.Millisecond); len(*replies) != 1 || string((*replies)[0]) != second {
			t.Fatalf("the task got %q, want %q", *replies, second)
		}
	}
}

func TestAnUpstreamsFailureGoesToTheTask(t *testing.T) {
	r := newRig(t)
	replies := r.askDNS()
	r.run(time.Millisecond)
	r.answerDNS(r.questions()[0], "\x07\x07\x81\x82\x00\x00\x00\x00\x00\x00\x00\x00")
	if r.run(time.Millisecond); len(*replies) != 1 || len(r.questions()) != 1 {
		t.Fatalf("the task got %q, after %v", *replies, r.questions())
	}
}
