package criu

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func TestAPrefetchTakesUpToItsLimitAndLosesNoByte(t *testing.T) {
	const limit = 2*prefetchStep + 5
	broken := errors.New("the link has broken")
	for name, c := range map[string]struct {
		early, late int // the bytes that are sent before the first Read, and after
		end         error
	}{
		"nothing early":        {0, limit + 9, io.EOF},
		"some early":           {prefetchStep + 1, limit, io.EOF},
		"the limit":            {limit, 3, io.EOF},
		"more than the limit":  {limit + 1, 3, io.EOF},
		"an end in the buffer": {100, 0, io.EOF},
		"a failure in it":      {100, 0, broken},
		"a failure after it":   {limit, 100, broken},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sent := make([]byte, c.early+c.late)
				_, _ = rand.Read(sent)
				from, to := io.Pipe()
				r, release := prefetch(from, limit)
				defer release()
				taken, reading := make(chan struct{}), make(chan struct{})
				go func() {
					_, _ = io.Copy(to, bytes.NewReader(sent[:c.early]))
					close(taken)
					if c.late > 0 {
						<-reading
						_, _ = to.Write(sent[c.early:])
					}
					_ = to.CloseWithError(c.end)
				}()
				synctest.Wait()
				select {
				case <-taken:
					if c.early > limit {
						t.Error("it read past its limit")
					}
				default:
					if c.early <= limit {
						t.Error("the sender waits for the first Read")
					}
				}
				close(reading)
				got, err := io.ReadAll(iotest.HalfReader(r))
				if !bytes.Equal(got, sent) || errors.Is(err, broken) != errors.Is(c.end, broken) {
					t.Errorf("it gave %d of %d bytes, or wrong ones, and then %v", len(got), len(sent), err)
				}
			})
		})
	}
}

func TestAPrefetchLeavesTheEndOfTheRoundUnread(t *testing.T) {
	for round, want := range map[uint64]int{0: 0, 4 << 20: 0, 33 << 20: 24 << 20, 1 << 63: maxPrefetch} {
		if got := prefetchLimit(round); got != want {
			t.Errorf("of %d bytes it takes %d, and not %d", round, got, want)
		}
	}
}
