package loop

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPacketThatCameWhileMutedEndsTheNextSleep(t *testing.T) {
	var s sleeper
	var packets, orders [2]int
	poller, err := unix.EpollCreate1(0) // stands in for Go's
	err = errors.Join(err, unix.Pipe(packets[:]), unix.Pipe(orders[:]), s.init())
	err = errors.Join(err, s.watchControl(orders[0]), s.add(packets[0], source{}))
	if err = errors.Join(err, control(poller, unix.EPOLL_CTL_ADD, s.bell, unix.EPOLLIN|unix.EPOLLET, source{})); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = s.close()
		for _, fd := range []int{poller, packets[0], packets[1], orders[0], orders[1]} {
			_ = unix.Close(fd)
		}
	})
	rings := func(withinMs int) bool {
		n, err := 0, error(unix.EINTR)
		for errors.Is(err, unix.EINTR) {
			n, err = unix.EpollWait(poller, make([]unix.EpollEvent, 1), withinMs)
		}
		return n > 0
	}
	one := []byte{1}
	// The order is ahead of the packet on the bell's list, so the kernel looks no further, and leaves the packet there.
	_, _ = unix.Write(orders[1], one)
	_, _ = unix.Write(packets[1], one)
	s.mute(true)
	if !rings(0) {
		t.Fatal("an order did not ring")
	}
	_, _ = unix.Read(orders[0], one)
	s.mute(false)
	s.prepare(1, func() instant { return never })
	if !rings(5000) {
		t.Error("the worker sleeps on with a packet waiting")
	}
}
