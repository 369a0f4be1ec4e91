package store

import (
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// Corrupt changes the replica's state behind the log's back.
func (s *Store) Corrupt() {
	s.replica.Do(func(time.Time, *replica.Core) { s.core.Machine.Apply(0, state.NewBatch(time.Second)) })
}

// Lapsed returns a function that reports whether this replica's view of the leadership has changed since.
func (s *Store) Lapsed() func() bool {
	v := s.view.Load()
	return func() bool { return s.view.Load() != v }
}
