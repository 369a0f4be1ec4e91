package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// No event shows a sync, but nothing else opens a parent.
func TestANewDirectoryIsSyncedIntoItsParent(t *testing.T) {
	parent := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(events) }()
	if _, err := unix.InotifyAddWatch(events, parent, unix.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	if err := Dir(filepath.Join(parent, "new")).make(); err != nil {
		t.Fatal(err)
	}
	if n, err := unix.Read(events, make([]byte, os.Getpagesize())); n != unix.SizeofInotifyEvent { // with no name, so of the parent itself
		t.Errorf("the parent was not opened: %d bytes of events, %v", n, err)
	}
}
