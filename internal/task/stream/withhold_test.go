package stream

import (
	"errors"
	"testing"
	"time"
)

func TestWithheldMessagesWaitAndThenComeAheadOfAnyError(t *testing.T) {
	for want, meanwhile := range map[error]func(a, b *node){
		nil:          func(_, _ *node) {},
		ErrGone:      func(a, b *node) { b.ep.PeerDeleted(a.id); b.do(b.ep.Tick) },
		ErrRestarted: func(a, b *node) { a.restart(2); a.dial(b.id, "new") },
	} {
		n, a, b, ea, eb := opened(t)
		eb.messages = nil
		b.with(eb, (*Stream).Pause)
		a.send(ea, "unread")
		n.run(time.Second)
		b.freeze()
		if b.carry(); !b.ep.Withhold() {
			t.Fatal("nothing is withheld")
		}
		b.thaw()
		b.with(eb, (*Stream).Unpause)
		meanwhile(a, b)
		n.run(5 * time.Second)
		if len(eb.messages) > 0 || eb.err != nil {
			t.Fatalf("a withheld stream gave %q and %v", eb.messages, eb.err)
		}
		if b.do(b.ep.Disclose); len(eb.messages) != 1 || !errors.Is(eb.err, want) {
			t.Errorf("it then gave %q and %v, want the message and %v", eb.messages, eb.err, want)
		}
	}
}
