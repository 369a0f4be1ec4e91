package criu

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// A tmpfs stands for NFS, and a thread without root's rights over files for a server that squashes root.
func TestAServedFileThatCRIUCannotOpenIsAnObstacle(t *testing.T) {
	for name, c := range map[string]struct {
		mode    os.FileMode
		refusal string
	}{
		"log":                          {0o666, ""},
		"private":                      {0o600, "does not let root open it"},
		".nfs00000000000a1b2c00000001": {0o666, "deleted file on NFS"},
	} {
		if os.Geteuid() != 0 {
			t.Skip("it needs root")
		}
		dir := must(os.MkdirTemp("/dev/shm", "perch-test-"))
		defer os.RemoveAll(dir) //nolint:errcheck // It is a test's cleanup.
		path := dir + "/" + name
		must(0, os.WriteFile(path, nil, 0))
		must(0, os.Chmod(dir, 0o755))
		must(0, os.Chmod(path, c.mode))
		must(0, os.Chown(path, 1000, 1000))
		tree := python(t, "f = open('"+path+"', 'a')")
		err := spare.Thread(func() error {
			header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
			must(0, unix.Capget(&header, &sets[0]))
			sets[0].Effective &^= 1 << unix.CAP_DAC_OVERRIDE
			must(0, unix.Capset(&header, &sets[0]))
			return checkServedFiles(tree, "tmpfs")
		})
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("for %s the check gives %v", name, err)
		}
	}
}
