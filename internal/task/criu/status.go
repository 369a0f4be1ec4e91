package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// status is what /proc says of a process.
type status struct {
	name   string
	ended  bool
	tracer int
}

func readStatus(pid int) (s status, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return status{ended: true}, nil
	} else if err != nil {
		return s, err
	}
	for line := range strings.Lines(string(text)) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), ":\t"); key {
		case "Name":
			s.name = value
		case "State":
			s.ended = strings.HasPrefix(value, "Z")
		case "TracerPid":
			s.tracer, err = strconv.Atoi(value)
			return s, err
		}
	}
	return s, fmt.Errorf("cannot read the status of process %d", pid)
}

// continueTree continues a stopped process and all below it. Children go first, so the tree holds still meanwhile.
func continueTree(pid int) error {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	if err != nil {
		return err
	}
	for _, thread := range threads {
		children, err := os.ReadFile(thread)
		if err != nil {
			return err
		}
		for field := range strings.FieldsSeq(string(children)) {
			child, err := strconv.Atoi(field)
			if err == nil {
				err = continueTree(child)
			}
			if err != nil {
				return err
			}
		}
	}
	return os.NewSyscallError("kill", unix.Kill(pid, unix.SIGCONT))
}
