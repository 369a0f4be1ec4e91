package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchersTakeTurnsAndAStuckOneGivesItsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, began := make(turns, 1), time.Now()
		var all sync.WaitGroup
		send := func(events int, takes time.Duration) {
			all.Go(func() { _ = one.take(t.Context(), events, func() error { time.Sleep(takes); return nil }) })
			synctest.Wait()
		}
		send(watchPage, longestTurn+time.Millisecond) // stuck
		for range 100 {
			send(watchPage, time.Millisecond)
		}
		if _ = one.take(t.Context(), smallPage, func() error { return nil }); time.Since(began) != 0 {
			t.Error("a small page waited")
		}
		if all.Wait(); time.Since(began) != longestTurn+100*time.Millisecond {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}
