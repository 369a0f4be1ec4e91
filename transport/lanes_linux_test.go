package transport

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
)

func listenLanes(t *testing.T, at addr.Locator, lanes int) []PolledConn {
	t.Helper()
	conns, err := OS.(Steerer).ListenLanes(at, lanes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = closeAll(conns) })
	return conns
}

// await returns which socket gets the next datagram, and its mark.
func await(t *testing.T, conns []PolledConn) (index int, congested bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
		for i, conn := range conns {
			got := false
			if _, err := conn.Receive(func(_ [][]byte, ce bool) { got, congested = true, ce }); err != nil {
				t.Fatal(err)
			}
			if got {
				return i, congested
			}
		}
	}
	t.Fatal("nothing came")
	return 0, false
}

func TestTheSteerBytePicksTheSocket(t *testing.T) {
	at := testnet.Locators(1)[0]
	conns := listenLanes(t, at, 4)
	if _, err := OS.(Steerer).ListenLanes(at, 4); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener: %v", err)
	}
	for n := range 256 {
		steer, want := wire.Steer(n), 0
		if !steer.Control() {
			want = 1 + steer.Bucket()%4
		}
		conns[0].Send([]Datagram{{To: at, Data: []byte{wire.Version, byte(n)}, Port: steer.Port(), Class: byte(n)}})
		if got, congested := await(t, conns); got != want || congested != (n&3 == 3) {
			t.Fatalf("with steer and class %#x, socket %d got it, and its mark is %v", n, got, congested)
		}
	}
}

func TestSourcePortsAreFewAndSteady(t *testing.T) {
	at := testnet.Locators(2)
	conn := listenLanes(t, at[0], 1)[1]
	sink, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at[1].AddrPort()))
	if err != nil {
		t.Fatal(err)
	}
	defer sink.Close()
	_ = sink.SetDeadline(time.Now().Add(30 * time.Second))
	var batch []Datagram
	for n := range 3 * (Ports + 1) {
		port := uint8(n % (Ports + 1))
		batch = append(batch, Datagram{To: at[1], Data: []byte{port}, Port: port})
	}
	conn.Send(batch)
	asked := map[uint16]byte{at[0].AddrPort().Port(): 0}
	for range batch {
		b := make([]byte, 1)
		_, from, err := sink.ReadFromUDPAddrPort(b)
		if before, known := asked[from.Port()]; err != nil || known && before != b[0] || from.Addr() != at[0].AddrPort().Addr() {
			t.Fatalf("port %d is %v, which was port %d: %v", b[0], from, before, err)
		}
		asked[from.Port()] = b[0]
	}
	if len(asked) != Ports+1 {
		t.Errorf("%d ports were used", len(asked))
	}
}
