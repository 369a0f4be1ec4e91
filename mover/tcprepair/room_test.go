package tcprepair

import (
	"errors"
	"os"
	"os/signal"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

func TestARestoredWriterHearsOfRoom(t *testing.T) {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, unix.SIGIO)
	defer signal.Stop(heard)
	inNamespace(t, func() {
		a, b := pair()
		defer closeSocket(b)
		for data, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = unix.Write(a, data)
		}
		a = carry(a)
		defer closeSocket(a)
		before := must(Dump(a)).Options
		must(unix.FcntlInt(uintptr(a), unix.F_SETOWN, os.Getpid()))
		must(unix.FcntlInt(uintptr(a), unix.F_SETFL, unix.O_ASYNC|unix.O_NONBLOCK))
		must(0, AwaitRoom(a))
		if after := must(Dump(a)).Options; *after != *before {
			t.Errorf("the options are %+v, and were %+v", after, before)
		}
		for room, end := make([]byte, 1<<20), time.Now().Add(time.Minute); len(heard) == 0; time.Sleep(time.Millisecond) {
			if _, err := unix.Read(b, room); err != nil && !errors.Is(err, unix.EAGAIN) || time.Now().After(end) {
				t.Errorf("no signal has come: %v", err)
				return
			}
		}
	})
}

func TestARestoredUnixWriterHearsOfRoom(t *testing.T) {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, unix.SIGIO)
	defer signal.Stop(heard)
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_SEQPACKET, unix.SOCK_DGRAM} {
		for _, size := range []int{1, 100_000} { // Only the second fills the smallest buffer.
			ends := must(unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
			must(unix.Write(ends[0], make([]byte, size)))
			before := must(unix.GetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUF))
			must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETOWN, os.Getpid()))
			must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETFL, unix.O_ASYNC|unix.O_NONBLOCK))
			must(0, AwaitRoom(ends[0]))
			if after := must(unix.GetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUF)); after != before {
				t.Errorf("the buffer has %d bytes, and had %d", after, before)
			}
			room := make([]byte, size+1)
			got := must(unix.Read(ends[1], room))
			if _, err := unix.Read(ends[1], room); got != size || !errors.Is(err, unix.EAGAIN) {
				t.Errorf("the reader got %d bytes of %d, and then %v", got, size, err)
			}
			select {
			case <-heard:
			case <-time.After(time.Minute):
				t.Fatalf("no signal has come for %d bytes in a socket of type %d", size, kind)
			}
			closeSocket(ends[0])
			closeSocket(ends[1])
		}
	}
}

// CRIU joins a stream's small messages, so a queue that had been full can be this short.
func TestAUnixWriterWithAShortQueueGetsItsChosenSignal(t *testing.T) {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, unix.SIGUSR2)
	defer signal.Stop(heard)
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer closeSocket(ends[1])
	defer closeSocket(ends[0])
	must(unix.Write(ends[0], []byte{0}))
	must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETOWN, os.Getpid()))
	must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETSIG, int(unix.SIGUSR2)))
	must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETFL, unix.O_ASYNC))
	must(0, AwaitRoom(ends[0]))
	must(unix.Read(ends[1], make([]byte, 1)))
	var symptom error
	select {
	case <-heard:
	case <-time.After(200 * time.Millisecond):
		symptom = errors.New("no signal has come")
	}
	known.Fails(t, "criu-loses-a-unix-writers-chosen-signal", symptom)
}
