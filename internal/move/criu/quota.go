package criu

import (
	"bytes"
	"os"
	"path/filepath"

	"perch.example/perch/internal/linux/cgroup"
)

// unlimitedQuota has the file of each version of cgroups that limits processor time, and the value that does not.
var unlimitedQuota = map[string]string{"cpu.cfs_quota_us": "-1", "cpu.max": "max"}

// liftQuota takes that limit off the cgroups at a path, where it would throttle CRIU. The result puts it back.
func liftQuota(path string) (impose func() error, err error) {
	own, err := cgroup.Of(os.Getpid())
	for _, c := range own.At(path).Mounted() {
		for name, unlimited := range unlimitedQuota {
			file := filepath.Join(c.Dir(), name)
			if quota, err := os.ReadFile(file); path != "" && err == nil && !bytes.HasPrefix(quota, []byte(unlimited)) {
				return func() error { return os.WriteFile(file, quota, 0) }, os.WriteFile(file, []byte(unlimited), 0)
			}
		}
	}
	return func() error { return nil }, err
}
