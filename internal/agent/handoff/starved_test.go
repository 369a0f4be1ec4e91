package handoff

import (
	"testing"
	"time"
)

func TestOnlyLastingLatenessIsStarvation(t *testing.T) {
	var l lateness
	now := time.Unix(1e9, 0)
	late := func(by time.Duration, times int) bool {
		for range times {
			now = now.Add(10 * time.Millisecond)
			l.note(now, now.Add(-by))
		}
		return l.starved(now) > 0
	}
	switch {
	case late(time.Millisecond, 50) || late(time.Minute, 1):
		t.Error("one pause counts")
	case !late(10*time.Millisecond, 10):
		t.Error("ten long waits do not count")
	case l.starved(now.Add(2*latenessLasts)) > 0 || late(time.Millisecond, 20):
		t.Error("it does not end")
	}
}
