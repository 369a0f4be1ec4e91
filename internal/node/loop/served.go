package loop

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// served is the driver for one socket that serves itself. Everything runs as control, the one lane too.
type served struct {
	loop  *Loop
	conn  transport.PacketConn
	alarm Waker
	armed time.Time // belongs to control
}

// newServedLoop takes over conn, even if it fails.
func newServedLoop(network transport.Network, conn transport.PacketConn, self addr.Locator, keys []wire.Key) (*Loop, error) {
	l, err := newLoop(conn, self, keys)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	alarm, err := newWaker(network)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create a timer: %w", err), conn.Close())
	}
	l.driver = &served{loop: l, conn: conn, alarm: alarm}
	return l, nil
}

func (s *served) start() {
	l := s.loop
	l.running.Go(func() { l.stop(s.conn.Serve(l.receive)) })
	l.running.Go(func() { l.stop(s.alarm.Serve(s.ring)) })
}

func (s *served) ring() { s.loop.Do(func(time.Time) { s.armed = time.Time{} }) }

func (s *served) settle(now, deadline time.Time) {
	for _, lane := range s.loop.lanes {
		lane.node.Tick(now)
		deadline = timer.Earliest(deadline, lane.node.Deadline())
	}
	// Setting the alarm again is cheaper than the wake-up that an outdated one would cause.
	if !deadline.Equal(s.armed) {
		s.armed = deadline
		s.alarm.Set(deadline)
	}
}

// watch gives the descriptor a goroutine, which waits on a copy of it in Go's poller.
func (s *served) watch(w *Watch) (stop func(), err error) {
	fd, err := unix.FcntlInt(uintptr(w.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "watched")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	go func() {
		defer func() { _ = file.Close() }()
		_ = raw.Read(func(uintptr) bool { return !s.readDry(w) }) // fails once stopped
	}()
	return func() { _ = file.SetReadDeadline(time.Unix(1, 0)) }, nil
}

// readDry reports whether the watch is still wanted.
func (s *served) readDry(w *Watch) (wanted bool) {
	for more := true; more; {
		more, wanted = false, false
		s.loop.Do(func(now time.Time) {
			wanted = !w.stopped
			if wanted {
				_, more = w.turn(now)
			}
		})
	}
	return wanted
}

func (*served) stations() []*station { return nil }

func (s *served) overflows() uint64 {
	if c, ok := s.conn.(interface{ Overflows() uint64 }); ok {
		return c.Overflows()
	}
	return 0
}

func (s *served) Close() error { return errors.Join(s.conn.Close(), s.alarm.Close()) }
