package headroom

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FileReclaimer returns a function that has the kernel empty a cgroup's lists of files' pages, which have the lazily freed ones too.
// The cgroup is the nearest with a limit, at or above a process's. The result is nil unless that limit is the given one, which shows
// that the cgroup is the task's own. It is also nil if the kernel might swap the task's other pages out.
func FileReclaimer(pid int, limit uint64) func() {
	group, err := groupOf(procfs.NewProc(pid))
	if err != nil {
		return nil
	}
	for _, dir := range group.dirs {
		own, err := readBytes(filepath.Join(dir, group.files.limit))
		if err != nil || own >= unlimited {
			continue
		}
		if page := uint64(os.Getpagesize()); own/page != limit/page {
			return nil
		}
		var machine unix.Sysinfo_t
		return reclaimerOf(dir, limit, unix.Sysinfo(&machine) == nil && machine.Totalswap == 0)
	}
	return nil
}

// reclaimerOf's function has no error, since the kernel fails whenever it finds less than was asked for.
func reclaimerOf(dir string, bytes uint64, lacksSwap bool) func() {
	write := func(file, text string) error { return os.WriteFile(filepath.Join(dir, file), []byte(text), 0) }
	has := func(file string) bool { return unix.Access(filepath.Join(dir, file), unix.F_OK) == nil }
	if !has("memory.reclaim") { // It is of version 1, or older than Linux 5.19.
		if !has("memory.force_empty") || !lacksSwap {
			return nil
		}
		return func() { _ = write("memory.force_empty", "0") }
	}
	request := strconv.FormatUint(bytes, 10)
	if !lacksSwap {
		const onlyFiles = " swappiness=0" // Linux takes it since 6.11.
		if errors.Is(write("memory.reclaim", "0"+onlyFiles), unix.EINVAL) {
			return nil
		}
		request += onlyFiles
	}
	return func() { _ = write("memory.reclaim", request) }
}
