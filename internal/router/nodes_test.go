package router

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
)

func TestARouterTellsACensusThatMissedItFromARemoval(t *testing.T) {
	type view struct {
		revision addr.Revision
		listed   bool
	}
	census := feed.BlindSpot{Span: feed.Span{After: 10, Before: 100}}
	for name, c := range map[string]struct {
		views  []view
		missed bool
	}{
		"it registered unseen":           {[]view{{20, true}, {30, true}, {100, false}}, true},
		"a second census followed":       {[]view{{20, true}, {300, false}}, true},
		"it registered in sight":         {[]view{{5, true}, {30, true}, {101, false}}, false},
		"it was removed before the loss": {[]view{{20, true}, {30, false}, {100, false}}, false},
		"the census kept it":             {[]view{{20, true}, {100, true}, {101, false}}, false},
	} {
		var l listing
		missed := false
		for _, v := range c.views {
			var blind feed.BlindSpot
			if v.revision >= 300 {
				blind = census.Widen(feed.Span{After: 200, Before: 300})
			} else if v.revision >= 100 {
				blind = census
			}
			missed = l.follow(1, v.revision, v.listed, blind) || missed
		}
		if missed != c.missed {
			t.Errorf("%s: missed is %v", name, missed)
		}
	}
}
