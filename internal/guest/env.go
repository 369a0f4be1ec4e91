package guest

import (
	"errors"
	"iter"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/stream"
)

var (
	ErrMoved     = errors.New("task moved to another host")
	ErrDeleted   = errors.New("task was deleted")
	ErrFenced    = errors.New("host was fenced by a newer incarnation")
	ErrClosed    = errors.New("host agent was closed")
	ErrAbandoned = errors.New("the move that brought this copy was aborted")
	ErrFrozen    = errors.New("task is frozen for a move")
	ErrStopped   = errors.New("task no longer runs on this host")
)

type Env struct{}

func (e *Env) ID() addr.ID                               { return 0 }
func (e *Env) Epoch() uint32                             { return 0 }
func (e *Env) Now() time.Time                            { return time.Time{} }
func (e *Env) Dial(peer addr.ID) (*stream.Stream, error) { return nil, ErrStopped }
func (e *Env) Stream(id stream.ID) *stream.Stream        { return nil }
func (e *Env) Streams() iter.Seq[*stream.Stream]         { return nil }
func (e *Env) Do(f func()) error                         { return ErrStopped }
func (e *Env) Fail(err error)                            {}
func (e *Env) NewTimer(f func()) *Timer                  { return nil }

type Timer struct{}

func (t *Timer) Set(at time.Time) {}
func (t *Timer) Stop()            {}
