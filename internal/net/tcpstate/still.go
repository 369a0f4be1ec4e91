package tcpstate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

const (
	// maxDrained bounds the packets taken from a task that goes on sending.
	maxDrained = 1 << 16
	// probeBatch answers fit the device's queue.
	probeBatch = 256
	// answerPatience is for an answer that waits while another core empties the device's queue.
	answerPatience = 50 * time.Millisecond
)

// still is a conversation with a kernel that gets no packet from the network.
type still struct {
	kernel Kernel
	self   addr.ID
	err    error // the first

	// What the kernel has sent.
	segments map[flow][]segment.Segment
	others   [][]byte
	count    int
}

func newStill(k Kernel, self addr.ID) *still {
	return &still{kernel: k, self: self, segments: map[flow][]segment.Segment{}}
}

var errNoDevice = errors.New("the task has no device")

func (w *Watch) still() *still {
	w.mu.Lock()
	defer w.mu.Unlock()
	return newStill(w.kernel, w.self)
}

func (s *still) check(err error) { s.err = cmp.Or(s.err, err) }

func (s *still) give(packet segment.Segment) { s.check(s.kernel.Inject(packet.Packet)) }

// add takes a packet over.
func (s *still) add(packet []byte) {
	if t, ok := segment.Parse(packet); ok && t.From().Addr() == s.self.Addr() {
		if f := flowOf(t.From(), t.To()); f.peer.IsValid() {
			s.segments[f] = append(s.segments[f], t)
			return
		}
	}
	s.others = append(s.others, packet)
}

// include lists a flow, even if it has sent nothing.
func (s *still) include(f flow) { s.segments[f] = slices.Clip(s.segments[f]) }

// drain reads what the kernel has queued, and reports whether there was any.
func (s *still) drain(patience time.Duration) bool {
	before := s.count
	s.check(s.kernel.Drain(patience, func(packet []byte) bool {
		s.add(bytes.Clone(packet))
		s.count++
		return s.count < before+maxDrained
	}))
	return s.count > before
}

// packets returns all that the kernel has sent, each flow's in order.
func (s *still) packets() [][]byte {
	all := slices.Clone(s.others)
	for _, segments := range s.segments {
		for _, t := range segments {
			all = append(all, t.Packet)
		}
	}
	return all
}

// ask gives the kernel a segment for each flow, and takes its answers out of what it has sent. The device must have
// been drained.
func (s *still) ask(flows []flow, question func(flow) segment.Segment, patience time.Duration) map[flow]segment.Segment {
	answers := map[flow]segment.Segment{}
	for batch := range slices.Chunk(flows, probeBatch) {
		unanswered := map[flow]int{} // how many segments each had sent before
		for _, f := range batch {
			unanswered[f] = len(s.segments[f])
			s.give(question(f))
		}
		for deadline := time.Now().Add(patience); len(unanswered) > 0 && s.drain(time.Until(deadline)); {
			for f, had := range unanswered {
				if at := findAnswer(s.segments[f][had:]); at >= 0 {
					answers[f] = s.segments[f][had+at]
					s.segments[f] = slices.Delete(s.segments[f], had+at, had+at+1)
					delete(unanswered, f)
				}
			}
			if time.Now().After(deadline) {
				break
			}
		}
	}
	return answers
}

// findAnswer returns the index of the first segment without data, or -1. It passes over a probe that a timer has sent just before,
// whose sequence number is one too low.
func findAnswer(sent []segment.Segment) int {
	at := -1
	for i, t := range sent {
		if len(t.Data()) == 0 && !t.Has(segment.FIN) && (at < 0 || sent[at].Bare() && t.Seq() == sent[at].Seq()+1) {
			at = i
		}
	}
	return at
}

// stray is a segment that no socket accepts. Each answers with its sequence numbers and its clock (RFC 5961, 4.2),
// though only twice a second, and a flow that has no socket with a reset.
func (f flow) stray(self addr.ID) segment.Segment {
	return f.toward(self, segment.SYN|segment.ACK, 0, 0).Build()
}

func (s *still) stray(f flow) segment.Segment { return f.stray(s.self) }
