package tcpstate

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// markAsSent does what a timer does that fires during a dump. Setting TCP_NODELAY pushes the queue as the timer would.
func markAsSent(fd *int) {
	const sendQueue = 2
	for _, o := range [][2]int{
		{unix.TCP_REPAIR, unix.TCP_REPAIR_ON}, {unix.TCP_REPAIR_QUEUE, sendQueue}, {unix.TCP_NODELAY, 1}, {unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP},
	} {
		must(0, unix.SetsockoptInt(*fd, unix.SOL_TCP, o[0], o[1]))
	}
	if unsent := info(fd).Notsent_bytes; unsent > 0 {
		panic(fmt.Sprint(unsent, " bytes were not marked as sent"))
	}
}

// markedSender returns a connection whose server has written size bytes, and has really sent only its first window.
func markedSender(t *testing.T, size int) (client, server *task, c, s *int) {
	client, server = newTasks(t, 1)
	server.stopTimers()
	c, s = connection(client, server)
	must(0, server.watch.Prepare(t.Context()))
	must(0, unix.SetsockoptInt(*s, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, len(noise)))
	must(unix.Write(*s, noise[:size]))
	markAsSent(s)
	return client, server, c, s
}

// The socket's own timeout is a minute, so only the Watch can have woken it.
func TestAQueueThatADumpMarkedAsSentIsSentAfterAnAbort(t *testing.T) {
	for _, size := range []int{30_000, 200_000, len(noise)} {
		client, server, c, s := markedSender(t, size)
		before := info(s)
		_, l, ok := server.freeze()
		if !ok {
			t.Fatalf("with %d bytes and none urgent, the move was refused", size)
		}
		if after := info(s); after.Bytes_acked != before.Bytes_acked {
			t.Fatalf("the gather acknowledged %d bytes", after.Bytes_acked-before.Bytes_acked)
		}
		time.Sleep(time.Duration(before.Min_rtt) * time.Microsecond) // No freeze is shorter than this rig's round trip.
		server.thaw(l.Tail())
		expectNoise(t, client, server, c, size)
	}
}

// expectNoise passes packets until a client's socket has had the first bytes of noise.
func expectNoise(t *testing.T, client, server *task, c *int, size int) {
	var got []byte
	buf := make([]byte, size)
	for deadline := time.Now().Add(30 * time.Second); len(got) < size; time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the peer has %d bytes of %d", len(got), size)
		}
		exchange(server, client)
		n, _ := unix.Read(*c, buf)
		got = append(got, buf[:max(n, 0)]...)
	}
	if !bytes.Equal(got, noise[:size]) {
		t.Errorf("the peer has the wrong %d bytes", size)
	}
}

// afterLossBothWays leaves a server with bytes in flight that its Watch has not seen, and with a gap in what it has received.
func afterLossBothWays(client, server *task, c, s *int, data []byte, flags int) {
	must(0, unix.Send(*s, data, flags))
	must(0, server.Drain(time.Minute, func([]byte) bool { return true }))
	must(unix.Write(*c, noise[:1000]))
	must(0, client.Drain(time.Minute, func([]byte) bool { return true }))
	must(unix.Write(*c, noise[1000:2000]))
	for info(s).Rcv_ooopack == 0 {
		client.emit()
		client.deliver(server, len(client.wire))
	}
}

func TestAServerMovesAwayFromAPeerThatLosesPacketsBothWays(t *testing.T) {
	client, server := newTasks(t, 1)
	client.stopTimers()
	server.stopTimers()
	c, s := connection(client, server)
	afterLossBothWays(client, server, c, s, noise[:5000], 0)
	_, l, ok := server.freeze()
	if !ok {
		t.Fatal("the first try was refused")
	}
	server.thaw(l.Tail())
	server.wire = nil
	server.timeless = false // Only its own timeout has the restored socket send the lost bytes.
	if !server.move() {
		t.Fatal("the try after an abort was refused")
	}
	expectNoise(t, client, server, c, 5000)
}

func TestAScanLeavesTheWindowAsItWas(t *testing.T) {
	_, server, _, s := markedSender(t, 30_000)
	before := info(s).Snd_wnd
	must(server.watch.Gather(new(journal)))
	const coarsestScale = 1 << 14
	if after := info(s).Snd_wnd; after > before || after+coarsestScale <= before {
		t.Errorf("a window of %d became %d", before, after)
	}
}

func TestAClosedQueueThatADumpMarkedAsSentStopsAMove(t *testing.T) {
	for _, size := range []int{30_000, 200_000} {
		_, server, _, s := markedSender(t, size)
		server.close(s)
		if _, err := server.watch.Gather(new(journal)); !errors.Is(err, errUnseenData) {
			t.Errorf("with %d bytes, the gather gave %v", size, err)
		}
	}
}

func TestAScanFindsAnUrgentByteAfterLossBothWays(t *testing.T) {
	client, server := newTasks(t, 1)
	client.stopTimers()
	server.stopTimers()
	c, s := connection(client, server)
	afterLossBothWays(client, server, c, s, noise[:5000], unix.MSG_OOB)
	if _, err := server.watch.Gather(new(journal)); !errors.Is(err, errUrgent) {
		t.Errorf("the gather gave %v", err)
	}
}
