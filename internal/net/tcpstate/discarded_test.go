package tcpstate

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func TestAnAcknowledgementThatTheSocketDiscardsEndsNoResends(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	server.stopTimers()
	c := client.dial(server)
	var s *int
	eventually(t, "the server has accepted", func() bool {
		exchange(client, server)
		s = server.accept()
		return s != nil
	})
	must(unix.Write(*c, noise[:100]))
	client.emit()
	request, _ := segment.Parse(slices.Clone(client.wire[len(client.wire)-1]))
	must(unix.Write(*c, noise[:100]))
	eventually(t, "the server has both requests", func() bool {
		exchange(client, server)
		return unread(s) == 200
	})

	server.watch.Stay() // it keeps segments, as after a move
	must(unix.Write(*s, noise[:100]))
	server.emit()
	server.deliver(client, len(server.wire))
	client.lose()
	// The only acknowledgement that arrives is on a repeat of the first request.
	repeat := segment.Header{From: request.From(), To: request.To(), Flags: segment.ACK, Seq: request.Seq(), Ack: request.Ack() + 100, Window: request.Window()}
	client.wire = [][]byte{repeat.Build(request.Data()...).Packet}
	client.deliver(server, 1)
	server.lose()
	if info(s).Unacked == 0 {
		t.Fatal("the socket has taken the acknowledgement")
	}
	eventually(t, "the reply is acknowledged", func() bool {
		exchange(client, server)
		return info(s).Unacked == 0
	})
}
