package tcpstate

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestUrgentDataOnItsWayStopsAMove(t *testing.T) {
	fill := func(k *task, fd *int) { // more than a first window, so the rest stays unsent
		must(0, k.watch.Prepare(t.Context()))
		must(0, unix.SetsockoptInt(*fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1<<20))
		must(unix.Write(*fd, noise[:200_000]))
	}
	urge := func(fd *int) { must(0, unix.Send(*fd, []byte("!"), unix.MSG_OOB)) }
	for name, setUp := range map[string]func(client, server *task, s *int){
		"sent and lost":  func(_, server *task, s *int) { urge(s); server.lose() },
		"not yet sent":   func(_, server *task, s *int) { fill(server, s); urge(s) },
		"behind a close": func(_, server *task, s *int) { fill(server, s); urge(s); server.close(s) },
		"just after an abort": func(_, server *task, s *int) {
			fill(server, s)
			server.abort()
			urge(s)
		},
		"behind a queue that a dump marked as sent": func(_, server *task, s *int) {
			fill(server, s)
			markAsSent(s)
			urge(s)
		},
		"marked as sent by a dump": func(_, server *task, s *int) {
			fill(server, s)
			urge(s)
			markAsSent(s)
		},
		"amid what a dump marked as sent": func(_, server *task, s *int) {
			fill(server, s)
			urge(s)
			must(unix.Write(*s, noise[:200_000]))
			markAsSent(s)
		},
		"dropped by the device": func(_, server *task, s *int) {
			must(0, unix.Send(*s, noise[:5000], unix.MSG_OOB))
			must(0, server.Drain(time.Minute, func([]byte) bool { return true }))
		},
		"not yet accepted": func(client, server *task, _ *int) {
			c := client.dial(server)
			exchange(client, server)
			urge(c)
			exchange(client, server)
		},
	} {
		client, server := newTasks(t, 1)
		server.stopTimers()
		_, s := connection(client, server)
		setUp(client, server, s)
		if _, err := server.watch.Gather(new(journal)); !errors.Is(err, errUrgent) {
			t.Errorf("with urgent data %s, the gather gave %v", name, err)
		}
	}
}

func TestUrgentDataIsLeftToTheKernelUntilItIsAcknowledged(t *testing.T) {
	client, server := newTasks(t, 1)
	server.stopTimers()
	_, s := connection(client, server)
	must(0, server.watch.Prepare(t.Context()))
	must(0, unix.Send(*s, []byte("a!"), unix.MSG_OOB))
	must(unix.Write(*s, []byte("bc")))
	server.emit()
	time.Sleep(resendAfter)
	server.watch.tend()
	if server.emit(); len(server.wire) != 2 {
		t.Errorf("%d packets were sent", len(server.wire))
	}
	for info(s).Unacked > 0 {
		exchange(server, client)
	}
	must(unix.Write(*s, []byte("d")))
	must(server.watch.Gather(new(journal)))
}
