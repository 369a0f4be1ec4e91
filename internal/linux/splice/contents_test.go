package splice

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"golang.org/x/sys/unix"
)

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
