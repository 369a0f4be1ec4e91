package linearizability

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// A history records calls. It is safe for concurrent use.
type history struct {
	start time.Time

	mu         sync.Mutex
	calls      int
	operations []porcupine.Operation
	tally      map[string]int // by verb and outcome
}

func newHistory() *history { return &history{start: time.Now(), tally: make(map[string]int)} }

func (h *history) now() int64 { return int64(time.Since(h.start)) }

func (h *history) count(key string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tally[key]
}

func (h *history) add(s step, called, returned int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls++
	s.call = h.calls
	h.tally[fmt.Sprint(s.verb, " ", s.outcome)]++
	switch {
	case s.outcome == client.Unknown:
		returned = math.MaxInt64 // it may take effect at any later time
	case s.outcome == client.Refused && slices.Contains([]client.Reason{client.NoMajority, client.Overloaded, client.Interrupted}, s.reason):
		h.tally["refused unproposed"]++
		return // left out, so that if it does take effect, nothing explains what reads see
	}
	h.operations = append(h.operations, porcupine.Operation{Input: s, Call: called, Return: returned})
	if s.verb == begin && s.outcome != client.Refused {
		s.verb = end
		h.operations = append(h.operations, porcupine.Operation{Input: s, Call: called, Return: returned})
	}
}

// checkVersions covers what checking each task alone cannot: all versions come
// from one counter, which rises in real time, and a watch saw each of them.
func (h *history) checkVersions(watched map[addr.Revision]client.Event) error {
	writes := slices.DeleteFunc(slices.Clone(h.operations), func(op porcupine.Operation) bool {
		s := op.Input.(step)
		return s.outcome != client.Committed || s.verb != create && s.verb != end
	})
	version := func(op porcupine.Operation) addr.Revision { return op.Input.(step).version }
	slices.SortFunc(writes, func(a, b porcupine.Operation) int { return cmp.Compare(version(a), version(b)) })
	var latest porcupine.Operation // of the writes so far, the one called last
	for i, op := range writes {
		s := op.Input.(step)
		switch event := watched[s.version]; {
		case i > 0 && version(writes[i-1]) == s.version:
			return fmt.Errorf("%+v and %+v share a version", writes[i-1].Input, s)
		case op.Return < latest.Call:
			return fmt.Errorf("%+v ended before %+v began, but has the higher version", s, latest.Input)
		case event.ID != s.task || event.Type != map[verb]client.EventType{create: client.EventTaskCreated, end: client.EventTaskMoved}[s.verb]:
			return fmt.Errorf("%+v was watched as %+v", s, event)
		case op.Call > latest.Call:
			latest = op
		}
	}
	return nil
}
