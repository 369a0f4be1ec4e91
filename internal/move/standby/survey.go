//go:build amd64

package standby

import (
	"sync"

	"github.com/cilium/ebpf"

	"perch.example/perch/internal/linux/peek"
)

// A survey gives the long lists that a round's kinds share.
type survey struct {
	listAreas    func() ([]areaRecord, error)
	listThreads  func() ([]threadRecord, error)
	listContexts func() ([]contextRecord, error)
}

// surveyKind starts the round's survey. A frozen process's lists are read all at once, while the first kinds do their work.
// It keeps their room, since to allocate a megabyte costs as much as to fill it.
type surveyKind struct {
	areas    []areaRecord
	threads  []threadRecord
	contexts []contextRecord
}

func (k *surveyKind) send(s *Source) error {
	s.survey = survey{
		listAreas:    lister(&k.areas, s.engine.areas, s.pid),
		listThreads:  lister(&k.threads, s.engine.threads, s.pid),
		listContexts: lister(&k.contexts, s.engine.contexts, s.pid),
	}
	if s.frozen {
		begin(s.listThreads)
		begin(s.listAreas)
		begin(s.listContexts)
		return nil
	}
	// The areas come first, so that a thread which is in the list had its memory then, unless it is new.
	_, err := s.listAreas()
	return err
}

// lister returns a function that reads a list at its first call.
func lister[T any](room *[]T, iterator *ebpf.Program, pid int) func() ([]T, error) {
	return sync.OnceValues(func() (_ []T, err error) {
		*room, err = peek.OfProcessInto(*room, iterator, pid)
		return *room, err
	})
}

// begin starts a function that keeps its results for whoever calls it next.
func begin[T any](once func() (T, error)) {
	go func() { _, _ = once() }()
}

func (*surveyKind) receive(*Standby) error { return nil }
