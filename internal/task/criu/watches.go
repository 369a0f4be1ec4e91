package criu

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// CRIU drops the unread events of a watch on files, so those abort a move. But the dump opens the task's files, and events
// cannot be peeked at. So a watch that sees the dump is checked before it, and any other after it.

// dumpEvents have the same values for fanotify.
const dumpEvents = unix.IN_OPEN | unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE

const inotifyName = "anon_inode:inotify"

// isWatch takes the target of a descriptor's link under /proc.
func isWatch(name string) bool {
	return name == inotifyName || name == "anon_inode:[fanotify]"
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
			if mask, err := strconv.ParseUint(text, 16, 64); err != nil || mask&dumpEvents != 0 {
				return err == nil, err
			}
		}
	}
	return false, err
}
