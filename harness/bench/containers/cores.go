package containers

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
)

// A division says which cores each source has, and which are left for all else. The zero value divides nothing.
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

// reserveCores divides this process's cores, and keeps it off the sources' until release, since it makes the load.
func reserveCores(s *scenario.Scenario, each int) (_ division, release func() error, _ error) {
	if each == 0 {
		return division{}, func() error { return nil }, nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return division{}, nil, err
	}
	var all sandbox.Cores
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	first, end := s.Fleet.RackHosts(s.Containers.Rack)
	d, err := divide(all, end-first, each)
	if err != nil {
		return division{}, nil, err
	}
	return d, func() error { return pinThreads(all) }, pinThreads(d.others)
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

func (s *site) assignCores() {
	for _, m := range s.all {
		m.Cores = s.cores.others
	}
	first, _ := s.plan.Fleet.RackHosts(s.plan.Containers.Rack)
	for i, cores := range s.cores.sources {
		s.hosts[first+i].Cores = cores
	}
}
