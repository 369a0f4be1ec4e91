package criu

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWhatOnlyX86CanRestoreIsFoundInARunningTask(t *testing.T) {
	fired, ready := must(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), must(unix.Eventfd(1, unix.EFD_CLOEXEC))
	must(0, unix.EpollCtl(fired, unix.EPOLL_CTL_ADD, ready, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}))
	must(unix.EpollWait(fired, make([]unix.EpollEvent, 1), -1))
	for wanted, fd := range map[string]int{
		"": ready, "one-shot": fired, "EFD_SEMAPHORE": must(unix.Eventfd(0, unix.EFD_SEMAPHORE|unix.EFD_CLOEXEC)),
	} {
		err := checkNeedsNoCalls(Tree{Root: shared(t, fd)})
		if (err == nil) != (wanted == "") || err != nil && !strings.Contains(err.Error(), wanted) {
			t.Errorf("for %q it gave %v", wanted, err)
		}
	}
}
