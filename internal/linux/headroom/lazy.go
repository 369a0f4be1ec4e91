package headroom

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// LazyFreeBound returns a function that quickly gives an upper bound of the bytes that a process's cgroup has freed with MADV_FREE,
// and that the kernel has yet to take. The bound is huge if the cgroup cannot be read.
func LazyFreeBound(pid int) func() uint64 {
	group, err := groupOf(procfs.NewProc(pid))
	if err != nil || len(group.dirs) == 0 {
		return func() uint64 { return unlimited }
	}
	return func() uint64 {
		for _, dir := range group.dirs { // Under version 2 a cgroup without the controller counts in its parent.
			if stat, err := os.ReadFile(filepath.Join(dir, "memory.stat")); err == nil {
				return lazyFreeIn(string(stat))
			}
		}
		return unlimited
	}
}

// lazyFreeIn takes a memory.stat. Such pages are on the lists of files' pages, though they do not count as any file's.
func lazyFreeIn(stat string) uint64 {
	bytes := map[string]uint64{}
	for line := range strings.Lines(stat) {
		key, value, _ := strings.Cut(line, " ")
		bytes[strings.TrimPrefix(key, "total_")], _ = parseBytes(value) // Version 1 gives the totals last.
	}
	// Each pair of keys has that of version 1 and that of version 2.
	ofFiles, mapped := bytes["cache"]+bytes["file"], bytes["mapped_file"]+bytes["file_mapped"]
	ofFiles -= min(ofFiles, bytes["shmem"]+min(mapped, bytes["unevictable"])) // Those two are on other lists.
	listed := bytes["active_file"] + bytes["inactive_file"]
	return listed - min(listed, ofFiles)
}
