package files

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheFlagsForBackupsAndAccessTimesAreKept(t *testing.T) {
	const noDump, noAtime = 0x40, 0x80
	watchSyncs(t)
	chattr := func(path string, flip uint32) uint32 {
		f, err := os.Open(path)
		must(t, err)
		defer f.Close()
		has, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
		if err != nil {
			t.Skip("this file system has no such flags:", err)
		} else if flip != 0 {
			must(t, unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(has^flip)))
		}
		return has & (noDump | noAtime)
	}
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "cache/old", "x", "db", "x", "cleared", "x")
	chattr(fill(t, b.dir), noAtime)
	chattr(a.dir+"/cache", noDump)
	chattr(a.dir+"/cleared", noDump|noAtime)
	m := begin(a, b)
	must(t, m.step(false))
	if m.abort(t); chattr(b.dir, 0) != noAtime {
		t.Error("an abort changed the flags of the target's directory")
	}
	m = begin(a, b)
	must(t, m.step(false))
	chattr(a.dir+"/db", noAtime)
	chattr(a.dir+"/cleared", noDump)
	chattr(fill(t, a.dir, "cache/new", "x", "cache/precious", "x")+"/cache/precious", noDump)
	must(t, m.step(true))
	m.commit(t)
	for rel := range picture(t, a.dir) {
		if want, got := chattr(a.dir+rel, 0), chattr(b.dir+rel, 0); got != want {
			t.Errorf("%q has the flags %#x, want %#x", rel, got, want)
		}
	}
}
