package faultnet

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const (
	// silence is how long a test listens to conclude that nothing comes. A slow machine makes that more
	// likely to hold, never less.
	silence = 300 * time.Millisecond
	// patience is how long a test waits for what must come.
	patience = 20 * time.Second
)

type rig struct {
	*testing.T
	*Board
	addresses  Loopback
	conditions Conditions
}

func newRig(t *testing.T, c Conditions) *rig {
	t.Parallel()
	addresses, claim, err := ClaimLoopback()
	must(t, err)
	board, err := NewBoard(4)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(claim.Close(), board.Close())) })
	return &rig{t, board, addresses, c}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) network(n Node) *Network { return New(r.Board, r.addresses, n, r.conditions, 1) }

func (r *rig) cut(near, far Node, oneWay bool) (heal func()) {
	heal, err := r.Cut([]Node{near}, []Node{far}, oneWay)
	must(r.T, err)
	return heal
}

type socket struct {
	*rig
	conn transport.PacketConn
	got  chan string
}

func (r *rig) socket(n Node) *socket {
	conn, err := r.network(n).ListenPacket(r.addresses.Locator(n))
	must(r.T, err)
	s := &socket{r, conn, make(chan string, 1<<14)}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := conn.Serve(func(batch [][]byte) {
			for _, data := range batch {
				s.got <- string(data)
			}
		}); err != nil {
			r.Error(err)
		}
	})
	r.Cleanup(func() {
		_ = conn.Close() // the test may have closed it
		serving.Wait()
	})
	return s
}

func (s *socket) send(to Node, text string) {
	s.conn.Send([]transport.Datagram{{To: s.addresses.Locator(to), Data: []byte(text)}})
}

func (s *socket) next() string {
	s.Helper()
	select {
	case text := <-s.got:
		return text
	case <-time.After(patience):
		s.Fatal("no datagram came")
		return ""
	}
}

func (s *socket) expect(want string) {
	s.Helper()
	if got := s.next(); got != want {
		s.Fatalf("got %q, want %q", got, want)
	}
}

func (s *socket) expectNothing() {
	s.Helper()
	select {
	case text := <-s.got:
		s.Fatalf("got %q, want nothing", text)
	case <-time.After(silence):
	}
}

func TestCutLosesDatagramsBetweenItsSidesOnly(t *testing.T) {
	r := newRig(t, Conditions{})
	a, b, c := r.socket(1), r.socket(2), r.socket(3)
	heal := r.cut(1, 2, false)
	a.send(2, "lost")
	b.send(1, "lost")
	a.send(3, "around")
	c.expect("around")
	heal()
	a.send(2, "healed")
	b.expect("healed")

	r.cut(1, 2, true)
	a.send(2, "lost")
	b.send(1, "inward")
	a.expect("inward")
	b.expectNothing()
}

func TestOverlappingCutsHealApart(t *testing.T) {
	r := newRig(t, Conditions{})
	first, second := r.cut(1, 2, false), r.cut(2, 1, true)
	first()
	r.cut(1, 3, false) // takes the first one's slot
	first()
	if r.lost(1, 2) || !r.lost(2, 1) || !r.lost(1, 3) {
		t.Error("healing one cut changed another")
	}
	second()
	if r.lost(2, 1) {
		t.Error("a healed cut still loses packets")
	}
	for range MaxCuts - 1 {
		r.cut(1, 2, false)
	}
	if _, err := r.Cut(nil, nil, false); err == nil {
		t.Error("a cut past the limit was accepted")
	}
}

func TestKilledNodeStaysSilentWhenItsAddressIsReused(t *testing.T) {
	r := newRig(t, Conditions{})
	a, old := r.socket(1), r.socket(2)
	r.Kill(2)
	a.send(2, "to the dead")
	old.expectNothing()
	r.Revive(2)
	old.send(1, "from the last life")
	must(t, old.conn.Close())
	r.socket(2).send(1, "from the next life")
	a.expect("from the next life")
}

func TestBoardIsSharedThroughItsFile(t *testing.T) {
	r := newRig(t, Conditions{})
	fd, err := syscall.Dup(int(r.File().Fd()))
	must(t, err)
	other, err := OpenBoard(os.NewFile(uintptr(fd), "board"))
	must(t, err)
	defer func() { must(t, other.Close()) }()
	n := New(other, r.addresses, 1, Conditions{}, 1)
	if r.Kill(1); !n.Dead() {
		t.Error("a kill did not show through a second mapping")
	}
}

// counter stands in for a socket, so that no datagram is lost but by the draw.
type counter struct {
	transport.PacketConn
	sent int
}

func (c *counter) Send(batch []transport.Datagram) int {
	c.sent += len(batch)
	return 0
}

func TestLossAndDuplicationHaveTheirRates(t *testing.T) {
	r := newRig(t, Conditions{})
	batch := make([]transport.Datagram, 100_000)
	for i := range batch {
		batch[i].To = r.addresses.Locator(2)
	}
	for want, conditions := range map[int]Conditions{100_000: {}, 90_000: {Loss: 0.1}, 105_000: {Duplicate: 0.05}} {
		r.conditions = conditions
		inner := &counter{}
		if dropped := (&packetConn{inner, r.network(1)}).Send(batch); dropped != 0 {
			t.Errorf("%+v: the sender learned of %d losses", conditions, dropped)
		}
		if inner.sent < want-500 || inner.sent > want+500 {
			t.Errorf("%+v: %d datagrams went out, want about %d", conditions, inner.sent, want)
		}
	}
}

func TestDelayedDatagramOutlivesItsSender(t *testing.T) {
	const delay = 50 * time.Millisecond
	r := newRig(t, Conditions{Delay: delay})
	a, b := r.socket(1), r.socket(2)
	sent := time.Now()
	a.send(2, "last words")
	r.Kill(1)
	must(t, a.conn.Close())
	b.expect("last words")
	if took := time.Since(sent); took < delay {
		t.Errorf("arrived after %v, want at least %v", took, delay)
	}
}

func TestHintDelayHoldsOnlyHints(t *testing.T) {
	r := newRig(t, Conditions{MinHintDelay: time.Hour, MaxHintDelay: time.Hour})
	a, b := r.socket(1), r.socket(2)
	codec, err := wire.NewCodec(r.addresses.Locator(1), []wire.Key{{ID: 1}}, rand.Reader)
	must(t, err)
	a.send(2, string(codec.Seal(nil, r.addresses.Locator(2), &wire.Hints{Kind: wire.Redirect})))
	a.send(2, "data")
	b.expect("data")
	b.expectNothing()
}

// stream returns both ends of a connection from node 1 to node 2, on which each has heard the other.
func (r *rig) stream() (dialed, accepted net.Conn, l net.Listener) {
	l, err := r.network(2).Listen(r.addresses.Locator(2))
	must(r.T, err)
	dialed, err = r.network(1).Dial(r.Context(), r.addresses.Locator(2))
	must(r.T, err)
	accepted, err = l.Accept()
	must(r.T, err)
	r.Cleanup(func() { _, _, _ = dialed.Close(), accepted.Close(), l.Close() })
	r.write(dialed, "ping")
	r.read(accepted, "ping")
	r.write(accepted, "pong")
	r.read(dialed, "pong")
	return dialed, accepted, l
}

func (r *rig) write(c net.Conn, text string) {
	r.Helper()
	_, err := io.WriteString(c, text)
	must(r.T, err)
}

func (r *rig) read(c net.Conn, want string) {
	r.Helper()
	must(r.T, c.SetReadDeadline(time.Now().Add(patience)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		r.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (r *rig) readFails(c net.Conn, within time.Duration, want error) {
	r.Helper()
	must(r.T, c.SetReadDeadline(time.Now().Add(within)))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		r.Fatalf("read %d bytes, %v; want %v", n, err, want)
	}
}

func TestKillSendsNoFinOrReset(t *testing.T) {
	r := newRig(t, Conditions{})
	dialed, accepted, l := r.stream()
	r.Kill(2)
	// The kernel closes a killed process's sockets.
	must(t, errors.Join(accepted.(*conn).Conn.Close(), l.Close()))
	r.readFails(dialed, silence, os.ErrDeadlineExceeded)
	r.write(dialed, "anyone?")
	r.write(dialed, "anyone?")
	r.readFails(dialed, silence, os.ErrDeadlineExceeded)

	ctx, cancel := context.WithTimeout(t.Context(), silence)
	defer cancel()
	if _, err := r.network(1).Dial(ctx, r.addresses.Locator(2)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dialling a dead node: %v, want a timeout", err)
	}

	r.Revive(2)
	r.readFails(dialed, patience, syscall.ECONNRESET)
}

func TestStreamCarriesOnAfterACut(t *testing.T) {
	r := newRig(t, Conditions{})
	dialed, accepted, _ := r.stream()
	heal := r.cut(1, 2, false)
	r.write(dialed, "one ")
	r.write(dialed, "two")
	must(t, dialed.Close())
	r.readFails(accepted, silence, os.ErrDeadlineExceeded)
	heal()
	r.read(accepted, "one two")
	r.readFails(accepted, patience, io.EOF)
}

func TestStreamIsDelayedInOrder(t *testing.T) {
	const delay = 10 * time.Millisecond
	r := newRig(t, Conditions{Delay: delay, Jitter: delay})
	dialed, accepted, _ := r.stream()
	const text = "abcdefghijklmnopqrstuvwxyz"
	sent := time.Now()
	for _, letter := range text {
		r.write(dialed, string(letter))
	}
	r.read(accepted, text)
	if took := time.Since(sent); took < delay {
		t.Errorf("arrived after %v, want at least %v", took, delay)
	}
}

func TestAddressesRoundTrip(t *testing.T) {
	l := Loopback(20000)
	table, err := NewTable([]addr.Locator{0, l.Locator(1), l.Locator(2)})
	must(t, err)
	for _, a := range []Addresses{l, table} {
		if got := a.Node(a.Locator(2)); got != 2 {
			t.Errorf("%T: node 2 came back as %d", a, got)
		}
		if got := a.Node(Loopback(20001).Locator(2)); got != -1 {
			t.Errorf("%T: another run's address is node %d", a, got)
		}
	}
	if _, err := NewTable([]addr.Locator{l.Locator(1), l.Locator(1)}); err == nil {
		t.Error("two nodes were given one address")
	}
}

func TestFewNodesShareAPort(t *testing.T) {
	sharing := map[uint16]int{}
	for n := range Node(7200) {
		sharing[Loopback(20000).Locator(n).AddrPort().Port()]++
	}
	for port, nodes := range sharing {
		if nodes > 200 {
			t.Fatalf("%d nodes have port %d", nodes, port)
		}
	}
}
