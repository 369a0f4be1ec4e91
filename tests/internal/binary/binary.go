// Package binary builds perch for the tests that run it.
package binary

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	// Imported so that a change to the product invalidates cached test results.
	_ "perch.example/perch/internal/cli"
)

// Path is the perch binary, once Main has built it.
var Path string

// Release returns the binary of another release, such as "0.4" or "next", or skips the test.
func Release(t *testing.T, name string) string {
	dir := os.Getenv("PERCH_RELEASES")
	if dir == "" {
		t.Skip("PERCH_RELEASES names no directory of other releases; tests/upgrade builds them")
	}
	return filepath.Join(dir, "perch-"+name)
}

// Main builds the binary, runs the tests, and returns their exit code. CI builds it once for all tests, and names it in
// PERCH_TEST_BINARY.
func Main(m *testing.M) int {
	dir, err := os.MkdirTemp("", "perch-binary")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer func() { _ = os.RemoveAll(dir) }()
	Path = filepath.Join(dir, "perch")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", Path, "perch.example/perch/cmd/perch")
	if built := os.Getenv("PERCH_TEST_BINARY"); built != "" {
		command = exec.Command("cp", built, Path)
	}
	if out, err := command.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n%s", command, err, out)
		return 1
	}
	_ = os.Setenv("PERCH_RUN_USER", "root") // the tests' programs share directories that only root may use
	return m.Run()
}

// With returns a copy of a command line in which each of some flags has the value that follows it.
func With(command []string, flags ...string) []string {
	command = slices.Clone(command)
	for flag := range slices.Chunk(flags, 2) {
		if i := slices.Index(command, flag[0]); i >= 0 {
			command[i+1] = flag[1]
		} else {
			command = append(command, flag...)
		}
	}
	return command
}
