package criu

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"perch.example/perch/internal/linux/cgroup"
)

// These have the files of each version of cgroups that set a limit, and the value that sets none.
var (
	unlimitedQuota   = map[string]string{"cpu.cfs_quota_us": "-1", "cpu.max": "max"}
	unlimitedThreads = map[string]string{"pids.max": "max"}
)

// liftQuota takes the limit on processor time off the cgroups at a path, where it would throttle CRIU. The result puts it back.
func liftQuota(path string) (impose func() error, _ error) { return liftLimit(path, unlimitedQuota) }

// liftStandbysLimits takes the limit on threads off too. Until it is finished, a standby has one more for each process that has
// changed its credentials.
func liftStandbysLimits(path string) (impose func() error, _ error) {
	imposeQuota, err := liftQuota(path)
	if err != nil {
		return nil, err
	}
	imposeThreads, err := liftLimit(path, unlimitedThreads)
	return func() error { return errors.Join(imposeQuota(), imposeThreads()) }, err
}

func liftLimit(path string, files map[string]string) (impose func() error, err error) {
	own, err := cgroup.Of(os.Getpid())
	for _, c := range own.At(path).Mounted() {
		for name, unlimited := range files {
			file := filepath.Join(c.Dir(), name)
			if limit, err := os.ReadFile(file); path != "" && err == nil && !bytes.HasPrefix(limit, []byte(unlimited)) {
				return func() error { return os.WriteFile(file, limit, 0) }, os.WriteFile(file, []byte(unlimited), 0)
			}
		}
	}
	return func() error { return nil }, err
}
