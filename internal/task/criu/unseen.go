package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/criu/hidden"
)

// This file finds what CRIU would lose or damage of a tree's files and areas without a word.

// confirmed is for a check that reads the kernel's structures. A running task may free one meanwhile, so a failure must repeat.
func confirmed(check func(Tree) error) func(Tree) error {
	return func(tree Tree) error {
		if check(tree) == nil {
			return nil
		}
		tree.still = nil // so that it is listed afresh
		return check(tree)
	}
}

// checkNoHiddenFilter fails for a socket's filter that no call shows.
func checkNoHiddenFilter(tree Tree) error {
	view := &hiddenView{tree: tree}
	return eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		socket := view.of(d.pid).File(d.number)
		steered, err := socket.IsSteered()
		groups, unread := socket.Groups()
		if steered {
			return errors.New("a BPF program chooses among the sockets of its port, which cannot be carried")
		} else if slices.ContainsFunc(groups, func(g hidden.Group) bool { return g.Filtered }) {
			return errSourceFilter
		}
		return cmp.Or(view.err, err, unread)
	})
}

// checkCodeReadable fails if anonymous code begins with a guard page. CRIU has the process read there, in its search for a vDSO.
func checkCodeReadable(tree Tree) error {
	return tree.eachProcess(func(pid int, s status) error {
		maps, err := readProc(procPath(pid, "maps"))
		for line := range bytes.Lines(maps) {
			_, rest, _ := bytes.Cut(line, []byte(" "))
			if len(rest) < 3 || rest[0] != 'r' || rest[2] != 'x' || bytes.Contains(rest, []byte(" [v")) || bytes.Contains(rest, []byte(" /")) {
				continue
			}
			var start int64
			if _, err := fmt.Sscanf(string(line), "%x-", &start); err != nil {
				return err
			} else if errors.Is(accessMemory(pid, (*os.File).ReadAt, make([]byte, 1), start), unix.EIO) {
				return fmt.Errorf("process %q has executable memory that begins with a guard page, at which its dump would fault", s.name)
			}
		}
		if gone(err) {
			return nil
		}
		return err
	})
}

// checkNoNotify fails for a directory that has an owner, which only F_NOTIFY has a use for.
func checkNoNotify(fd int) error {
	if owner, err := unix.FcntlInt(uintptr(fd), unix.F_GETOWN, 0); err == nil && owner != 0 { // which fails with O_PATH
		return errors.New("a directory is watched with F_NOTIFY, which cannot be carried")
	}
	return nil
}

// checkPeerUser fails if a Unix server has accepted another user's connection. CRIU connects it anew as root, and SO_PEERCRED would say so.
func checkPeerUser(fd int) error {
	if _, err := unix.Getpeername(fd); err != nil || unixName(unix.Getsockname(fd)) == "" {
		return nil
	}
	var own unix.Stat_t
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err := cmp.Or(err, unix.Fstat(fd, &own)); err != nil || peer.Uid == 0 || peer.Uid == own.Uid || int32(peer.Uid) == -1 { // a datagram socket has none
		return err
	}
	return fmt.Errorf("a Unix socket has a connection from user %d, which after a move would seem to be root's", peer.Uid)
}
