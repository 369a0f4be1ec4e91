package files

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A hold is a process's descriptor, mapping or working directory.
type hold struct {
	path   string // as the process's mounts show it
	status status
	writes bool
	mapped bool
	pid    int // if it is the task's
	// watches is set instead for a descriptor of inotify or fanotify. It is the file that lists them.
	watches string
}

// holdsOf lists what a process has open, given its directory in a procfs. One that ends meanwhile has nothing.
// skipPrivate leaves out private mappings, which are many.
func holdsOf(process string, skipPrivate bool) (all []hold) {
	add := func(link spot) error {
		path, err := link.readlink()
		if path == "anon_inode:inotify" || path == "anon_inode:[fanotify]" {
			all = append(all, hold{watches: process + "/task/" + filepath.Base(process) + "/fdinfo/" + link.name})
		}
		if err != nil || !filepath.IsAbs(path) {
			return nil
		}
		mode, err := link.stat()
		writes := err == nil && mode.mode&0o222 == 0o200 // the link's mode tells how it was opened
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
		if key := [3]string{f[1][3:], f[3], f[4]}; !seen[key] && (key[0] == "s" || !skipPrivate) {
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
		for _, h := range holdsOf(fmt.Sprint("/proc/", pid), false) {
			h.pid = pid
			all = append(all, h)
		}
	}
	return all
}

const (
	// youth is how long a new process or program is looked at in every round, since it is still taking up its files.
	youth = 2 * time.Second
	// All are looked at again after lookEvery, or later if that would take more than one part in lookShare of the time.
	lookEvery, lookShare = 5 * time.Second, 20
)

// users has what the machine's other processes and containers use.
type users struct {
	task    Task
	private bool // private mappings count

	holders, writers map[fileID]string
	mounts           map[foreignMount]string
	table            mountTable
	peers            map[string]peerUse // by path

	// mature has the time after which each process and peer has had its last look, or zero if that is past.
	mature  map[string]time.Time
	expires time.Time
	took    time.Duration // by the last look at all
	// later says that the move's own helpers may have mounted the task's files by now.
	later bool
	// arrival says that the task is coming, so nobody here depends on its files yet.
	arrival bool
}

// A fileID tells a file from an earlier one with its inode.
type fileID struct {
	inode
	born unix.Timespec
}

func (s status) id() fileID { return fileID{s.inode, s.born} }

// A foreignMount shows part of the machine's files to another, as a container's volume does.
type foreignMount struct {
	location
	writes bool
	// point is set if that is the machine's own path to them.
	point string
	// watches is as in [Mount.watches], and common says that it is of a directory which is nobody's own.
	watches, common bool
}

var (
	// installedPaths are mounted in their usual places by containers that want the machine's own, and write nothing there.
	installedPaths = []string{
		"/bin", "/boot", "/etc/hosts", "/etc/localtime", "/etc/machine-id", "/etc/pki", "/etc/ssl", "/etc/ssl/certs", "/etc/timezone",
		"/lib", "/lib64", "/lib/modules", "/sbin", "/usr", "/usr/lib", "/usr/lib64", "/usr/lib/modules", "/usr/share/zoneinfo", "/usr/share/zoneinfo/*", "/usr/share/zoneinfo/*/*",
	}
	// watchedPaths are mounted so by those that look after the whole machine, and own none of the directories in them.
	watchedPaths = []string{"/dev/shm", "/etc", "/run", "/tmp", "/var", "/var/lib", "/var/log", "/var/run"}
)

// lookAtAll looks at every process but this one and those that have the mounts of the task's, and asks every other program.
func (u *users) lookAtAll(pids []int) error {
	began := time.Now()
	u.holders, u.writers, u.mounts = map[fileID]string{}, map[fileID]string{}, map[foreignMount]string{}
	u.peers, u.mature = map[string]peerUse{}, map[string]time.Time{}
	proc, err := procfs.NewFS(u.task.Recorder.machineProc())
	if err != nil {
		return err
	}
	err = u.look(pids, false, func(key string) bool {
		if u.mature[key] = (time.Time{}); isYoung(proc, key) {
			u.mature[key] = began.Add(youth)
		}
		return true
	})
	u.took = time.Since(began)
	u.expires, u.later = time.Now().Add(max(lookEvery, lookShare*u.took)), true
	return err
}

// isYoung reports whether a key is that of a process which has just started.
func isYoung(proc procfs.FS, key string) bool {
	pid, _ := strconv.Atoi(key)
	process, err := proc.Proc(pid)
	if err != nil { // it is a peer, or has ended
		return false
	}
	var now unix.Timespec
	s, err := process.Stat()
	const tick = 10 * time.Millisecond
	return cmp.Or(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)) != nil || time.Duration(now.Nano())-time.Duration(s.Starttime)*tick < youth
}

// update looks at those that are new, and now and then at all. While the task is frozen, it looks only for new containers
// and programs.
func (u *users) update(pids []int, frozen bool) error {
	now := time.Now()
	if u.expires.IsZero() { // it was told to look at none
		return nil
	} else if now.After(u.expires) && !frozen {
		return u.lookAtAll(pids)
	}
	return u.look(pids, frozen, func(key string) bool {
		mature, known := u.mature[key]
		if !known {
			u.mature[key] = now.Add(youth)
		} else if now.After(mature) {
			u.mature[key] = time.Time{}
		}
		return !known || !mature.IsZero()
	})
}

func (u *users) look(task []int, frozen bool, due func(key string) bool) (err error) {
	if u.table, err = readMounts(); err != nil {
		return err
	}
	proc := u.task.Recorder.machineProc()
	entries, err := os.ReadDir(proc)
	if err != nil {
		return err
	}
	self, _ := os.Readlink(proc + "/self")
	here, _ := os.Readlink("/proc/self/ns/mnt")
	first, _ := os.Readlink(proc + "/1/ns/mnt")
	ours, seen := map[string]bool{}, map[string]bool{here: true}
	if u.task.Pause != nil {
		task = append(u.task.Pause(), task...)
	}
	for _, pid := range task {
		for _, kind := range []string{"mnt", "net"} {
			if namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", pid, kind)); err == nil {
				ours[namespace] = true
			}
		}
	}
	for _, e := range entries {
		if _, err := strconv.Atoi(e.Name()); err != nil || e.Name() == self || !due(e.Name()) {
			continue
		}
		process := proc + "/" + e.Name()
		namespace, err := os.Readlink(process + "/ns/mnt")
		if err != nil || ours[namespace] || frozen && seen[namespace] {
			continue
		}
		name, _ := os.ReadFile(process + "/comm")
		who := fmt.Sprintf("process %s (%s)", e.Name(), bytes.TrimSpace(name))
		if !frozen {
			u.addHolds(process, who)
		} else if network, _ := os.Readlink(process + "/ns/net"); ours[network] { // as a dump is, which copies the task's mounts
			continue
		}
		if !seen[namespace] {
			seen[namespace] = u.addMounts(process, who, namespace == first)
		}
	}
	if r := u.task.Recorder; r != nil {
		for _, given := range []int{unix.Stdin, unix.Stdout, unix.Stderr} { // which `perch run` holds too
			if s := r.stdio(given); s.isPipe() {
				delete(u.holders, s.id())
			} else if given != unix.Stdin {
				delete(u.writers, s.id())
			}
		}
		return u.askPeers(r.dir, r.task, func(socket string) bool { return socket != r.socket && due(socket) })
	}
	return u.askPeers(u.task.Machine, u.task.Name, due)
}

func (u *users) addHolds(process, who string) {
	for _, h := range holdsOf(process, !u.private) {
		if u.holders[h.status.id()] = who; h.writes {
			u.writers[h.status.id()] = who
		}
	}
}

// addMounts leaves out the machine's files in their usual places, if the process sees the machine's whole root.
func (u *users) addMounts(process, who string, isMachines bool) (read bool) {
	text, err := os.ReadFile(process + "/mountinfo")
	if err != nil {
		return false
	}
	theirs, err := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
	shows := func(path string, at location) bool {
		return slices.ContainsFunc(u.table, func(ours *mountinfo.Info) bool { return within(path, ours.Mountpoint) && locate(ours, path) == at })
	}
	var roots []string // where it has the machine's
	if isMachines {
		roots = append(roots, "/")
	}
	for _, m := range theirs {
		if shows("/", locate(m, m.Mountpoint)) {
			roots = append(roots, m.Mountpoint)
		}
	}
	if u.later && slices.Contains(roots, "/") {
		return err == nil
	}
	for _, m := range theirs {
		found := foreignMount{location: locate(m, m.Mountpoint), writes: !isReadOnly(m)}
		usual := func(root string) bool {
			rest, ok := below(m.Mountpoint, root)
			return ok && shows("/"+rest, found.location)
		}
		if isKernels(m) || slices.ContainsFunc(roots, usual) {
			continue
		} else if shows(m.Mountpoint, found.location) {
			found.point = m.Mountpoint
		}
		for _, path := range u.table.pathsTo(found.location) {
			found.watches = found.watches || Mount{path, m.Mountpoint, found.writes}.watches()
			found.common = found.common || matchesAny(commonDirs, path)
		}
		if !matchesAny(installedPaths, found.point) {
			u.mounts[found] = "the container of " + who
		}
	}
	return err == nil
}

// sharer returns who else owns a region's path, a part of it, or a directory above it. The path has no links, and need not exist.
func (u *users) sharer(path string, region flags) string {
	return cmp.Or(u.declarer(path), u.mounter(path, region))
}

// declarer is sharer among programs. Their past does not count, since any may yet write to its volume.
func (u *users) declarer(path string) string {
	for theirs, peer := range u.peers {
		if dir, whole := strings.CutSuffix(theirs, allBelow); whole && dir != "" && overlap(dir, path) {
			return "task " + peer.task
		}
	}
	return ""
}

// mounter is sharer among containers.
func (u *users) mounter(path string, region flags) string {
	_, s, err := nearest(path)
	if err != nil { // as the copy will find
		return ""
	}
	at := locate(u.table.of(s), path)
	for m, who := range u.mounts {
		// A runtime's own storage is seen by the machine's plugins too, and none of them owns a volume that is new.
		watches := m.watches || (m.point != "" || u.arrival) && region.has(flagPrivate) || u.arrival && m.common && !m.writes
		if (m.writes || !region.has(flagReadOnly)) && (m.within(at) || at.within(m.location) && !watches) {
			return who
		}
	}
	return ""
}

// A Mount shows a container the machine's Source, which has no links, at Dest.
type Mount struct {
	Source, Dest string
	Writes       bool
}

// watches reports whether it has one of watchedPaths at its own path, or read-only below a prefix such as /host.
func (m Mount) watches() bool {
	return slices.Contains(watchedPaths, m.Source) && (m.Dest == m.Source || !m.Writes && strings.HasSuffix(m.Dest, m.Source))
}

// Reaches reports whether its container would share any of a task's files at a path with no links, which may be arriving.
func (m Mount) Reaches(path string, arriving bool) bool {
	watches := m.Source == "/" || m.watches() || m.Source == m.Dest && matchesAny(installedPaths, m.Dest) ||
		arriving && !m.Writes && matchesAny(commonDirs, m.Source)
	return filepath.IsAbs(m.Source) && (within(m.Source, path) || within(path, m.Source) && !watches)
}

// supplier returns a program that has changed any name in a directory, though the file may have gone.
func (u *users) supplier(dir string) string {
	for path, peer := range u.peers {
		if peer.use.has(changed) && within(path, dir) {
			return "task " + peer.task
		}
	}
	return ""
}

// rival returns who else writes to a regular file or, if the task changes it, a program that reads it or has it in a volume.
// For a named pipe, it is whoever has either end.
func (u *users) rival(path string, s status, changes bool) string {
	if s.isPipe() {
		return u.holders[s.id()]
	} else if !s.isRegular() {
		return ""
	}
	if peer, ok := u.peers[path]; ok && (changes || peer.use.has(changed)) {
		return "task " + peer.task
	} else if who := u.writers[s.id()]; who != "" || !changes {
		return who
	}
	return u.owner(path)
}

// owner returns the program in one of whose own directories a path lies.
func (u *users) owner(path string) string {
	for dir := filepath.Dir(path); len(u.peers) > 0 && dir != "/"; dir = filepath.Dir(dir) {
		if peer, ok := u.peers[dir+allBelow]; ok {
			return "task " + peer.task
		}
	}
	return ""
}

// UsedByOthers returns a running process, container or program that uses a directory, or nothing. It is for the moment
// before a volume is deleted, when the task's own processes have ended. machine is as in [Task].
func UsedByOthers(machine, path string) (who string, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return "", err
	}
	u := &users{task: Task{Machine: machine}, private: true}
	if err := u.lookAtAll(nil); err != nil {
		return "", err
	}
	if who := cmp.Or(u.sharer(path, flagPrivate), u.supplier(path)); who != "" {
		return who, nil
	}
	entries, err := (&region{root: root{path: path}}).scan()
	for _, e := range entries {
		if who := cmp.Or(u.holders[e.id()], u.rival(e.path, e.status, true)); who != "" {
			return who, nil
		}
	}
	return "", err
}
