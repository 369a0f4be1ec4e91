package loop

import (
	"time"

	"perch.example/perch/transport"
)

// A Waker wakes a loop at its node's deadline, as an Alarm does.
type Waker interface {
	Set(at time.Time)
	Serve(ring func()) error
	Close() error
}

// A Timekeeper is a transport.Network that polls its sockets itself, and so looks after their loops'
// deadlines too.
type Timekeeper interface {
	Waker() Waker
}

func newWaker(network transport.Network) (Waker, error) {
	if t, ok := network.(Timekeeper); ok {
		return t.Waker(), nil
	}
	return NewAlarm()
}
