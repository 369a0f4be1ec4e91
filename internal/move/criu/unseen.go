package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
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
	view, ports := &hiddenView{tree: tree}, steeredPorts{}
	err := eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		groups, err := view.of(d.pid).File(d.number).Groups()
		if slices.ContainsFunc(groups, func(g hidden.Group) bool { return g.Filtered }) {
			return errSourceFilter
		}
		return cmp.Or(view.err, err, ports.add(subject{d, view, nil}))
	})
	return cmp.Or(err, ports.check())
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
