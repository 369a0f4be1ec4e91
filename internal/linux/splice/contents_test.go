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

// Whether a pipe is enlarged for up to eight times its size depends on the machine's free memory.
func TestAPipeIsFilledBeyondItsSize(t *testing.T) {
	const size = 64 << 10
	for _, count := range []int{1, size, size + 1, 2*size - 1, 8 * size, 8*size + 1, 9 * size} {
		from, to := newPipe(t, unix.O_NONBLOCK, size)
		reader, writer, data := int(from.Fd()), int(to.Fd()), random(count)
		isEnlarged, err := Fill(writer, data)
		if err != nil || isEnlarged && count <= size || !isEnlarged && count > 8*size {
			t.Fatalf("for %d bytes, it is enlarged: %v, %v", count, isEnlarged, err)
		}
		peeked, unpeeked := Peek(reader)
		now, unsized := unix.FcntlInt(from.Fd(), unix.F_GETPIPE_SZ, 0)
		unclosed := to.Close()
		read, unread := io.ReadAll(from)
		if err := errors.Join(unpeeked, unsized, unclosed, unread); err != nil || (now != size) != isEnlarged || !bytes.Equal(peeked, data) || !bytes.Equal(read, data) {
			t.Errorf("of %d bytes, %d were peeked at and %d read, in a pipe of %d: %v", count, len(peeked), len(read), now, err)
		}
	}
}
