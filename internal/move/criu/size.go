package criu

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/mover"
)

// This file measures the room that a task takes, but for the files that a carrier copies.

const (
	// workingMemory is what a supervisor, CRIU and the agent's buffers take for one tree, at either end.
	workingMemory = 64 << 20
	// restoreBatch is how much CRIU reads into a process before it frees that part of the images.
	restoreBatch = 128 << 20
)

// A cost is the bytes of memory that each of some things takes. journal/room.md has the measurements.
type cost struct {
	// kernel is what the kernel keeps for it, which is part of the task's size.
	kernel uint64
	// source and target are what the mover takes for it at each end, with the garbage that its heap may hold.
	source, target uint64
}

var (
	threadCost     = cost{kernel: 28 << 10, source: 64 << 10, target: 16 << 10}
	processCost    = cost{kernel: 16 << 10, source: 1 << 20, target: 768 << 10}
	mappingCost    = cost{kernel: 256, source: 3 << 10, target: 1536}
	descriptorCost = cost{kernel: 3 << 10, source: 12 << 10, target: 6 << 10}
	inheritedCost  = cost{kernel: 16, source: 4 << 10, target: 2 << 10} // a descriptor whose open file another process has too
	fileCost       = cost{source: 8 << 10, target: 4 << 10}
)

func (c cost) addTo(report *mover.Report, count int) {
	report.Memory += c.kernel * uint64(count)
	report.SourceExtra.Memory += c.source * uint64(count)
	report.TargetExtra.Memory += c.target * uint64(count)
}

// A measure adds to a report, and counts once what several processes have.
type measure struct {
	*mover.Report
	counted map[[2]uint64]bool // by device and inode
	unnamed *uint64            // the bytes of shared memory and deleted files
}

// addSize takes listed trees. It returns the bytes of their shared memory and deleted files.
func (p *Pipeline) addSize(report *mover.Report, trees []Tree) (unnamed uint64, err error) {
	m := measure{report, map[[2]uint64]bool{}, &unnamed}
	for _, tree := range trees {
		for _, add := range []func(Tree) error{m.addPrivate, m.addUnnamed, m.addSystemV} {
			if err := add(tree); err != nil {
				return 0, err
			}
		}
	}
	if c, is := p.workload.(*Container); is {
		return unnamed, m.addTmpfs(c)
	}
	return unnamed, nil
}

// isNew reports whether the file that a path leads to has yet to be counted.
func (m measure) isNew(path string) (file unix.Stat_t, is bool, err error) {
	if err := unix.Stat(path, &file); gone(err) {
		return file, false, nil
	} else if err != nil {
		return file, false, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	id := [2]uint64{file.Dev, file.Ino}
	is, m.counted[id] = !m.counted[id], true
	return file, is, nil
}

// addPrivate counts a page that several processes have once for each, as the images may. It also adds the costs of the
// processes and their threads.
func (m measure) addPrivate(tree Tree) error {
	m.SourceExtra.Memory += workingMemory
	m.TargetExtra.Memory += workingMemory
	sizes := map[string][]uint64{} // by program
	err := tree.eachProcess(func(pid int, s status) error {
		program, _ := os.Readlink(procPath(pid, "exe")) // it may have ended
		sizes[program] = append(sizes[program], s.resident)
		m.Memory += s.pageTables
		processCost.addTo(m.Report, 1)
		threadCost.addTo(m.Report, s.threads)
		return nil
	})
	for _, family := range sizes {
		for _, size := range family {
			m.Memory += size
			if len(family) == 1 { // memory that a fork may inherit is read in one go
				size = min(size, restoreBatch)
			}
			m.TargetExtra.Memory += size
		}
	}
	return err
}

// addUnnamed counts deleted files, memfds and anonymous shared memory, whether or not any process has touched them. It also adds the
// costs of all descriptors and mappings.
func (m measure) addUnnamed(tree Tree) error {
	const mark = " (deleted)"
	type place struct {
		name   string
		number int
	}
	last := map[place]descriptor{} // A fork keeps the number.
	if err := eachDescriptor(tree, func(d descriptor) error {
		at := place{d.name, d.number}
		if other, has := last[at]; has && d.isTwin(other) {
			inheritedCost.addTo(m.Report, 1)
			return nil
		}
		last[at] = d
		descriptorCost.addTo(m.Report, 1)
		if !strings.HasSuffix(d.name, mark) {
			return nil
		}
		return m.addUnnamedFile(d.link(), d.name)
	}); err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, _ status) error {
		maps, err := readProc(procPath(pid, "maps"))
		if gone(err) {
			return nil
		}
		for line := range strings.Lines(string(maps)) {
			mappingCost.addTo(m.Report, 1)
			if !strings.HasSuffix(line, mark+"\n") && !strings.Contains(line, " [anon_shmem:") {
				continue
			}
			var start, end uint64
			if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err != nil {
				return err
			}
			name := line[strings.IndexAny(line, "/[")+1:]
			if strings.HasPrefix(name, "SYSV") {
				continue
			}
			if err := m.addUnnamedFile(procPath(pid, fmt.Sprintf("map_files/%x-%x", start, end)), "/"+name); err != nil {
				return err
			}
		}
		return err
	})
}

// addUnnamedFile counts its image too, which is in memory. Only that of anonymous memory is sent as it is dumped.
func (m measure) addUnnamedFile(link, name string) error {
	file, isNew, err := m.isNew(link)
	if !isNew || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return err
	}
	var system unix.Statfs_t
	if err := unix.Statfs(link, &system); gone(err) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("statfs", err)
	}
	size := uint64(file.Blocks) * 512
	*m.unnamed += size
	if m.TargetExtra.Memory += size; system.Type == unix.TMPFS_MAGIC || system.Type == unix.HUGETLBFS_MAGIC {
		m.Memory += size
	} else {
		m.Disk += size
	}
	if !strings.HasPrefix(name, "/dev/zero ") && !strings.HasPrefix(name, "/anon_shmem:") && !strings.HasPrefix(name, "/memfd:") {
		m.SourceExtra.Memory += size
	}
	return nil
}

// addSystemV counts the segments of a container's own IPC namespace, attached or not.
func (m measure) addSystemV(tree Tree) error {
	path := procPath(tree.Root, "ns/ipc")
	if _, isNew, err := m.isNew(path); !isNew || sameFile(path, "/proc/self/ns/ipc") {
		return err
	}
	return spare.InNamespace(path, unix.CLONE_NEWIPC, func() error {
		table, err := os.ReadFile("/proc/sysvipc/shm")
		if errors.Is(err, os.ErrNotExist) { // which a kernel without them gives
			return nil
		}
		_, rows, _ := strings.Cut(string(table), "\n")
		for row := range strings.Lines(rows) {
			fields := strings.Fields(row)
			for _, residentOrSwapped := range fields[len(fields)-2:] {
				size, err := strconv.ParseUint(residentOrSwapped, 10, 64)
				if err != nil {
					return err
				}
				m.Memory += size
				m.TargetExtra.Memory += size
				*m.unnamed += size
			}
		}
		return err
	})
}

// addTmpfs counts the containers' own.
func (m measure) addTmpfs(c *Container) error {
	for _, member := range c.members {
		if err := inMounts(member.root, func() error {
			for _, mount := range member.Config.Mounts {
				var s unix.Statfs_t
				if mount.Type != "tmpfs" {
					continue
				} else if err := unix.Statfs(mount.Destination, &s); err != nil && !gone(err) {
					return os.NewSyscallError("statfs", err)
				} else if s.Type == unix.TMPFS_MAGIC {
					m.Memory += (s.Blocks - s.Bfree) * uint64(s.Bsize)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
