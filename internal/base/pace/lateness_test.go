package pace

import (
	"testing"
	"time"
)

func TestOnlyLastingLatenessIsStarvation(t *testing.T) {
	l := Lateness{Above: 4 * time.Millisecond}
	now := time.Unix(1e9, 0)
	late := func(by time.Duration, times int) bool {
		for range times {
			now = now.Add(10 * time.Millisecond)
			l.Note(now, now.Add(-by))
		}
		return l.Starved(now) > 0
	}
	switch {
	case late(time.Millisecond, 50) || late(time.Minute, 1):
		t.Error("one pause counts")
	case !late(10*time.Millisecond, 10):
		t.Error("ten long waits do not count")
	case l.Starved(now.Add(2*latenessLasts)) > 0 || late(time.Millisecond, 20):
		t.Error("it does not end")
	}
}
