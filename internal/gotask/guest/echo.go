package guest

import "perch.example/perch/internal/gotask/stream"

// Echo returns the kind whose tasks send every message back.
func Echo() Kind {
	build := func(*Env, []byte) (Task, error) { return echo{}, nil }
	return Kind{New: build, Restore: build, Inline: true, Parallel: true}
}

// echo needs no state: it stops reading before a reply would be refused.
type echo struct{ Base }

func (echo) Message(s *stream.Stream, msg []byte) {
	if s.Send(msg) != nil {
		s.Reset()
	} else if s.Full() {
		s.Pause()
	}
}

func (echo) Writable(s *stream.Stream) { s.Unpause() }
