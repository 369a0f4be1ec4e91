package criu

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/watches"
)

// CRIU drops the unread events of a watch on files, so those abort a move. But the dump opens the task's files, and events
// cannot be peeked at. So a watch that sees the dump is checked before it, and any other after it.

const inotifyName = "anon_inode:inotify"

// isWatch takes the target of a descriptor's link under /proc.
func isWatch(name string) bool {
	return name == inotifyName || name == "anon_inode:[fanotify]"
}

// findWatches notes those of a running tree, and whether it has an io_uring, so that the brake need not search in the freeze.
// Its first few Unix sockets count as watches, since a message with a descriptor or credentials aborts a move as an event does.
func (t *Tree) findWatches() error {
	socketsLeft := 128 // since each adds to the freeze
	return eachDescriptor(*t, func(d descriptor) error {
		if isWatch(d.name) {
			t.watches = append(t.watches, d)
		}
		if socketsLeft > 0 && d.isUnixSocket() {
			t.watches = append(t.watches, d)
			socketsLeft--
		}
		t.hasRings = t.hasRings || d.name == ringName
		return nil
	})
}

func (d descriptor) isUnixSocket() bool {
	if !strings.HasPrefix(d.name, "socket:") {
		return false
	}
	var protocol [32]byte
	_, err := unix.Getxattr(d.link(), "system.sockprotoname", protocol[:])
	return err == nil && bytes.HasPrefix(protocol[:], []byte("UNIX"))
}

// haveEvents passes over those that have been closed. It is only a hint, and the checks meet any failure.
func haveEvents(watches []descriptor) bool {
	return slices.ContainsFunc(watches, func(d descriptor) (unread bool) {
		d.name, _ = nameOf(d.link())
		if !isWatch(d.name) && !d.isUnixSocket() {
			return false
		}
		_ = d.borrow(func(fd int) error {
			events, err := poll(fd, unix.POLLIN)
			unread = events != 0 && (isWatch(d.name) || checkNonePassed(fd) != nil || checkNoCredentials(fd) != nil)
			return err
		})
		return unread
	})
}

// awaitRead reports whether a running tree soon reads its events.
func awaitRead(watches []descriptor) bool {
	const patience = 50 * time.Millisecond
	for began := time.Now(); haveEvents(watches); doze(100 * time.Microsecond) {
		if time.Since(began) > patience {
			return false
		}
	}
	return true
}

// checkWatchesBeforeDump looks at a tree that may be running, so any process or descriptor may go meanwhile.
func checkWatchesBeforeDump(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !isWatch(d.name) {
			return nil
		}
		return d.borrow(func(fd int) error { return checkNoEvents(fd, true) })
	})
}

// checkNoEvents fails if a watch has unread ones, and this is its side of the dump.
func checkNoEvents(watch int, beforeDump bool) error {
	if events, err := poll(watch, unix.POLLIN); err != nil || events == 0 {
		return err
	}
	if sees, err := seesDump(watch); err != nil || sees != beforeDump {
		return err
	}
	return errors.New("the program has yet to read of changes to files that it watches")
}

func seesDump(watch int) (bool, error) {
	info, err := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(watch))
	for field := range strings.FieldsSeq(string(info)) {
		if text, ok := strings.CutPrefix(field, "mask:"); ok {
			if mask, err := strconv.ParseUint(text, 16, 64); err != nil || mask&watches.LookingEvents != 0 {
				return err == nil, err
			}
		}
	}
	return false, err
}
