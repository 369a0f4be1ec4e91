package criu

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"perch.example/perch/internal/base/stamp"
)

const (
	// ghostLimit is the largest deleted file that a task may have open.
	ghostLimit = 256 << 20
	logName    = "criu.log"
)

// complaints returns the first errors in CRIU's output, which name the cause. Later ones only follow from it.
func complaints(log []byte) string {
	const most = 2
	var lines []string
	for line := range bytes.Lines(log) {
		_, text, isError := bytes.Cut(line, []byte("Error ("))
		// CRIU logs as an error that it may not raise its own limit on files, and carries on.
		if isError && len(lines) < most && !bytes.Contains(text, []byte("RLIMIT_NOFILE for self")) {
			_, text, _ = bytes.Cut(text, []byte("): "))
			lines = append(lines, string(bytes.TrimSpace(text)))
		}
	}
	return strings.Join(lines, "; ")
}

// explain adds what a log says to the failure of a dump or restore.
func explain(err error, log string) error {
	text, _ := os.ReadFile(log) // there is none if CRIU never began
	if cause := complaints(text); cause != "" {
		return errors.New("CRIU: " + cause)
	}
	return err
}

func logLevel() *int32 {
	const warnings, everything int32 = 2, 4
	if stamp.WantsLogs() {
		return new(everything)
	}
	return new(warnings)
}

// Stdio gives a workload its input and output. They are pipes, which CRIU can replace at a restore.
type Stdio interface {
	// Pipes returns the workload's ends, which the caller closes once it has passed them on.
	Pipes() ([3]*os.File, error)
}

func closeAll(files [3]*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}

// scratch is an empty directory in memory, for one dump or restore.
type scratch string

func (s scratch) path(name string) string { return filepath.Join(string(s), name) }

func (s scratch) clear() error {
	return errors.Join(os.RemoveAll(string(s)), os.Mkdir(string(s), 0o700))
}
