package files

import (
	"errors"
	"os"
	"testing"

	"perch.example/perch/tests/known"
)

func TestARecoverySparesWhatLooksUnfinished(t *testing.T) {
	for script, spared := range map[string]string{"touch 3": "/3", "echo saved >>2": "/2"} {
		_, missing := os.Lstat(cutPower(t, true, script) + spared)
		known.Fails(t, "recovery-deletes-what-looks-unfinished", missing)
	}
}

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

func TestARecoveryEmptiesAVolume(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Volume})
	fill(t, a.dir, "table", "rows")
	fill(t, b.dir)
	m := begin(a, b)
	must(t, m.step(false), m.sender.Stayed())
	m.crash(t)
	must(t, b.task.Ledger.Recover(true))
	var symptom error
	if len(picture(t, b.dir)) > 1 {
		symptom = errors.New("it has the files of the first round")
	}
	known.Fails(t, "crash-leaves-half-a-volume-that-another-names", symptom)
}
