package tcpstate

import (
	"bytes"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
	"perch.example/perch/tests/known"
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

// scalesAgree fails if the ends of two tasks' only connection read each other's windows in other units.
func scalesAgree(client, server *task) error {
	scales := func(k *task) (both uint8) {
		must(0, withTable(k.stack, k.id, func(t *table) error {
			both = must(t.listAny(connections, withInfo, t.throughDevice))[0].scales
			return nil
		}))
		return both
	}
	if c, s := scales(client), scales(server); c != bits.RotateLeft8(s, 4) {
		return fmt.Errorf("the client's window scales are %#x, and the server's %#x", c, s)
	}
	return nil
}

// A cookie keeps the window's scale in the timestamp that the client echoes.
func TestAClientThatMovesBeforeItSendsKeepsItsWindowScale(t *testing.T) {
	t.Parallel()
	client, server, c := cookieOnly(t)
	client.move()
	must(unix.Write(*c, noise[:100]))
	eventually(t, "the server has the connection", func() bool {
		exchange(client, server)
		return server.accept() != nil
	})
	known.Fails(t, "move-loses-a-cookies-window-scale", scalesAgree(client, server))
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
				if err := scalesAgree(client, server); err != nil && early > 0 {
					t.Error(err)
				}
			})
		}
	}
}
