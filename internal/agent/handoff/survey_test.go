package handoff

import (
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

func TestOnlyARecentCleanSurveyServesAMoveAmongOthers(t *testing.T) {
	for name, c := range map[string]struct {
		found        wire.Assessment
		age          time.Duration
		alone, cold  bool
		wantsToServe bool
	}{
		"in a drain":     {wantsToServe: true},
		"an old one":     {age: surveyLasts + 1},
		"a lone move":    {alone: true},
		"a cold move":    {cold: true},
		"an obstacle":    {found: wire.Assessment{Obstacle: "a lease"}},
		"a failed check": {found: wire.Assessment{Failed: true}},
	} {
		now, mv := time.Now(), &move{task: new(task), cold: c.cold}
		k := &Keeper{moves: []*move{mv, new(move)}}
		if c.alone {
			k.moves = k.moves[:1]
		}
		mv.task.noteSurvey(now, wire.Assessment{}) // which the later one must replace
		mv.task.noteSurvey(now, c.found)
		_, first := k.takeSurvey(now.Add(c.age), mv)
		_, again := k.takeSurvey(now.Add(c.age), mv)
		if first != c.wantsToServe || again {
			t.Errorf("%s: it served the move: %v, and the next try: %v", name, first, again)
		}
	}
}
