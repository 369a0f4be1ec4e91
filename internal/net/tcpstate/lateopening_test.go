package tcpstate

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

// firstRequest has a client write, and returns that segment, which the server has not had.
func firstRequest(client *task, c *int) []byte {
	must(unix.Write(*c, noise[:100]))
	client.emit()
	i := slices.IndexFunc(client.wire, func(p []byte) bool {
		s, ok := segment.Parse(p)
		return ok && !s.Bare()
	})
	packet := client.wire[i]
	client.wire = nil
	return packet
}

// deliverLate returns once the Watch has decided about a late first segment.
func (k *task) deliverLate(t *testing.T, packet []byte) {
	if packet = slices.Clone(packet); k.watch.ReceivedLateOpening(packet) {
		must(0, k.Inject(packet))
	}
	eventually(t, "it has been vetted", func() bool {
		k.watch.mu.Lock()
		defer k.watch.mu.Unlock()
		return len(k.watch.vetting) == 0
	})
}

func TestALateOpeningReachesAConnectionThatAwaitsIt(t *testing.T) {
	t.Parallel()
	t.Run("the server has only a cookie", func(t *testing.T) {
		t.Parallel()
		client, server, c := cookieOnly(t)
		server.deliverLate(t, firstRequest(client, c))
		eventually(t, "the server has the request", func() bool {
			s := server.accept()
			return s != nil && unread(s) == 100
		})
	})
	t.Run("the agent has restarted since the server accepted", func(t *testing.T) {
		t.Parallel()
		client, server := newTasks(t, 1)
		c := client.dial(server)
		var s *int
		eventually(t, "the server has accepted", func() bool {
			exchange(client, server)
			s = server.accept()
			return s != nil
		})
		server.watch.Attach(server.stack)
		server.deliverLate(t, firstRequest(client, c))
		eventually(t, "the server has the request", func() bool { return unread(s) == 100 })
	})
}

func TestALateOpeningOpensNoFinishedConnectionAgain(t *testing.T) {
	t.Parallel()
	client, server, c := cookieOnly(t)
	request := firstRequest(client, c)
	server.deliverLate(t, request)
	var s *int
	eventually(t, "the server has accepted", func() bool {
		s = server.accept()
		return s != nil
	})
	must(0, unix.Shutdown(*c, unix.SHUT_WR))
	eventually(t, "the server has the end", func() bool {
		exchange(client, server)
		return info(s).State == stateCloseWait
	})
	must(0, unix.Shutdown(*s, unix.SHUT_WR))
	eventually(t, "the server's socket has closed", func() bool {
		exchange(client, server)
		return info(s).State == stateClose
	})

	server.deliverLate(t, request)
	if server.accept() != nil {
		t.Fatal("the request came twice")
	}
	must(0, server.Inject(request))
	eventually(t, "the listener takes a copy that nobody has vetted", func() bool { return server.accept() != nil })
}

// An outsideClient plays one connection to a task that answers with SYN cookies.
type outsideClient struct {
	flow
	server *task
	ack    uint32
}

func (c *outsideClient) send(flags segment.Flags, seq uint32, data string) {
	if packet := c.toward(c.server.id, flags, seq, c.ack).Build([]byte(data)...).Packet; c.server.watch.Received(packet) {
		must(0, c.server.Inject(packet))
	}
}

func TestAnUnmarkedCopyOfAFirstSegmentOpensNoFinishedConnectionAgain(t *testing.T) {
	t.Parallel()
	_, server := newTasks(t, 1)
	must(0, server.Inside(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("2"), 0) }))
	client := outsideClient{flow: flow{netip.MustParseAddr("2001:db8::1"), port, 1}, server: server}
	client.send(segment.SYN, 99, "")
	client.ack = server.takeWire(t, segment.SYN|segment.ACK).Seq() + 1
	client.send(segment.ACK, 100, "request")
	var s *int
	eventually(t, "the server has accepted", func() bool {
		s = server.accept()
		return s != nil
	})
	server.takeWire(t, segment.ACK)
	must(unix.Write(*s, []byte("?")))
	server.takeWire(t, segment.ACK)
	client.ack++
	client.send(segment.ACK, 107, "") // so the server's timer sends nothing more
	client.ack--

	client.send(segment.ACK, 100, "request")
	eventually(t, "the repeat is acknowledged", func() bool {
		answer := server.takeWire(t, segment.ACK)
		return answer.Bare() && answer.Ack() == 107
	})

	client.send(segment.RST, 107, "")
	eventually(t, "the server's socket has closed", func() bool { return info(s).State == stateClose })
	client.send(segment.ACK, 100, "request")
	if server.accept() != nil {
		t.Fatal("the request came twice")
	}
	server.takeWire(t, segment.RST)
}
