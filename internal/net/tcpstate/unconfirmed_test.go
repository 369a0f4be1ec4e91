package tcpstate

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

// cookieOnly returns a connection of which the server has only the SYN cookie that it gave out.
func cookieOnly(t *testing.T) (client, server *task, c *int) {
	client, server = newTasks(t, 1)
	must(0, server.Inside(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("2"), 0) }))
	c = client.dial(server)
	eventually(t, "the client has connected", func() bool {
		exchange(client, server)
		return info(c).State == stateEstablished
	})
	client.lose()
	return client, server, c
}

// probeWindow leaves repair mode as CRIU does after a dump.
func probeWindow(fd *int) {
	for _, mode := range []int{unix.TCP_REPAIR_ON, unix.TCP_REPAIR_OFF} {
		must(0, unix.SetsockoptInt(*fd, unix.SOL_TCP, unix.TCP_REPAIR, mode))
	}
}

func TestAPeerThatHasOnlyACookieResetsNothing(t *testing.T) {
	t.Parallel()
	const size = 100
	events := map[string]func(t *testing.T, client *task, c *int){
		"a move":    func(_ *testing.T, client *task, _ *int) { client.move() },
		"two moves": func(_ *testing.T, client *task, _ *int) { client.move(); client.move() },
		"an abort":  func(_ *testing.T, client *task, c *int) { probeWindow(c); client.abort() },
		"a restart": func(_ *testing.T, client *task, _ *int) { must(0, client.watch.Rouse()) },
		"a restart after a timeout": func(t *testing.T, client *task, c *int) {
			eventually(t, "it has backed off", func() bool { return info(c).Backoff > 0 || info(c).Unacked == 0 })
			must(0, client.watch.Rouse())
		},
		"an abort just after that": func(t *testing.T, client *task, c *int) {
			eventually(t, "it has backed off", func() bool { return info(c).Backoff > 0 || info(c).Unacked == 0 })
			must(0, client.watch.Rouse())
			client.abort()
		},
	}
	for name, event := range events {
		for state, early := range map[string]int{"idle": 0, "sending": size} {
			t.Run(name+", "+state, func(t *testing.T) {
				t.Parallel()
				client, server, c := cookieOnly(t)
				must(0, client.watch.Prepare(t.Context()))
				must(unix.Write(*c, noise[:early]))
				client.lose()
				event(t, client, c)
				client.emit()
				client.wire = slices.DeleteFunc(client.wire, func(p []byte) bool { // as the listener's full queue would
					s, ok := segment.Parse(p)
					return ok && !s.Bare()
				})
				exchange(client, server)
				must(unix.Write(*c, noise[early:size]))
				var s *int
				eventually(t, "the request arrives", func() bool {
					exchange(client, server)
					if info(c).State != stateEstablished {
						t.Fatal("the connection was reset")
					}
					if s == nil {
						s = server.accept()
					}
					return s != nil && unread(s) == size
				})
				got := make([]byte, size)
				if must(unix.Read(*s, got)); !bytes.Equal(got, noise[:size]) {
					t.Errorf("the server read %x", got)
				}
			})
		}
	}
}
