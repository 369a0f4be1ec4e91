package files

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// A hold is a process's descriptor, mapping or working directory.
type hold struct {
	path   string // as the process's mounts show it
	status status
	writes bool
	mapped bool
}

// holdsOf lists what a process has open, given its directory in a procfs. One that ends meanwhile has nothing.
func holdsOf(process string, onlyWritten bool) (all []hold) {
	add := func(link spot) error {
		path, err := link.readlink()
		if err != nil || !filepath.IsAbs(path) {
			return nil
		}
		mode, err := link.stat()
		writes := err == nil && mode.mode&0o222 == 0o200 // the link's mode tells how it was opened
		if !writes && onlyWritten {
			return nil
		}
		if s, err := statAt(link.dir, link.name, cachedOnly); err == nil {
			all = append(all, hold{path: path, status: s, writes: writes})
		}
		return nil
	}
	_ = spot{dir: atCwd, name: process + "/task/" + filepath.Base(process) + "/fd"}.each(add) // a dump may cover the process's own list
	_ = add(spot{dir: atCwd, name: process + "/cwd"})
	maps, _ := os.ReadFile(process + "/maps")
	seen := map[[3]string]bool{}
	for line := range strings.Lines(string(maps)) {
		f := strings.SplitN(line, " ", 6) // the range, rights, offset, device, inode and path
		if len(f) < 6 || f[4] == "0" {
			continue
		}
		if key := [3]string{f[1][3:], f[3], f[4]}; !seen[key] && (key[0] == "s" || !onlyWritten) {
			start, end, _ := strings.Cut(f[0], "-")
			before := len(all)
			_ = add(spot{dir: atCwd, name: process + "/map_files/" + strings.TrimLeft(start, "0") + "-" + strings.TrimLeft(end, "0")})
			if len(all) > before { // a file may be mapped both for reading and for writing
				all[before].mapped, seen[key] = true, all[before].writes || key[0] != "s"
			}
		}
	}
	return all
}

func holdsOfAll(pids []int) (all []hold) {
	for _, pid := range pids {
		all = append(all, holdsOf(fmt.Sprint("/proc/", pid), false)...)
	}
	return all
}

// users has what the machine's other processes and containers use.
type users struct {
	holders map[inode]string
	mounts  []foreignMount
	table   mountTable
	peers   map[string]peerUse // by path
}

// A foreignMount shows part of the machine's files in another place, as a container's volume does.
type foreignMount struct {
	location
	who    string
	writes bool
}

func (t Task) findUsers(pids []int) (*users, error) {
	u, err := findUsers(t.Recorder.machineProc(), pids, true)
	if err != nil || t.Recorder == nil {
		return u, err
	}
	for _, output := range []*os.File{os.Stdout, os.Stderr} { // which `perch run` holds too
		if s, err := fstat(output); err == nil {
			delete(u.holders, s.inode)
		}
	}
	u.peers, err = t.Recorder.peers()
	return u, err
}

// findUsers looks at every process in a procfs, but this one and those that have the mounts of the task's.
func findUsers(proc string, task []int, onlyWriters bool) (*users, error) {
	table, err := readMounts()
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(proc)
	if err != nil {
		return nil, err
	}
	u := &users{holders: map[inode]string{}, table: table}
	self, _ := os.Readlink(proc + "/self")
	here, _ := os.Readlink("/proc/self/ns/mnt")
	ours, seen := map[string]bool{}, map[string]bool{here: true}
	for _, pid := range task {
		namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
		ours[namespace] = true
	}
	for _, e := range entries {
		if _, err := strconv.Atoi(e.Name()); err != nil || e.Name() == self {
			continue
		}
		process := proc + "/" + e.Name()
		namespace, err := os.Readlink(process + "/ns/mnt")
		if err != nil || ours[namespace] {
			continue
		}
		name, _ := os.ReadFile(process + "/comm")
		who := fmt.Sprintf("process %s (%s)", e.Name(), bytes.TrimSpace(name))
		for _, h := range holdsOf(process, onlyWriters) {
			u.holders[h.status.inode] = who
		}
		if !seen[namespace] {
			seen[namespace] = u.addMounts(process, who)
		}
	}
	return u, nil
}

func (u *users) addMounts(process, who string) (read bool) {
	text, err := os.ReadFile(process + "/mountinfo")
	if err != nil {
		return false
	}
	theirs, err := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
	for _, m := range theirs {
		at := locate(m, m.Mountpoint)
		// A view of the machine's files in their usual places, or of its whole root, is what any process has.
		usual := func(ours *mountinfo.Info) bool {
			return within(m.Mountpoint, ours.Mountpoint) && locate(ours, m.Mountpoint) == at || ours.Mountpoint == "/" && locate(ours, "/") == at
		}
		if !isKernels(m) && !slices.ContainsFunc(u.table, usual) {
			u.mounts = append(u.mounts, foreignMount{at, "the container of " + who, !isReadOnly(m)})
		}
	}
	return err == nil
}

// mounter returns who has mounted a path with no links, a part of it, or a directory above it.
func (u *users) mounter(path string, onlyWriters bool) string {
	s, err := lstat(path)
	if err != nil {
		return ""
	}
	at := locate(u.table.of(s), path)
	for _, m := range u.mounts {
		if (m.writes || !onlyWriters) && (m.within(at) || at.within(m.location)) {
			return m.who
		}
	}
	return ""
}

// rival returns who else writes to a regular file or, if the task changes it, a program that reads it or has it in a volume.
func (u *users) rival(path string, s status, changes bool) string {
	if !s.isRegular() {
		return ""
	}
	if peer, ok := u.peers[path]; ok && (changes || peer.use.has(changed)) {
		return "task " + peer.task
	}
	for dir := filepath.Dir(path); changes && len(u.peers) > 0 && dir != "/"; dir = filepath.Dir(dir) {
		if peer, ok := u.peers[dir+allBelow]; ok {
			return "task " + peer.task
		}
	}
	return u.holders[s.inode]
}

// UsedByOthers returns a running process or container that uses a directory, or nothing. It is for the moment before a
// volume is deleted, when the task's own processes have ended.
func UsedByOthers(path string) (who string, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return "", err
	}
	u, err := findUsers("/proc", nil, false)
	if err != nil {
		return "", err
	}
	if who := u.mounter(path, false); who != "" {
		return who, nil
	}
	entries, err := (&region{root: root{path: path}}).scan()
	for _, e := range entries {
		if who := u.holders[e.inode]; who != "" {
			return who, nil
		}
	}
	return "", err
}
