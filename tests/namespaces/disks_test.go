package namespaces

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"perch.example/perch/tests/internal/binary"
)

// ownDirs are those of which each machine of a criuSite has its own. The test's temporary directories stay shared, as
// network storage would be.
var ownDirs = []string{"/dev/shm", "/srv", "/tmp"}

// giveDisks is for before the agents start.
func (s *site) giveDisks() {
	s.disks = must(os.MkdirTemp("", "perch-disks"))
	s.Cleanup(func() { _ = os.RemoveAll(s.disks) }) // a program may still be ending
	s.shared = append(filepath.SplitList(os.Getenv("PATH")), filepath.Dir(s.TempDir()), filepath.Dir(binary.Path), must(os.Getwd()))
	if criu, err := exec.LookPath("criu"); err == nil { // whose libraries may lie beside its directory
		s.shared = append(s.shared, filepath.Dir(filepath.Dir(criu)))
	}
	slices.Sort(s.shared)
	for i := range s.Hosts {
		for _, dir := range ownDirs {
			s.check(os.MkdirAll(s.onDisk(i, dir), 0o755))
			s.check(os.Chmod(s.onDisk(i, dir), must(os.Stat(dir)).Mode()))
		}
	}
}

// onDisk returns where the test finds a path of a host's own.
func (s *site) onDisk(host int, path string) string {
	return filepath.Join(s.disks, filepath.Base(s.machines[host].Dir()), path)
}

// withDisks returns a command that runs another, as the same process, among a host's files.
func (s *site) withDisks(host int, command ...string) []string {
	if s.disks == "" {
		return command
	}
	var script strings.Builder
	for _, dir := range ownDirs {
		for _, path := range s.shared {
			if _, err := os.Stat(path); err == nil && strings.HasPrefix(path, dir+"/") {
				s.check(os.MkdirAll(s.onDisk(host, path), 0o755))
				fmt.Fprintf(&script, "mount -n --bind '%s' '%s'\n", path, s.onDisk(host, path))
			}
		}
		fmt.Fprintf(&script, "mount -n --rbind '%s' %s\n", s.onDisk(host, dir), dir)
	}
	return append([]string{"unshare", "--mount", "sh", "-ec", script.String() + `cd "$PWD"; exec "$@"`, "sh"}, command...)
}
