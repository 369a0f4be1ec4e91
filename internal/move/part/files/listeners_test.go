package files

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWatchForReadsHearsNoMove(t *testing.T) {
	for _, watched := range []string{"/..", "", "/sub", "/sub/db"} {
		a, b := pair(t, Tree{Kind: Bind})
		a.task.Processes = ownProcess
		fill(t, a.dir, "sub/db", "one")
		watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		must(t, err)
		t.Cleanup(func() { _ = unix.Close(watch) })
		_, err = unix.InotifyAddWatch(watch, t.TempDir(), unix.IN_ALL_EVENTS)
		mark, unmarked := unix.InotifyAddWatch(watch, a.dir+watched, unix.IN_ALL_EVENTS)
		must(t, err, unmarked)
		refused(t, carry(t, a, b), "for reads")
		a.task.Cold = true
		m := begin(a, b)
		must(t, m.step(false))
		if n, _ := unix.Read(watch, make([]byte, 4096)); n > 0 {
			t.Errorf("a watch on %q heard the move", watched)
		}
		_, err = unix.InotifyRmWatch(watch, uint32(mark))
		must(t, err, m.step(true))
		m.commit(t)
		alike(t, picture(t, a.dir), picture(t, b.dir))
	}
}
