package sockets

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAWriterThatWasTurnedAwayHearsOfRoom(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, unix.SIGIO)
	defer signal.Stop(heard)
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_SEQPACKET, unix.SOCK_DGRAM} {
		for size, want := range map[int]error{1: ErrHasRoom, 100_000: nil} {
			ends := must(unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
			must(unix.Write(ends[0], make([]byte, size)))
			before := must(unix.GetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUF))
			must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETOWN, os.Getpid()))
			must(unix.FcntlInt(uintptr(ends[0]), unix.F_SETFL, unix.O_ASYNC|unix.O_NONBLOCK))
			if err := TurnWriterAway(ends[0]); !errors.Is(err, want) {
				t.Fatalf("with %d bytes in a socket of type %d: %v", size, kind, err)
			}
			if after := must(unix.GetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUF)); after != before {
				t.Errorf("the buffer has %d bytes, and had %d", after, before)
			}
			room := make([]byte, size+1)
			got := must(unix.Read(ends[1], room))
			if _, err := unix.Read(ends[1], room); got != size || !errors.Is(err, unix.EAGAIN) {
				t.Errorf("the reader got %d bytes of %d, and then %v", got, size, err)
			}
			if want == nil {
				select {
				case <-heard:
				case <-time.After(time.Minute):
					t.Fatalf("no signal has come from a socket of type %d", kind)
				}
			}
			must(0, errors.Join(unix.Close(ends[0]), unix.Close(ends[1])))
		}
	}
}

func TestAProcessThatSIGIOWouldEndAwaitsItOnlyIfItsWritesNeverBlock(t *testing.T) {
	careless := exec.Command("sleep", "1000")
	careless.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	must(0, careless.Start())
	defer func() { _, _ = careless.Process.Kill(), careless.Wait() }()
	const neverCaught = int(unix.SIGKILL)
	for _, c := range []struct {
		owner, signal, flags int
		want                 bool
	}{
		{careless.Process.Pid, 0, unix.O_ASYNC, false},
		{-careless.Process.Pid, 0, unix.O_ASYNC, false},
		{careless.Process.Pid, 0, unix.O_ASYNC | unix.O_NONBLOCK, true},
		{os.Getpid(), 0, unix.O_ASYNC, true}, // Go catches it.
		{os.Getpid(), int(unix.SIGUSR1), unix.O_ASYNC, true},
		{os.Getpid(), neverCaught, unix.O_ASYNC, false},
		{os.Getpid(), 0, unix.O_NONBLOCK, false},
		{0, 0, unix.O_ASYNC, false},
	} {
		fd := must(unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		must(unix.FcntlInt(uintptr(fd), unix.F_SETOWN, c.owner))
		must(unix.FcntlInt(uintptr(fd), unix.F_SETSIG, c.signal))
		must(unix.FcntlInt(uintptr(fd), unix.F_SETFL, c.flags))
		if got := must(MayAwaitSignal(fd)); got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
		must(unix.FcntlInt(uintptr(fd), unix.F_SETFL, 0))
		must(0, unix.Close(fd))
	}
}
