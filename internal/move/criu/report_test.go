package criu

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// surveyed is a workload that can only be looked at.
type surveyed struct {
	Workload
	root int
}

func (s surveyed) Trees(context.Context, mover.Task) ([]Tree, error) {
	return []Tree{{Root: s.root, Container: true}}, nil
}

func (surveyed) Assess(_ context.Context, _ []Tree, report *mover.Report) error {
	report.Disk += 77
	return nil
}

func TestACheckNamesEveryObstacleWithItsRemedy(t *testing.T) {
	fd := socket(unix.AF_UNIX, unix.SOCK_STREAM)
	pid, path := shared(t, fd), filepath.Join(t.TempDir(), "s")
	must(0, unix.Bind(fd, &unix.SockaddrUnix{Name: path}))
	must(0, os.Link(path, path+"2"))
	must(0, unix.Kill(pid, unix.SIGSTOP))
	must(0, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED, nil))

	report := must(NewPipeline("", surveyed{root: pid}).Check(t.Context(), mover.Task{}))
	for reason, remedy := range map[string]string{"renamed or linked": "close it", "is stopped": "send it SIGCONT"} {
		if !slices.ContainsFunc(report.Obstacles, func(o mover.Obstacle) bool { return strings.Contains(o.Reason, reason) && o.Remedy == remedy }) {
			t.Errorf("%q is not among %q", reason, report.Obstacles)
		}
	}
	s, mappings := must(readStatus(pid)), strings.Count(string(must(os.ReadFile(procPath(pid, "maps")))), "\n")
	want := s.resident + s.pageTables + processCost.kernel + uint64(s.threads)*threadCost.kernel + uint64(mappings)*mappingCost.kernel
	want += uint64(len(must(os.ReadDir(procPath(pid, "fd"))))) * descriptorCost.kernel
	if report.Memory != want || report.Disk != 77 {
		t.Errorf("the task takes %d bytes of memory and %d of disk, want %d and 77", report.Memory, report.Disk, want)
	}
}

func TestATargetNeedsEveryFeatureOfTheSourcesProcessors(t *testing.T) {
	theirs, hashes := features(), map[featureHash]string{}
	if rest := must(CheckProcessor(append(encodeFeatures(theirs), "files"...))); string(rest) != "files" {
		t.Errorf("the rest is %q", rest)
	}
	for name, has := range theirs {
		if other := hashes[hashFeature(name)]; other != "" {
			t.Errorf("%s and %s have one hash", name, other)
		}
		hashes[hashFeature(name)] = name
		_, err := CheckProcessor(encodeFeatures(map[string]bool{name: true}))
		if refused := err != nil && strings.Contains(err.Error(), "lack "+name+","); refused == has {
			t.Errorf("this machine has %s: %v, and a source with it gives: %v", name, has, err)
		}
	}
	for _, short := range [][]byte{nil, {1}, {1, 2, 3}} {
		if _, err := CheckProcessor(short); err == nil {
			t.Errorf("%v was taken", short)
		}
	}
}
