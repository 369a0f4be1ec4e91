package criu

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A program may keep a file of its own cgroup open, as Go does its CPU limit. At the target it has another cgroup.

func hasProcess(cgroup string, pid int) bool {
	members, _ := os.ReadFile(filepath.Join(cgroup, "cgroup.procs")) // or it is no cgroup
	return slices.Contains(strings.Fields(string(members)), strconv.Itoa(pid))
}

func readCgroupFiles(tree Tree) (all []string, err error) {
	err = eachDescriptor(tree, func(d descriptor) error {
		if !tree.Container && strings.HasPrefix(d.name, "/sys/fs/cgroup/") && hasProcess(filepath.Dir(d.name), d.pid) {
			all = append(all, d.name)
		}
		return nil
	})
	return all, err
}

// followCgroups has a restore open those files in the supervisor's cgroups, which the program will share.
func followCgroups(images Images, files []string) error {
	if len(files) == 0 {
		return nil
	}
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) (err error) {
		if slices.Contains(files, e.GetReg().GetName()) {
			*e.Reg.Name, err = inSupervisorsCgroup(e.Reg.GetName())
		}
		return err
	})
}

// inSupervisorsCgroup returns the nearest such file, since a cgroup that lacks a controller has its parent's limit. It returns path if there is none.
func inSupervisorsCgroup(path string) (string, error) {
	supervisor, err := procfs.NewProc(supervisorPID)
	cgroups, unread := supervisor.Cgroups()
	mounts, unlisted := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	for _, m := range mounts {
		for _, c := range cgroups {
			dir := filepath.Join(m.Mountpoint, strings.TrimPrefix(c.Path, m.Root))
			if !strings.HasPrefix(path, m.Mountpoint+"/") || !hasProcess(dir, supervisorPID) {
				continue
			}
			for ; strings.HasPrefix(dir, m.Mountpoint); dir = filepath.Dir(dir) {
				if file := filepath.Join(dir, filepath.Base(path)); unix.Access(file, unix.F_OK) == nil {
					return file, nil
				}
			}
		}
	}
	return path, cmp.Or(err, unread, unlisted)
}
