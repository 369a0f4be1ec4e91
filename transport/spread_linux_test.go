package transport

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
)

// backlog datagrams at once take a socket out of the poller.
const backlog = backlogAfter * batchSize

func listen(t *testing.T, l addr.Locator, sockets int) []PacketConn {
	t.Helper()
	conns, err := OS.(Spreader).ListenPackets(l, sockets)
	if err != nil {
		t.Fatal(err)
	}
	for _, conn := range conns {
		t.Cleanup(func() { conn.Close() })
	}
	return conns
}

func burst(to addr.Locator, n int) []Datagram {
	batch := make([]Datagram, n)
	for i := range batch {
		batch[i] = Datagram{To: to, Data: []byte{byte(i)}}
	}
	return batch
}

// Bursts of every length take the reader in and out of its backlog, where a wake-up could be lost.
func TestEveryDatagramWakesTheReader(t *testing.T) {
	at := testnet.Locators(2)
	reader, writer := listen(t, at[0], 1)[0], listen(t, at[1], 1)[0]
	got := make(chan byte, 2*backlog)
	writer.Send(burst(at[0], 1)) // before anyone is reading
	go func() {
		_ = reader.Serve(func(batch [][]byte) {
			for _, datagram := range batch {
				got <- datagram[0]
			}
		})
	}()
	for round, n := 0, 1; round < 1000; round++ {
		for range n {
			select {
			case <-got:
			case <-time.After(30 * time.Second):
				t.Fatalf("round %d: a datagram was left in the socket", round)
			}
		}
		n = 1 + round%(backlog+batchSize+2)
		if dropped := writer.Send(burst(at[0], n)); dropped != 0 {
			t.Fatalf("%d dropped", dropped)
		}
	}
}

// The handler of a backlog's last batch runs while nothing watches the socket, and after the socket was found empty.
func TestDatagramAtTheEndOfABacklogWakesTheReader(t *testing.T) {
	at := testnet.Locators(2)
	reader, writer := listen(t, at[0], 1)[0], listen(t, at[1], 1)[0]
	sizes := make(chan int, 2*backlog)
	writer.Send(burst(at[0], backlog+2))
	time.Sleep(20 * time.Millisecond) // for the poller to take the event, which would hide the fault
	go func() {
		left := backlog + 2
		_ = reader.Serve(func(batch [][]byte) {
			if left -= len(batch); left == 0 {
				writer.Send(burst(at[0], 1))
			}
			sizes <- len(batch)
		})
	}()
	for left := backlog + 3; left > 0; {
		select {
		case n := <-sizes:
			left -= n
		case <-time.After(10 * time.Second):
			t.Fatal("a datagram was left in the socket")
		}
	}
}

func TestCloseEndsServeUnderAFloodAndFreesTheAddress(t *testing.T) {
	at := testnet.Locators(1)[0]
	conn := listen(t, at, 1)[0]
	flooded, served := make(chan struct{}), make(chan error)
	signal := sync.OnceFunc(func() { close(flooded) })
	conn.Send(burst(at, 2*backlog))
	go func() {
		served <- conn.Serve(func(batch [][]byte) {
			conn.Send(burst(at, len(batch)))
			signal()
		})
	}()
	<-flooded
	if err := errors.Join(conn.Close(), <-served); err != nil {
		t.Fatal(err)
	}
	if dropped := conn.Send(burst(at, 3)); dropped != 3 {
		t.Errorf("a closed socket sent %d datagrams", 3-dropped)
	}
	listen(t, at, 1)
}

func TestSpreadSocketsShareTheLoadButNotTheAddress(t *testing.T) {
	at := testnet.Locators(65)
	var got [2]atomic.Int32
	for i, conn := range listen(t, at[0], len(got)) {
		go func() { _ = conn.Serve(func(batch [][]byte) { got[i].Add(int32(len(batch))) }) }()
	}
	if _, err := OS.(Spreader).ListenPackets(at[0], 2); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener: %v", err)
	}
	sender := listen(t, at[1], 1)[0] // what counts is the sender that a datagram names
	for _, from := range at[1:] {
		codec, err := wire.NewCodec(from, []wire.Key{{}}, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		sender.Send([]Datagram{{To: at[0], Data: codec.Seal(nil, at[0], new(wire.Data))}})
	}
	for deadline := time.Now().Add(30 * time.Second); got[0].Load()+got[1].Load() < 64 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if a, b := got[0].Load(), got[1].Load(); a == 0 || b == 0 || a+b != 64 {
		t.Errorf("the sockets got %d and %d", a, b)
	}
}
