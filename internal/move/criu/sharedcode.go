package criu

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// CRIU writes its system calls into a process's lowest executable area. If that is shared, as the code of PHP's JIT is,
// ptrace either cannot write there or changes it for everybody. So CRIU is told that such areas are not executable, and
// its image is corrected. The process itself is left as it is.

// sharedCode has the shared executable areas below a process's first private one.
type sharedCode []precopy.Span

// areaIn parses a line of maps or smaps. The rights are part of the line, and nil unless that begins an area.
func areaIn(line []byte) (at precopy.Span, rights []byte) {
	bounds, rest, _ := bytes.Cut(line, []byte(" "))
	if len(rest) < len("rwxp") || !bytes.Contains(bounds, []byte("-")) {
		return at, nil
	} else if _, err := fmt.Sscanf(string(bounds), "%x-%x", &at.Start, &at.End); err != nil {
		return at, nil
	}
	return at, rest[:len("rwxp")]
}

func findSharedCode(pid int) (all sharedCode, err error) {
	err = eachCodeArea(pid, func(at precopy.Span, shared bool) bool {
		if shared {
			all = append(all, at)
		}
		return shared
	})
	return all, err
}

// eachCodeArea visits executable areas from the lowest, until visit returns false. It reads no further than that.
// It passes over the vDSO, which is the lowest after a move to another kernel, and which a restore may put elsewhere.
func eachCodeArea(pid int, visit func(at precopy.Span, shared bool) bool) error {
	maps, err := os.Open(procPath(pid, "maps"))
	if err != nil {
		return err
	}
	defer func() { _ = maps.Close() }()
	lines := bufio.NewScanner(maps)
	for lines.Scan() {
		if bytes.HasSuffix(lines.Bytes(), []byte(" [vdso]")) {
			continue
		}
		if at, rights := areaIn(lines.Bytes()); rights != nil && rights[2] == 'x' && !visit(at, rights[3] == 's') {
			break
		}
	}
	return lines.Err()
}

// hide edits a text of smaps in place.
func (all sharedCode) hide(smaps []byte) {
	if len(all) == 0 {
		return
	}
	for line := range bytes.Lines(smaps) {
		if at, rights := areaIn(line); rights != nil && slices.ContainsFunc(all, at.Meets) {
			rights[2] = '-'
		}
	}
}

// putIn corrects the image of a process's areas.
func (all sharedCode) putIn(path string) error {
	return editEntries(path, func(image *mm.MmEntry) error {
		for _, e := range image.Vmas {
			if slices.ContainsFunc(all, spanOf(e).Meets) {
				*e.Prot |= unix.PROT_EXEC
			}
		}
		return nil
	})
}
