package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestListsLeaveTheLogHalfOfItsThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = 5 * time.Millisecond
		turn, began := make(scanTurn, 1), make(chan time.Time, 200)
		var lists sync.WaitGroup
		for range cap(began) {
			lists.Go(func() {
				_ = turn.take(t.Context(), func() time.Duration {
					began <- time.Now()
					time.Sleep(page)
					return page
				})
			})
		}
		lists.Wait()
		for last := <-began; len(began) > 0; {
			next := <-began
			if gap := next.Sub(last); gap != 2*page {
				t.Fatalf("two pages began %v apart", gap)
			}
			last = next
		}
	})
}
