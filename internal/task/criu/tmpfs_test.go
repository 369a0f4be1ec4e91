package criu

import (
	"errors"
	"os"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

func TestTarIsGivenNoSocketAndNoLinkedPipe(t *testing.T) {
	dir := t.TempDir()
	var s unix.Stat_t
	expect := func(fit bool, steps ...error) {
		t.Helper()
		err := checkPackable(&mountinfo.Info{Mountpoint: dir, Major: int(unix.Major(s.Dev)), Minor: int(unix.Minor(s.Dev))})
		if failed := errors.Join(steps...); failed != nil || (err == nil) != fit {
			t.Fatalf("got %v, after %v", err, failed)
		}
	}
	expect(true, unix.Stat(dir, &s), unix.Mkfifo(dir+"/one", 0o600), os.WriteFile(dir+"/file", nil, 0o600), os.Link(dir+"/file", dir+"/twin"))
	expect(false, os.Link(dir+"/one", dir+"/two"))
	expect(false, os.Remove(dir+"/two"), unix.Mknod(dir+"/socket", unix.S_IFSOCK|0o600, 0))
}
