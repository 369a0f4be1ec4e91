package tcprepair

import (
	"errors"
	"os"
	"os/signal"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
