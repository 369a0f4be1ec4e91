package files

import (
	"errors"
	"testing"

	"perch.example/perch/tests/known"
)

func TestAWriterThatComesAfterTheLastRoundIsSeen(t *testing.T) {
	watchSyncs(t)
	for _, onSource := range []bool{true, false} {
		a, b := pair(t, Tree{Kind: Bind})
		dir := fill(t, a.dir, "log", "one")
		if !onSource {
			dir = b.dir
		}
		m := begin(a, b)
		must(t, m.step(false))
		linger(t, nil, "exec 3>>"+dir+"/log")
		var symptom error
		if err := m.step(true); err == nil {
			symptom = errors.New("the move went on, though another has " + dir + "/log open for writing")
		} else {
			refused(t, err, "uses")
		}
		m.abort(t)
		known.Fails(t, "move-misses-a-late-writer", symptom)
	}
}
