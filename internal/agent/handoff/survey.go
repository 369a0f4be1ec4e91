package handoff

import (
	"time"

	"perch.example/perch/internal/wire"
)

// A drain has each task assessed for its plan, and each move would begin by assessing it again. The preparation then looks for
// every obstacle a third time, and the target counts the room that the copy really takes. So among many moves, one that
// follows a survey closely goes by that. It saves a tenth of a small move's processor time: see journal/resident-mover.md.

// surveyLasts is as long as a move may wait for room between its own assessment and its copy anyway. A drain checks a task up
// to half its own length before the move, and a slow source is the last that can afford to check twice.
const surveyLasts = roomPatience

// A survey is what the leader was last told of a task, if that had no obstacle.
type survey struct {
	assessment wire.Assessment
	at         time.Time
}

func (t *task) noteSurvey(now time.Time, a wire.Assessment) {
	t.survey = nil
	if !a.Failed && a.Obstacle == "" {
		t.survey = &survey{a, now}
	}
}

// takeSurvey gives each to one move at most, so the next try of a move that has failed finds its obstacle. A lone move and a
// cold one get none.
func (k *Keeper) takeSurvey(now time.Time, mv *move) (_ wire.Assessment, found bool) {
	s := mv.task.survey
	mv.task.survey = nil
	if s == nil || mv.cold || len(k.moves) < 2 || now.Sub(s.at) > surveyLasts {
		return wire.Assessment{}, false
	}
	return s.assessment, true
}
