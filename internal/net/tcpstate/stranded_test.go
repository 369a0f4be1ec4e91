package tcpstate

import (
	"errors"
	"io"
	"net"
	"testing"
)

// The device sees nothing of a connection within the task, and no mover sees a socket that has no descriptor.
func TestMoveLeavesNoConnectionWithinTheTaskBehind(t *testing.T) {
	for _, at := range []string{"127.0.0.1:80", "[::1]:80", "[fd70:6572:6368::1]:80"} {
		k, _ := newTasks(t, 1)
		gathers := func(when string, want error) {
			t.Helper()
			if _, err := k.watch.Gather(new(journal)); !errors.Is(err, want) {
				t.Errorf("at %s, %s, the gather gave %v, want %v", at, when, err, want)
			}
		}
		var (
			l net.Listener
			c net.Conn
		)
		must(0, k.Inside(func() (err error) {
			if l, err = net.Listen("tcp", at); err == nil {
				c, err = net.Dial("tcp", at)
			}
			return err
		}))
		gathers("before the accept", errStranded)
		s := must(l.Accept())
		gathers("with both ends open", nil)

		must(0, errors.Join(s.(*net.TCPConn).SetReadBuffer(1<<16), c.(*net.TCPConn).SetWriteBuffer(1<<20)))
		must(c.Write(make([]byte, 200<<10)))
		must(0, c.Close())
		gathers("with a closed end that has data to send", errStranded)
		must(io.Copy(io.Discard, s))
		gathers("once all is read", nil)
		must(0, errors.Join(s.Close(), l.Close()))
	}
}
