package tcpstate

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// finish plays both tasks until each end has read what it wants.
func finish(t *testing.T, a, b *task, ends []*end) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 1))
	eventually(t, "every reply has been read", func() bool {
		exchange(a, b)
		ends = slices.DeleteFunc(ends, func(e *end) bool { return must(e.step(random)) })
		return len(ends) == 0
	})
}

// reply makes connections, to each of which the server writes and closes.
func reply(client, server *task, count, size int) (ends []*end) {
	var accepted []*int
	for range count {
		c, s := connection(client, server)
		ends, accepted = append(ends, &end{fd: c, want: noise[:size]}), append(accepted, s)
	}
	for _, s := range accepted {
		must(0, unix.SetsockoptInt(*s, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, len(noise)))
		must(unix.Write(*s, noise[:size]))
		server.close(s)
	}
	return ends
}

// The server answers more at once than its device holds, again and again.
func TestServerThatKeepsOverflowingItsDeviceMovesAtTheSecondTry(t *testing.T) {
	t.Parallel()
	const count, size = 900, 6000 // of 5 packets
	client, server := newTasks(t, 1)
	for try := range 2 {
		must(0, server.watch.Prepare(t.Context()))
		ends := reply(client, server, count, size)
		if server.move(); server.moved != try {
			t.Fatalf("try %d leaves it with %d moves", try, server.moved)
		}
		server.watch.mu.Lock()
		server.watch.startKeeping() // The second try comes within keepAfter, however slowly the replies are read.
		server.watch.mu.Unlock()
		finish(t, client, server, ends)
	}
}

// The test above holds the queue long by itself. A slow machine can only make this one wait longer.
func TestAnAbortedMoveLeavesTheQueueLongForFiveSeconds(t *testing.T) {
	t.Parallel()
	k, _ := newTasks(t, 1)
	usual := k.queueLength()
	must(0, k.watch.Prepare(t.Context()))
	k.watch.stretch(k.stack)
	began := time.Now()
	k.abort()
	eventually(t, "the queue is as long as usual", func() bool { return k.queueLength() == usual })
	if lasted := time.Since(began); lasted < 5*time.Second {
		t.Errorf("it stayed long for only %v", lasted)
	}
}

func TestPrepareWaitsForWhatItMissed(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	ends := reply(client, server, 1, 5000)
	server.emit()
	server.wire = nil
	client.dial(server)
	exchange(client, server)
	client.emit()
	client.deliver(server, len(client.wire))
	server.watch.Attach(server.stack) // as an agent that has restarted

	waits := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*settlePatience)
		defer cancel()
		return server.watch.Prepare(ctx) != nil
	}
	if !waits() {
		t.Fatal("it does not wait for lost data")
	}
	if finish(t, client, server, ends); !waits() {
		t.Fatal("it does not wait for a connection to be accepted")
	}
	server.accept()
	must(0, server.watch.Prepare(t.Context()))
	if server.move(); server.aborted > 0 {
		t.Fatal("the move aborted")
	}
}

func TestLateCopyOfASYNExplainsNoConnection(t *testing.T) {
	client, server := newTasks(t, 1)
	client.dial(server)
	client.emit()
	syn := client.wire[0]
	exchange(client, server)
	exchange(client, server)
	server.watch.Attach(server.stack)
	client.wire = append(client.wire, syn)
	exchange(client, server)
	if _, err := server.watch.Gather(new(journal)); !errors.Is(err, errUnseenOpening) {
		t.Errorf("a connection would be played again with other numbers: %v", err)
	}
}

func TestPacketsOfAnEarlierConnectionHideNoNewOne(t *testing.T) {
	client, server := newTasks(t, 1)
	client.dial(server)
	client.emit()
	var syn segment.Segment
	for _, p := range client.wire {
		if s, ok := segment.Parse(p); ok {
			syn = s
		}
	}
	exchange(client, server)
	old := segment.Header{From: syn.To(), To: syn.From(), Flags: segment.FIN | segment.ACK, Seq: 1, Ack: syn.Seq() - 1000}
	server.send(old.Build().Packet)
	old.Flags = segment.RST
	server.send(old.Build().Packet)
	server.wire = nil
	if server.move(); server.aborted > 0 {
		t.Fatal("the move aborted")
	}
}

func TestServerThatIsFarBehindMoves(t *testing.T) {
	t.Parallel()
	const count = 700
	client, server := newTasks(t, count)
	must(0, server.watch.Prepare(t.Context()))
	unsent := map[*int][]byte{}
	for range count {
		unsent[client.dial(server)] = noise[:60_000]
	}
	eventually(t, "the server has all that the watch has room for", func() bool {
		for fd, data := range unsent {
			n, _ := unix.Write(*fd, data)
			unsent[fd] = data[max(n, 0):]
		}
		client.emit()
		for len(client.wire) > 0 {
			client.deliver(server, 1000)
			server.emit()
		}
		server.deliver(client, len(server.wire))
		server.watch.mu.Lock()
		defer server.watch.mu.Unlock()
		return server.watch.openingSize > maxOpening || len(server.watch.opening) > 0 && len(server.watch.opening) < count
	})
	if server.move(); server.aborted > 0 {
		t.Fatal("the move aborted")
	}
}

// The kernel would answer them all, and reset some once they were 7 s old.
func TestSlowHandshakesTakeUnderHalfABacklog(t *testing.T) {
	t.Parallel()
	const backlog = 16
	client, server := newTasks(t, backlog)
	must(0, server.watch.Prepare(t.Context()))
	for range 3 * backlog {
		client.dial(server)
	}
	exchangeSYNs := func() (answered int) {
		client.emit()
		client.deliver(server, len(client.wire))
		server.emit()
		ports := map[uint16]bool{}
		for _, p := range server.wire {
			if s, ok := segment.Parse(p); ok {
				ports[s.To().Port()] = true
			}
		}
		return len(ports)
	}
	eventually(t, "some are answered", func() bool { return exchangeSYNs() >= backlog/handshakeShare })
	time.Sleep(time.Second)
	if n := exchangeSYNs(); n > backlog/2 {
		t.Fatalf("%d handshakes are under way", n)
	}

	// Those of a peer that has died hold up no other's.
	server.watch.Unanswered(client.id.Addr())
	other := flow{(client.id + 7).Addr(), port, 1}
	server.wire, client.wire = nil, [][]byte{other.toward(server.id, segment.SYN, 1, 0).Build().Packet}
	client.deliver(server, 1)
	eventually(t, "the other peer is answered", func() bool {
		server.emit()
		return slices.ContainsFunc(server.wire, func(p []byte) bool {
			s, ok := segment.Parse(p)
			return ok && s.To().Addr() == other.peer
		})
	})
}

// Such copies once filled the watch, which then kept nothing that a move needed.
func TestRepeatThatLeavesAfterItsAcknowledgementIsNotKept(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	_, s := connection(client, server)
	must(0, server.watch.Prepare(t.Context()))
	must(unix.Write(*s, noise[:100]))
	server.emit()
	repeat := server.wire[0]
	eventually(t, "it is acknowledged", func() bool {
		exchange(server, client)
		return must(unix.IoctlGetUint32(*s, unix.SIOCOUTQ)) == 0
	})
	server.send(repeat)
	eventually(t, "nothing is kept", func() bool {
		server.watch.mu.Lock()
		defer server.watch.mu.Unlock()
		return server.watch.keptSize == 0
	})
}
