package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
)

func TestAFullPipeHoldsACommandOnlyUntilItIsInterrupted(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	a := &app{stdout: w}
	a.yieldOutput(ctx)
	const size = 4 << 20
	go func() {
		_, _ = io.CopyN(io.Discard, r, size)
		interrupt()
	}()
	if n, err := a.stdout.Write(make([]byte, size)); n != size || err != nil {
		t.Fatalf("while it was read, it took %d bytes: %v", n, err)
	}
	if _, err := a.stdout.Write(make([]byte, size)); !errors.Is(err, errStuck) {
		t.Fatal(err)
	}
}
