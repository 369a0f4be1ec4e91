package splice

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"golang.org/x/sys/unix"
)

// These would fit even if the kernel had no free block of over two pages.
func TestAPipeIsFilledBeyondItsSize(t *testing.T) {
	const size = 64 << 10
	for _, count := range []int{1, size, size + 1, 2*size - 1} {
		from, to := newPipe(t, unix.O_NONBLOCK, size)
		reader, writer, data := int(from.Fd()), int(to.Fd()), random(count)
		if err := Fill(writer, data); err != nil {
			t.Fatalf("%d bytes: %v", count, err)
		}
		peeked, unpeeked := Peek(reader)
		now, unsized := unix.FcntlInt(from.Fd(), unix.F_GETPIPE_SZ, 0)
		unclosed := to.Close()
		read, unread := io.ReadAll(from)
		if err := errors.Join(unpeeked, unsized, unclosed, unread); err != nil || now != size || !bytes.Equal(peeked, data) || !bytes.Equal(read, data) {
			t.Errorf("of %d bytes, %d were peeked at and %d read, in a pipe of %d: %v", count, len(peeked), len(read), now, err)
		}
	}
}

func TestAPipeThatCannotHoldItsContentsSaysSo(t *testing.T) {
	_, to := newPipe(t, unix.O_NONBLOCK, 4096)
	if err := Fill(int(to.Fd()), random(largestBuffer+1)); !errors.Is(err, ErrNoRoom) {
		t.Errorf("got %v", err)
	}
}
