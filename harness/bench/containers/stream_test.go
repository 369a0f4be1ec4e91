package containers

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The server's pipe has no buffer, so while it is frozen the client cannot even send.
func TestAFreezeChangesNoWritesTimeAndCountsInFull(t *testing.T) {
	const ms, frozenAt, lasts = time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond
	for _, freeze := range []time.Duration{5 * ms, 20 * ms, 50 * ms} {
		synctest.Test(t, func(t *testing.T) {
			c, f, began := only(t, "connections: 1, rate: 5000"), &fake{values: map[string][]byte{}}, time.Now()
			must(t, c.sweep(t.Context(), f.dial(), c.firstContents(), c.put, c.stored))
			f.replaces = func() bool {
				if now := time.Since(began); now >= frozenAt {
					time.Sleep(frozenAt + freeze - now)
				}
				return true
			}
			ctx, stop := context.WithTimeout(t.Context(), lasts)
			defer stop()
			s := &stream{container: c, conn: f.dial()}
			s.play(ctx, began, func() time.Duration { return lasts })
			must(t, s.conn.Close())

			var want []write
			for due := range c.writes(0) {
				if due > lasts {
					break
				}
				w := write{due, due}
				if due >= frozenAt {
					w.Answered = max(due, frozenAt+freeze)
				}
				want = append(want, w)
			}
			if !slices.Equal(s.Answered, want) {
				t.Errorf("a freeze of %v gave %d writes, of %d, or other times", freeze, len(s.Answered), len(want))
			}
			if stall := s.stall(&move{started: frozenAt, ended: frozenAt + freeze}).delay(); stall > freeze || stall < freeze-ms {
				t.Errorf("a freeze of %v gave a stall of %v", freeze, stall)
			}
			if late := slices.Max(s.Overslept); late != 0 {
				t.Errorf("the client blamed itself for %v", late)
			}
		})
	}
}
