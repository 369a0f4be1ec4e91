package containers

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/sandbox"
)

// A division says which cores each source has, and which are left for all else.
type division struct {
	sources []sandbox.Cores
	others  sandbox.Cores
}

func divide(all sandbox.Cores, sources, each int) (division, error) {
	if each < 1 || each > (len(all)-1)/sources {
		return division{}, fmt.Errorf("%d cores cannot give %d to each of %d sources, and one to all else; want at most %d each",
			len(all), each, sources, (len(all)-1)/sources)
	}
	left := len(all) - sources*each
	return division{others: all[:left], sources: slices.Collect(slices.Chunk(all[left:], each))}, nil
}

// reserveCores divides this process's cores among the site's machines. It keeps itself off the sources' until the site
// is closed, since it may make the load.
func (s *site) reserveCores() error {
	sources := slices.DeleteFunc(s.own(hostRole), func(m *machine) bool { return !slices.Contains(s.layout.sources, m.node) })
	if s.SourceCores == 0 || len(sources) == 0 {
		return nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var all sandbox.Cores
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	d, err := divide(all, len(sources), s.SourceCores)
	if err != nil {
		return err
	}
	for _, m := range s.machines {
		m.Cores = d.others
	}
	for i, m := range sources {
		m.Cores = d.sources[i]
	}
	s.releaseCores = func() error { return pinThreads(all) }
	return pinThreads(d.others)
}

// pinThreads repeats until it finds no new thread, since one that starts meanwhile may inherit the old cores.
func pinThreads(cores sandbox.Cores) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	pinned := map[int]bool{}
	for {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		threads = slices.DeleteFunc(threads, func(t procfs.Proc) bool { return pinned[t.PID] })
		if len(threads) == 0 {
			return nil
		}
		for _, t := range threads {
			if err := unix.SchedSetaffinity(t.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			pinned[t.PID] = true
		}
	}
}
