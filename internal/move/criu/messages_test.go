package criu

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// pair returns two connected sockets, and a process whose tree has both.
func pair(t *testing.T, kind int) (from, to *os.File, pid int) {
	fds := must(unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0))
	from, to = os.NewFile(uintptr(fds[0]), "from"), os.NewFile(uintptr(fds[1]), "to")
	t.Cleanup(func() { _, _ = from.Close(), to.Close() })
	return from, to, holder(t, from, to)
}

func TestAnEmptyMessageIsRefusedUntilItIsRead(t *testing.T) {
	for _, kind := range []int{unix.SOCK_DGRAM, unix.SOCK_SEQPACKET} {
		for empty := range 3 {
			from, to, pid := pair(t, kind)
			for i, size := range []int{1, 70_000, 900, 5} {
				if i == empty {
					size = 0
				}
				must(0, unix.Send(int(from.Fd()), make([]byte, size), 0))
			}
			for range empty + 1 {
				refuses(t, pid, "", "empty")
				refuses(t, pid, "", "empty") // the kernel now hides it from a walk
				must(unix.Read(int(to.Fd()), make([]byte, 9)))
			}
			must(inspect(t.Context(), Tree{Root: pid}, ""))
			must(0, unix.Shutdown(int(from.Fd()), unix.SHUT_WR))
			must(inspect(t.Context(), Tree{Root: pid}, ""))
		}
	}
}

func TestAPassedDescriptorIsRefusedUntilItIsReceived(t *testing.T) {
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_DGRAM, unix.SOCK_SEQPACKET} {
		from, to, pid := pair(t, kind)
		fd, _, _ := connection(t)
		must(0, unix.Sendmsg(int(from.Fd()), []byte("!"), unix.UnixRights(fd), nil, 0))
		refuses(t, pid, "", "passed")
		must(unix.Read(int(to.Fd()), []byte{0}))
		must(inspect(t.Context(), Tree{Root: pid}, ""))
	}
}
