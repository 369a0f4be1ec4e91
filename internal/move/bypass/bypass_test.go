package bypass

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"golang.org/x/sys/unix"
)

// A fakeAgent gives its mover one end of a socket pair, and allows it a little at a time.
type fakeAgent struct {
	socket        *os.File
	counting      sync.Mutex
	sent, arrived atomic.Uint64
	// allowances has a value for each that may be given, or is closed.
	allowances chan struct{}
}

const allowance = 2 * maxFrame

func (a *fakeAgent) Connect(context.Context) (*os.File, []byte, error) {
	return a.socket, make([]byte, 32), nil
}

func (a *fakeAgent) Count(sent, arrived uint64) {
	a.counting.Lock() // One count may overtake another.
	defer a.counting.Unlock()
	a.sent.Store(max(sent, a.sent.Load()))
	a.arrived.Store(max(arrived, a.arrived.Load()))
}

func (a *fakeAgent) Allow(ctx context.Context) (uint64, error) {
	select {
	case <-a.allowances:
		return a.sent.Load() + allowance, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// newAgent also returns the network's end of the agent's socket.
func newAgent(t testing.TB) (*fakeAgent, net.Conn) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	far := os.NewFile(uintptr(ends[1]), "network")
	defer far.Close()
	conn, err := net.FileConn(far)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &fakeAgent{socket: os.NewFile(uintptr(ends[0]), "mover"), allowances: make(chan struct{})}, conn
}

// A rig is two movers, whose socket passes a network that a test can upset.
type rig struct {
	*testing.T
	w      *Writer
	r      *Reader
	source *fakeAgent
	pipe   *io.PipeWriter
	piped  atomic.Int64

	sourceSide, targetSide net.Conn
	// Nothing passes to the target while framesStall is locked, and nothing to the source while receiptsStall is.
	framesStall, receiptsStall sync.Mutex
	garbleFrames               atomic.Bool
	seen, legible              atomic.Int64 // the bytes of frames, and those that were as the stream's

	random  *rand.ChaCha8
	written int
	want    hash.Hash32
	got     chan uint32
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func newRig(t *testing.T) *rig {
	g := &rig{T: t, random: rand.NewChaCha8([32]byte{}), want: crc32.NewIEEE(), got: make(chan uint32, 1)}
	var target *fakeAgent
	g.source, g.sourceSide = newAgent(t)
	target, g.targetSide = newAgent(t)
	go func() {
		defer g.cut()
		_, _ = io.Copy(writerFunc(func(b []byte) (int, error) {
			g.framesStall.Lock()
			g.seen.Add(int64(len(b)))
			g.framesStall.Unlock()
			if bytes.Contains(b, []byte(secret)) {
				g.legible.Add(int64(len(b)))
			}
			if len(b) > headerSize && g.garbleFrames.Load() {
				b[len(b)-1] ^= 1
			}
			return g.targetSide.Write(b)
		}), g.sourceSide)
	}()
	go func() {
		defer g.cut()
		_, _ = io.Copy(writerFunc(func(b []byte) (int, error) {
			g.receiptsStall.Lock()
			defer g.receiptsStall.Unlock()
			return g.sourceSide.Write(b)
		}), g.targetSide)
	}()
	from, to := io.Pipe()
	g.pipe = to
	g.w = NewWriter(WithAgent(t.Context(), g.source), writerFunc(func(b []byte) (int, error) {
		g.piped.Add(int64(len(b)))
		return to.Write(b)
	}))
	g.r = NewReader(WithAgent(t.Context(), target), from)
	t.Cleanup(g.w.Close)
	t.Cleanup(g.r.Close)
	t.Cleanup(func() { from.Close() })
	go func() {
		got := crc32.NewIEEE()
		if _, err := io.Copy(got, g.r); err != nil && t.Context().Err() == nil {
			t.Error(err)
		}
		g.got <- got.Sum32()
	}()
	return g
}

func (g *rig) cut() {
	g.sourceSide.Close()
	g.targetSide.Close()
}

const secret = "a task's memory"

// text has the secret on each of its numbered lines.
var text = func() (b []byte) {
	for len(b) < 3*maxFrame {
		b = fmt.Appendf(b, "%d %1000s\n", len(b), secret)
	}
	return b
}()

// write sends at least so many bytes, in writes of all sizes.
func (g *rig) write(size int) {
	for end := g.written + size; g.written < end; {
		b := text[g.random.Uint64()%maxFrame:][:g.random.Uint64()%(2<<(g.random.Uint64()%(maxFrameBits+1)))]
		g.written += len(b)
		_, _ = g.want.Write(b)
		if _, err := g.w.Write(b); err != nil {
			g.Fatal(err)
		}
	}
}

// useSocket writes until some bytes have taken the socket, and none the pipe.
func (g *rig) useSocket() {
	for {
		if err := g.w.await(g.Context(), func() bool { return g.w.socket != unusable }); err != nil {
			g.Fatal(err)
		}
		before := g.piped.Load()
		g.write(maxFrame)
		if g.flush() && g.piped.Load() == before {
			return
		}
	}
}

func (g *rig) flush() (given bool) {
	given, err := g.w.Flush(g.Context())
	if err != nil {
		g.Fatal(err)
	}
	return given
}

// hasHeardOfPipesEnd reports whether the writer has left the socket, and a receipt has since confirmed every byte. That can
// happen while only frames stall, since receipts count the pipe's bytes too.
func (g *rig) hasHeardOfPipesEnd() bool {
	g.w.mu.Lock()
	defer g.w.mu.Unlock()
	return g.w.socket != inUse && g.w.heard.taken == uint64(g.written)
}

func (g *rig) finish() {
	g.flush()
	g.w.Close()
	g.pipe.Close()
	if got := <-g.got; got != g.want.Sum32() {
		g.Error("other bytes have arrived than were written")
	}
}

func TestEveryByteArrivesWhateverBefallsTheSocket(t *testing.T) {
	for name, fault := range map[string]func(*rig) (heal func()){
		"it breaks":     func(g *rig) func() { g.cut(); return nil },
		"it is garbled": func(g *rig) func() { g.garbleFrames.Store(true); return nil },
		"frames stall":  func(g *rig) func() { g.framesStall.Lock(); return g.framesStall.Unlock },
		"receipts stall": func(g *rig) func() {
			g.receiptsStall.Lock()
			return g.receiptsStall.Unlock
		},
	} {
		for _, after := range []int{1, window + maxFrame} { // The fault is met by a flush, or by a write.
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				g := newRig(t)
				close(g.source.allowances)
				g.write(maxFrame)
				g.useSocket()
				g.write(window / 4)
				heal := fault(g)
				g.write(after)
				if g.flush() && heal != nil && !g.hasHeardOfPipesEnd() {
					t.Error("a flush has ended by a socket that is stalled")
				}
				g.write(maxFrame)
				if heal != nil {
					heal()
					g.useSocket()
				}
				g.finish()
			})
		}
	}
}

func TestTheSocketsBytesAreSealedAndCounted(t *testing.T) {
	g := newRig(t)
	close(g.source.allowances)
	g.useSocket()
	g.finish()
	if g.legible.Load() > 0 {
		t.Error("the network has seen the stream")
	}
	sent, arrived := g.source.sent.Load(), g.source.arrived.Load()
	if sent < maxFrame || sent > uint64(g.seen.Load()) || arrived != sent {
		t.Errorf("the agent has heard of %d bytes sent and %d arrived, and the network has seen %d", sent, arrived, g.seen.Load())
	}
}

func TestAWriterSendsOnlyWhatItsAgentAllows(t *testing.T) {
	g := newRig(t)
	written := make(chan struct{})
	go func() {
		defer close(written)
		for err := g.w.await(t.Context(), func() bool { return g.w.socket != unusable }); err == nil; {
			_, err = g.w.Write(make([]byte, maxFrame))
		}
	}()
	const allowances = 8
	for range allowances {
		g.source.allowances <- struct{}{}
	}
	g.w.Close()
	<-written
	if sent := g.source.sent.Load(); sent > allowances*allowance {
		t.Errorf("it has sent %d bytes, and was allowed %d", sent, allowances*allowance)
	}
}

func TestAStreamNeedsNoAgent(t *testing.T) {
	var pipe bytes.Buffer
	want := bytes.Repeat([]byte("perch"), maxFrame/2)
	w := NewWriter(t.Context(), &pipe)
	defer w.Close()
	if _, err := w.Write(want); err != nil {
		t.Fatal(err)
	}
	r := NewReader(t.Context(), iotest.HalfReader(&pipe))
	defer r.Close()
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes arrived, and then %v", len(got), len(want), err)
	}
}

func TestAGarbledPipeFailsItsReader(t *testing.T) {
	frame := func(offset uint64, size int, data string) []byte {
		return append(appendHeader(nil, offset, size), data...)
	}
	for name, c := range map[string]struct {
		second []byte
		want   error
	}{
		"a gap":       {frame(2, 1, "b"), errGarbled},
		"too long":    {frame(1, maxFrame+1, "b"), errGarbled},
		"empty":       {frame(1, 0, ""), errGarbled},
		"cut in data": {frame(1, 2, "b"), io.ErrUnexpectedEOF},
		"no data":     {frame(1, 2, ""), io.ErrUnexpectedEOF},
	} {
		r := NewReader(t.Context(), bytes.NewReader(append(frame(0, 1, "a"), c.second...)))
		if got, err := io.ReadAll(r); string(got) != "a" || !errors.Is(err, c.want) {
			t.Errorf("%s: it read %q, and then %v", name, got, err)
		}
		r.Close()
	}
}

// A flush would otherwise wait for the next heartbeat.
func TestAReceiptIsDueAsSoonAsAFlushHasBeenRead(t *testing.T) {
	r := &Reader{ctx: t.Context(), receiptDue: newBell(), receiptAt: receiptBytes}
	const frames = receiptBytes/maxFrame + 1 // The usual receipt comes just before.
	for i := range uint64(frames) {
		_ = r.addSocketed(newFrame(i*maxFrame, maxFrame)) // The reads show a failure.
	}
	_ = r.addSocketed(newFrame(frames*maxFrame, 0))
	isDue := false
	for range frames {
		if _, err := r.Read(make([]byte, maxFrame)); err != nil {
			t.Fatal(err)
		}
		if isDue = len(r.receiptDue) > 0; isDue {
			<-r.receiptDue
		}
	}
	if !isDue {
		t.Error("no receipt is due")
	}
}
