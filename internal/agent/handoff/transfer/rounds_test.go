package transfer

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/internal/wire"
)

func TestAFlushDeliversEveryByteThroughLoss(t *testing.T) {
	l := link{perChunk: time.Microsecond, delay: ms / 10, jitter: ms, loss: 0.2, duplicate: 0.1}
	l.start(1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	enter := l.loop(ctx.Done(), func() {})
	w, copier, r := l.sender.Writer(ctx, enter), l.sender.Copier(ctx, enter), l.receiver.Reader(ctx, enter)
	for i, size := range []int{1, wire.MaxChunk - 1, wire.MaxChunk, 0, 2, firstBlockSize, 100_000, 1} {
		round, got, read := noise(uint64(i), size), make([]byte, size), make(chan error, 1)
		go func() {
			_, err := io.ReadFull(r, got)
			read <- err
		}()
		if _, err := w.Write(round); err != nil || copier.Flush(ctx) != nil || <-read != nil || !bytes.Equal(got, round) {
			t.Fatalf("round %d did not arrive", i)
		}
	}
}

func TestABudgetPacesAndHoldsItsWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		spend := func(blocks int) time.Duration {
			start := time.Now()
			for range blocks {
				if err := b.spend(t.Context(), 1000); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start).Round(100 * ms)
		}
		b.SetRate(time.Now(), 10_000)
		paced := spend(101)
		b.SetRate(time.Now(), 0)
		free := spend(100)
		b.Hold(true)
		time.AfterFunc(time.Minute, func() { b.Hold(false) })
		if held := spend(1); paced != 10*time.Second || free != 0 || held != time.Minute {
			t.Errorf("it took %v with a rate, %v without, and %v when held", paced, free, held)
		}
	})
}
