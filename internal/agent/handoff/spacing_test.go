package handoff

import (
	"testing"
	"time"
)

func TestASourceRestsOnlyWhileItsStatesAreSlowerThanTheyCanBe(t *testing.T) {
	const size, alone = 1 << 20, 5 * time.Millisecond
	var s spacing
	for range 10 {
		s.sent(size, alone)
	}
	if s.gap != alone {
		t.Errorf("on a link of its own, freezes are %v apart", s.gap)
	}
	s.sent(size, 4*alone)
	if s.gap < 16*alone {
		t.Errorf("on a shared link, freezes are %v apart", s.gap)
	}
	for range 40 {
		s.sent(size, 4*alone)
	}
	if s.gap != 4*alone {
		t.Errorf("on a link that stays slow, freezes are %v apart", s.gap)
	}
}
