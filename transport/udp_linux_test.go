package transport

import (
	"testing"
	"time"

	"perch.example/perch/internal/testkit/testnet"
)

// The reader is held until each burst has arrived, so that the longer ones take the socket out of the poller. The
// last batch of each sends one more datagram, before the socket is back in it.
func TestASocketIsWatchedAgainAfterABacklog(t *testing.T) {
	at := testnet.Locators(2)
	conn, err := OS.ListenPacket(at[0])
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := conn.(*udpConn), listen(t, at[1], 1)[0]
	sizes, resume, served := make(chan int), make(chan bool), make(chan error)
	go func() {
		served <- reader.Serve(func(batch [][]byte) {
			sizes <- len(batch)
			<-resume
		})
	}()
	next := func() int {
		select {
		case n := <-sizes:
			return n
		case <-time.After(30 * time.Second):
			t.Fatal("a datagram was left in the socket")
			return 0
		}
	}
	writer.Send(burst(at[0], 1))
	next()
	unwatched := false
	for n := (backlogAfter - 1) * batchSize; n < (backlogAfter+2)*batchSize; n++ {
		for range n {
			writer.Send(burst(at[0], 1))
		}
		for left := n; left > 0; left -= next() {
			resume <- true
		}
		unwatched = unwatched || reader.watched.Load() == nil
		writer.Send(burst(at[0], 1))
		resume <- true
		next()
	}
	close(resume)
	if err := reader.Close(); err != nil || <-served != nil || !unwatched {
		t.Errorf("Close gave %v; the socket left the poller: %v", err, unwatched)
	}
	listen(t, at[0], 1)
}

func TestCloseEndsAReaderThatIsLeavingABacklog(t *testing.T) {
	at := testnet.Locators(1)[0]
	for i := range 1500 {
		conn, err := OS.ListenPacket(at)
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.(*udpConn).unwatch()
		done := make(chan error, 1)
		go func() { done <- conn.Serve(func([][]byte) {}) }()
		for spin := time.Now(); time.Since(spin) < time.Duration(i%100)*time.Microsecond; {
		}
		conn.Close()
		select {
		case err := <-done:
			if err != nil {
				t.Fatal(err)
			}
		case <-time.After(10 * time.Second):
			t.Fatalf("Serve outlived Close at try %d", i)
		}
	}
}
