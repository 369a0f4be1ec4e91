//go:build amd64

package standby

import (
	"sync"

	"perch.example/perch/internal/linux/peek"
)

// A survey gives the long lists that a round's kinds share.
type survey struct {
	listAreas    func() ([]areaRecord, error)
	listThreads  func() ([]threadRecord, error)
	listContexts func() ([]contextRecord, error)
}

// surveyKind starts the round's survey. A frozen process's lists are read all at once, while the first kinds do their work.
type surveyKind struct{}

func (surveyKind) send(s *Source) error {
	s.survey = survey{
		listAreas:    sync.OnceValues(func() ([]areaRecord, error) { return peek.OfProcess[areaRecord](s.engine.areas, s.pid) }),
		listThreads:  sync.OnceValues(func() ([]threadRecord, error) { return s.engine.listThreads(s.pid) }),
		listContexts: sync.OnceValues(func() ([]contextRecord, error) { return peek.OfProcess[contextRecord](s.engine.contexts, s.pid) }),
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

// begin starts a function that keeps its results for whoever calls it next.
func begin[T any](once func() (T, error)) {
	go func() { _, _ = once() }()
}

func (surveyKind) receive(*Standby) error { return nil }
