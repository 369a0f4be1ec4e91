package splice

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func newPipe(t *testing.T, flags, size int) (from, to *os.File) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|flags); err != nil {
		t.Fatal(err)
	}
	from, to = os.NewFile(uintptr(ends[0]), "from"), os.NewFile(uintptr(ends[1]), "to")
	t.Cleanup(func() { _, _ = from.Close(), to.Close() })
	if _, err := unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, size); err != nil {
		t.Skip("the pipe cannot have its size:", err)
	}
	return from, to
}

func random(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int())}).Read(b)
	return b
}

func TestEveryByteArrivesThoughItsBufferIsUsedAgain(t *testing.T) {
	for _, flags := range []int{0, unix.O_NONBLOCK} {
		from, to := newPipe(t, flags, 1<<20)
		want, w := random(8*ringSize), NewWriter(to)
		go func() {
			defer func() { _ = to.Close() }()
			defer w.Close()
			buffer := make([]byte, 2*ringSize)
			for rest := want; len(rest) > 0; {
				n := copy(buffer[:1+rand.N(len(buffer)>>rand.N(10))], rest)
				if _, err := w.Write(buffer[:n]); err != nil {
					t.Error(err)
					return
				}
				rest = rest[n:]
			}
		}()
		var got bytes.Buffer
		if _, err := io.CopyBuffer(struct{ io.Writer }{&got}, struct{ io.Reader }{from}, make([]byte, 5000)); err != nil || !bytes.Equal(got.Bytes(), want) {
			t.Errorf("with the flags %#x, %d bytes of %d came, or other ones: %v", flags, got.Len(), len(want), err)
		}
	}
}

func TestNoPageIsUsedAgainWhileItIsInThePipe(t *testing.T) {
	from, to := newPipe(t, 0, 1<<20)
	w := NewWriter(to)
	defer w.Close()
	want := random(2 * mostLent)
	if _, err := w.Write(want[:mostLent]); err != nil {
		t.Fatal(err)
	}
	if w.next != mostLent {
		t.Fatalf("%d bytes were lent", w.next)
	}
	w.ring, w.next = w.ring[:mostLent], 0 // as if the pipe held more than the ring
	defer func() { w.ring = w.ring[:ringSize] }()
	if _, err := w.Write(want[mostLent:]); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(from, got); err != nil || !bytes.Equal(got, want) {
		t.Error("other bytes came:", err)
	}
}

func TestAFailureIsAnOrdinaryWrites(t *testing.T) {
	from, to := newPipe(t, unix.O_NONBLOCK, 1<<16)
	w := NewWriter(to)
	defer w.Close()
	_ = from.Close()
	if _, err := w.Write(random(mostLent)); !errors.Is(err, unix.EPIPE) {
		t.Error("without a reader:", err)
	}
	_ = to.Close()
	if _, err := w.Write(random(mostLent)); !errors.Is(err, os.ErrClosed) {
		t.Error("once it is closed:", err)
	}
}
