package files

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

const (
	// youth is how long a new process or program is looked at in every round, since it may still be making its mounts or declaring its files.
	youth = 2 * time.Second
	// All are looked at again after lookEvery, or later if that would take more than one part in lookShare of the time.
	lookEvery, lookShare = 5 * time.Second, 20
)

// users has what the machine's other processes and containers use.
type users struct {
	task    Task
	private bool // private mappings count

	mounts map[foreignMount]string
	table  mountTable
	// bySystem has the same mounts, by their file systems.
	bySystem map[system]mountTable
	peers    map[string]peerUse // by path

	// pids are the task's processes in this round, and frozen says that they are stopped for a live move.
	pids   []int
	frozen bool
	// held is what those can write to, or nil until a file has a writer.
	held  *inodes.Held
	given map[fileID]bool
	// search is the latest, or nil if none has been needed. unsearched is why one has failed.
	search     *search
	unsearched error

	// mature has the time after which each process and peer has had its last look, or zero if that is past.
	mature  map[string]time.Time
	expires time.Time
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

// lookAtAll reads the mounts of every other container, and asks every other program.
func (u *users) lookAtAll(pids []int, table mountTable) error {
	began := time.Now()
	u.mounts, u.peers, u.mature = map[foreignMount]string{}, map[string]peerUse{}, map[string]time.Time{}
	proc := u.task.Recorder.machineProc()
	err := u.look(pids, table, false, func(key string) bool {
		if u.mature[key] = (time.Time{}); isYoung(proc, key) {
			u.mature[key] = began.Add(youth)
		}
		return true
	})
	u.expires, u.later = time.Now().Add(max(lookEvery, lookShare*time.Since(began))), true
	return err
}

// lookFromOutside is lookAtAll for a task that has no process here.
func (u *users) lookFromOutside() error {
	table, err := readMounts()
	if err != nil {
		return err
	}
	return u.lookAtAll(nil, table)
}

// isYoung reports whether a key is that of a process which has just started.
func isYoung(proc, key string) bool {
	// A thread's own file spares the kernel a sum over all the others.
	fd, err := unix.Open(proc+"/"+key+"/task/"+key+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil { // it is a peer, or has ended
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	var buffer [1024]byte
	n, _ := unix.Read(fd, buffer[:]) // or else it is taken for young
	text := buffer[:max(n, 0)]
	const startField, tick = 19, 10 * time.Millisecond // of those after the name
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if len(fields) <= startField {
		return true
	}
	var now unix.Timespec
	started, err := strconv.ParseInt(string(fields[startField]), 10, 64)
	return cmp.Or(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)) != nil || time.Duration(now.Nano())-time.Duration(started)*tick < youth
}

// update looks at those that are new, and now and then at all. While the task is frozen, it looks only for new containers
// and programs.
func (u *users) update(pids []int, table mountTable, frozen bool) error {
	now := time.Now()
	if u.expires.IsZero() { // it was told to look at none
		return nil
	} else if now.After(u.expires) && !frozen {
		return u.lookAtAll(pids, table)
	}
	return u.look(pids, table, frozen, func(key string) bool {
		mature, known := u.mature[key]
		if !known {
			u.mature[key] = now.Add(youth)
		} else if now.After(mature) {
			u.mature[key] = time.Time{}
		}
		return !known || !mature.IsZero()
	})
}

// look begins a round, whose table of this process's mounts it takes.
func (u *users) look(pids []int, table mountTable, frozen bool, due func(key string) bool) (err error) {
	u.pids, u.table, u.frozen = pids, table, frozen
	u.outdate()
	u.bySystem = u.table.bySystem()
	here, _ := os.Readlink("/proc/self/ns/mnt")
	first, _ := os.Readlink(u.task.Recorder.machineProc() + "/1/ns/mnt")
	root, _ := stat("/") // or else no process is passed over for having it
	seen := map[string]bool{here: true}
	err = u.eachOther(due, func(other process) {
		if seen[other.mounts] || frozen && other.hasTasksNetwork() { // as a dump has, which copies the task's mounts
			return
		}
		if other.hasRoot(root) && (u.later || other.isRuntimes()) {
			return
		}
		seen[other.mounts] = u.addMounts(other, other.mounts == first)
	})
	if err != nil {
		return err
	}
	if r := u.task.Recorder; r != nil {
		u.given = r.givenFiles()
		return u.askPeers(r.dir, r.task, func(socket string) bool { return socket != r.socket && due(socket) })
	}
	return u.askPeers(u.task.Machine, u.task.Name, due)
}

// A process is one of the machine's that is not the task's.
type process struct {
	dir    string // in the machine's procfs
	mounts string // its namespace
	// tasks has the task's namespaces.
	tasks map[string]bool
}

func (p process) name() string {
	name, _ := os.ReadFile(p.dir + "/comm") // or it has ended
	return fmt.Sprintf("process %s (%s)", filepath.Base(p.dir), bytes.TrimSpace(name))
}

func (p process) hasRoot(root status) bool {
	own, err := statAt(atCwd, p.dir+"/root", cachedOnly)
	return err == nil && own.inode == root.inode
}

// isRuntimes reports whether it is runc, which mounts a container's volumes for writing before it makes some read-only.
func (p process) isRuntimes() bool {
	name, _ := os.ReadFile(p.dir + "/comm") // or it has ended
	return string(name) == "runc\n" || bytes.HasPrefix(name, []byte("runc:["))
}

// hasJoinedTask reports whether it has the task's mounts by now. A stand-in joins its container as the rounds begin.
func (p process) hasJoinedTask() bool {
	mounts, _ := os.Readlink(p.dir + "/ns/mnt") // or it has ended
	return p.tasks[mounts]
}

func (p process) hasTasksNetwork() bool {
	network, _ := os.Readlink(p.dir + "/ns/net")
	return p.tasks[network]
}

// isTasksHelper reports whether it is in a network namespace that is the task's alone, as a dump is.
func (p process) isTasksHelper() bool {
	machines, _ := os.Readlink(filepath.Dir(p.dir) + "/1/ns/net")
	return !p.tasks[machines] && p.hasTasksNetwork()
}

// eachOther visits the processes that are due, but for this one and those that have the mounts of the task's.
func (u *users) eachOther(due func(pid string) bool, visit func(process)) error {
	proc := u.task.Recorder.machineProc()
	entries, err := os.ReadDir(proc)
	if err != nil {
		return err
	}
	self, _ := os.Readlink(proc + "/self")
	pids, tasks := u.pids, map[string]bool{}
	if u.task.Pause != nil {
		pids = append(u.task.Pause(), pids...)
	}
	for _, pid := range pids {
		for _, kind := range []string{"mnt", "net"} {
			if namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", pid, kind)); err == nil {
				tasks[namespace] = true
			}
		}
	}
	for _, e := range entries {
		if _, err := strconv.Atoi(e.Name()); err != nil || e.Name() == self || !due(e.Name()) {
			continue
		}
		dir := proc + "/" + e.Name()
		if mounts, err := os.Readlink(dir + "/ns/mnt"); err == nil && !tasks[mounts] {
			visit(process{dir, mounts, tasks})
		}
	}
	return nil
}

// addMounts leaves out the machine's files in their usual places, if the process sees the machine's whole root.
func (u *users) addMounts(other process, isMachines bool) (read bool) {
	who := other.name()
	text, err := os.ReadFile(other.dir + "/mountinfo")
	if err != nil || other.hasJoinedTask() {
		return false
	}
	theirs, err := mountinfo.GetMountsFromReader(bytes.NewReader(text), func(m *mountinfo.Info) (skip, stop bool) { return isKernels(m), false })
	shows := func(path string, at location) bool {
		return slices.ContainsFunc(u.bySystem[at.system], func(ours *mountinfo.Info) bool { return within(path, ours.Mountpoint) && locate(ours, path) == at })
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
		if slices.ContainsFunc(roots, usual) {
			continue
		} else if shows(m.Mountpoint, found.location) {
			found.point = m.Mountpoint
		}
		for _, path := range u.bySystem[found.system].pathsTo(found.location) {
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

// rival returns who else writes to a regular file, or else its [users.claimant].
func (u *users) rival(path string, s status, changes bool) string {
	if who := u.claimant(path, s, changes); who != "" || !s.isRegular() {
		return who
	}
	return u.writer(path, s)
}

// claimant returns a program that has changed a regular file or, if the task changes it, one that reads it or has it in a
// volume. For a named pipe, it is whoever has either end.
func (u *users) claimant(path string, s status, changes bool) string {
	if s.isPipe() {
		return u.holder(s)
	}
	if !s.isRegular() {
		return ""
	}
	if peer, ok := u.peers[path]; ok && (changes || peer.use.has(changed)) {
		return "task " + peer.task
	}
	if !changes {
		return ""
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
	if err := u.lookFromOutside(); err != nil {
		return "", err
	}
	if who := cmp.Or(u.sharer(path, flagPrivate), u.supplier(path)); who != "" {
		return who, nil
	}
	entries, err := (&region{root: root{path: path}}).scan()
	for _, e := range entries {
		if who := cmp.Or(u.holder(e.status), u.claimant(e.path, e.status, true)); who != "" {
			return who, nil
		}
	}
	return "", errors.Join(err, u.unsearched)
}
