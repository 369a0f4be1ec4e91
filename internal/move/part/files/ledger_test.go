package files

import (
	"os"
	"runtime"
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

func TestATaskMovesBackToADiskThatWasFull(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	overflowDir = t.TempDir()
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, mount(t, "tmpfs", a.task.Ledger.dir(), "tmpfs", 0, "size=64k"), "junk", noise(0, 64<<10))
	fill(t, a.dir, "db", "first")
	m := begin(a, b)
	must(t, m.step(false), m.step(true), m.receiver.Keep())
	refused(t, m.sender.Left(true), "no space")
	must(t, os.Remove(a.task.Ledger.dir()+"/junk"))
	for _, state := range []string{"second", "the third"} {
		fill(t, b.dir, "db", state)
		must(t, carry(t, b, a), carry(t, a, b))
	}
}

func TestARecoveryAfterAPowerCutSparesTheMachinesFiles(t *testing.T) {
	synced := watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	shell(t, fill(t, a.dir, "1-table", "rows"), "cp -a . "+b.dir+"; ln 1-table 2-snapshot; echo >3-new")
	theirs, _ := lstat(b.dir + "/1-table")
	if inMemory(b.dir) || theirs.born.Sec == 0 {
		t.Skip("the temporary directory is on no disk that dates its files")
	}
	for !coarseNow().After(timeOf(theirs.born)) {
		runtime.Gosched()
	}
	m := begin(a, b)
	must(t, m.step(false), m.receiver.Release(), m.sender.Stayed())
	shell(t, b.dir, "umask 77; echo >dump; echo >unpacked; touch -d 2020-01-01 unpacked")
	real := thisBoot
	t.Cleanup(func() { thisBoot = real })
	thisBoot = func() string { return "the next" }
	synced.Clear()
	must(t, b.task.Ledger.Recover(false))
	if got := strings.Join(sortedKeys(picture(t, b.dir)), " "); got != " /1-table /dump /unpacked" {
		t.Error("the target has", got)
	}
	if _, ok := synced.Load(b.task.Ledger.dir()); !ok {
		t.Error("the journal's removal was not synced")
	}
}
