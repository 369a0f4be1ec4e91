package criu

import (
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

func TestWhatTarWouldLoseIsCarriedOrRefused(t *testing.T) {
	dir := t.TempDir()
	var s unix.Stat_t
	expect := func(sockets int, fit bool, steps ...error) []droppedSocket {
		t.Helper()
		all, err := findDropped(&mountinfo.Info{Mountpoint: dir, Major: int(unix.Major(s.Dev)), Minor: int(unix.Minor(s.Dev))})
		if failed := errors.Join(steps...); failed != nil || (err == nil) != fit || len(all) != sockets {
			t.Fatalf("got %d sockets and %v, after %v", len(all), err, failed)
		}
		return all
	}
	expect(0, true, unix.Stat(dir, &s), unix.Mkfifo(dir+"/one", 0o600), os.WriteFile(dir+"/file", nil, 0o600), os.Link(dir+"/file", dir+"/twin"))
	expect(0, false, os.Link(dir+"/one", dir+"/two"))
	dropped := expect(1, true, os.Remove(dir+"/two"), unix.Mknod(dir+"/socket", unix.S_IFSOCK|0o600, 0))
	events := must(unix.InotifyInit1(unix.IN_CLOEXEC))
	for _, watched := range []string{dir, dir + "/.."} {
		must(unix.InotifyAddWatch(events, watched, unix.IN_CREATE|unix.IN_ATTRIB))
	}
	pid := shared(t, events)
	watches := func() (map[inodeKey][]inotifyWatch, error) { return inotifyWatches(Tree{Root: pid}) }
	if again := expect(1, true, os.Remove(dir+"/socket"), dropped[0].restore(pid, watches)); !reflect.DeepEqual(again, dropped) {
		t.Errorf("%+v came back as %+v", dropped, again)
	}
	if must(poll(events, unix.POLLIN)) != 0 {
		t.Error("a watch heard of the socket")
	}
	if must(0, os.Mkdir(dir+"/new", 0o700)); must(poll(events, unix.POLLIN)) == 0 {
		t.Error("the watch stayed muted")
	}
}
