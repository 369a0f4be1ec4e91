package files

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// shutDown makes a mounted image drop what it has not synced, as a power cut does.
func shutDown(t *testing.T, point string) {
	t.Helper()
	const request, noFlush = 0x8004587d, 2
	top, err := os.Open(point)
	must(t, err)
	must(t, unix.IoctlSetPointerInt(int(top.Fd()), request, noFlush), top.Close())
}

func remount(t *testing.T, image, point string) {
	t.Helper()
	shell(t, "/", "umount "+point+"; mount -o loop "+image+" "+point)
}

func TestTheEndOfAnArrivalOutlastsAPowerCut(t *testing.T) {
	needs(t, "mkfs.ext4", "mkfs.xfs", "mkfs.btrfs")
	if !isolated(t) {
		return
	}
	for kind, mkfs := range disks {
		for _, commits := range []bool{true, false} {
			t.Log("on", kind, "a move back commits:", commits)
			a, b := pair(t, Tree{Kind: Bind})
			point := filepath.Dir(a.dir)
			image := mountDisk(t, mkfs, point) // and its ledger is on another
			fill(t, a.dir, "dir/table", "old")
			must(t, carry(t, a, b))
			shell(t, b.dir, "echo new >dir/table; chmod 700 . dir")
			want, m := contents(t, point), begin(b, a)
			must(t, m.step(false), m.step(true))
			if commits {
				m.commit(t)
				want = contents(t, point)
			} else {
				m.abort(t)
			}
			shutDown(t, point)
			remount(t, image, point)
			alike(t, want, contents(t, point))
		}
	}
}

func TestAPowerCutBringsBackNoHiddenName(t *testing.T) {
	needs(t, "mkfs.btrfs")
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	image := mountDisk(t, disks["btrfs"], filepath.Dir(b.dir))
	// As a spool does, it syncs each new file, and not the removal of an old one.
	const kept = 60
	next := 0
	spool := func(dir string, files int) {
		for range files {
			sub := fill(t, fmt.Sprint(dir, "/", next%4), fmt.Sprint(next), noise(0, 3000))
			must(t, syncPath(fmt.Sprint(sub, "/", next)), syncPath(sub), os.RemoveAll(fmt.Sprint(sub, "/", next-kept)))
			next++
		}
	}
	for i := range 2 * manyFiles { // so that the first round syncs the whole disk
		fill(t, a.dir, fmt.Sprint("idle/", i), "x")
	}
	spool(a.dir, kept)
	m := begin(a, b)
	for _, final := range []bool{false, false, false, true} {
		must(t, m.step(final))
		spool(a.dir, 12)
	}
	m.commit(t)
	spool(b.dir, kept)
	shutDown(t, filepath.Dir(b.dir))
	remount(t, image, filepath.Dir(b.dir))
	for rel := range picture(t, b.dir) {
		if isHidden(rel) {
			t.Error(rel, "is back")
		}
	}
}

func TestATaskMovesBackToASourceThatLostPowerAtTheCommit(t *testing.T) {
	needs(t, "mkfs.ext4", "mkfs.xfs", "mkfs.btrfs")
	if !isolated(t) {
		return
	}
	for kind, mkfs := range disks {
		for _, cold := range []bool{false, true} {
			t.Log("on", kind, "the move is cold:", cold)
			a, b := pair(t, Tree{Kind: Bind})
			a.task.Cold = cold
			image := mountDisk(t, mkfs, filepath.Dir(a.dir))
			shell(t, fill(t, a.dir, "index", "old", "spool/job", "done"), "sync -f .; echo new >index; rm spool/job")
			m := begin(a, b)
			must(t, m.step(false), m.step(true), m.receiver.Keep())
			if !cold { // as the target restores the task
				m.sender.recording.Wait()
			}
			shutDown(t, filepath.Dir(a.dir))
			must(t, m.sender.close())
			remount(t, image, filepath.Dir(a.dir))
			must(t, carry(t, b, a))
		}
	}
}
