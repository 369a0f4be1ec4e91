package ready

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"testing"
)

func newPipe(t *testing.T) (from, to *os.File) {
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = from.Close(), to.Close() })
	return from, to
}

func streamOf(f *os.File) Stream {
	raw, _ := f.SyscallConn() // fails only for a nil file
	return Stream{raw}
}

func TestMoreThanFitsArrivesWholeAndThenEnds(t *testing.T) {
	from, to := newPipe(t)
	sent := make([]byte, 4<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = streamOf(to).Write(sent) // The reader would miss some.
		_ = to.Close()
	}()
	if got, err := io.ReadAll(streamOf(from)); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes arrived, or others than were sent: %v", len(got), err)
	}
}

func TestClosingEndsAWait(t *testing.T) {
	from, _ := newPipe(t)
	go func() { _ = from.Close() }() // The read shows its effect.

	if _, err := streamOf(from).Read(make([]byte, 1)); err == nil || err == io.EOF { //nolint:errorlint // Nothing wraps it.
		t.Errorf("the read gave %v", err)
	}
}
