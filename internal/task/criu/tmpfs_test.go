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
	if again := expect(1, true, os.Remove(dir+"/socket"), dropped[0].restore(os.Getpid())); !reflect.DeepEqual(again, dropped) {
		t.Errorf("%+v came back as %+v", dropped, again)
	}
}
