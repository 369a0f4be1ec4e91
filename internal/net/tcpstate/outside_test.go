package tcpstate

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func TestOutsidersUnacceptedConnectionMoves(t *testing.T) {
	t.Parallel()
	peer, server := newTasks(t, 1)
	outsider := flow{netip.MustParseAddr("2001:db8::1"), port, 1}
	send := func(s segment.Segment) {
		peer.wire = [][]byte{s.Packet}
		peer.deliver(server, 1)
	}
	send(outsider.toward(server.id, segment.SYN, 1, 0).Build())
	eventually(t, "the SYN is answered", func() bool { server.emit(); return len(server.wire) > 0 })
	answer, _ := segment.Parse(server.wire[0])
	send(outsider.toward(server.id, segment.ACK, 2, answer.Seq()+1).Build([]byte("request")...))
	server.move()
	c, got := server.accept(), make([]byte, 100)
	if server.moved != 1 || c == nil {
		t.Fatalf("after %d moves, the connection is %v", server.moved, c)
	}
	if got = got[:must(unix.Read(*c, got))]; string(got) != "request" {
		t.Errorf("it holds %q", got)
	}
}
