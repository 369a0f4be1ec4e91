package files

import (
	"os"
	"strings"
	"testing"
)

func TestATaskKnowsItsFilesAfterBothSupervisorsWereKilled(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	for _, state := range []string{"first", "second"} {
		fill(t, a.dir, "db", state)
		m := begin(a, b)
		must(t, m.step(false), m.step(true), m.sender.close(), m.receiver.Release(), b.task.Ledger.Recover(false))
	}
	fill(t, a.dir, "db", "third")
	must(t, carry(t, a, b))
	alike(t, picture(t, a.dir), picture(t, b.dir))
}

func TestATaskMovesBackToASourceThatWasKilledAsItSyncedItsRecord(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "first")
	sync := syncFile
	syncFile = func(f *os.File, whole bool) error {
		if strings.HasPrefix(f.Name(), string(a.task.Ledger)) {
			return os.ErrProcessDone
		}
		return sync(f, whole)
	}
	m := begin(a, b)
	must(t, m.step(false), m.step(true), m.receiver.Keep())
	refused(t, m.sender.close(), os.ErrProcessDone.Error())
	syncFile = sync
	fill(t, b.dir, "db", "second")
	must(t, carry(t, b, a))
	alike(t, picture(t, b.dir), picture(t, a.dir))
}
