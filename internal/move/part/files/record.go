package files

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A use is what a program has done to a name.
type use uint8

const (
	read    use = 1 << iota
	changed     // it has opened it for writing, or made, removed, renamed or truncated it, or set its attributes
	made        // and nothing had that name before
	brought     // on another machine, which may still have such a file
	missed      // it was found gone, but the event that says so may still have been queued
	removed     // by the program, which has put no other file there
	placed      // it has made a directory there, or renamed one to there
)

func (u use) has(other use) bool { return u&other != 0 }

const (
	// Only a mark on a whole file system shows a name's changes, or a truncation by path. So each recorder hears of the
	// whole machine's, and the kernel gives a process id only to those of its own PID namespace.
	changeEvents = unix.FAN_MODIFY | unix.FAN_ATTRIB | unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE
	// These are marked on mounts, which are the task's own.
	openEvents = unix.FAN_OPEN | unix.FAN_CLOSE_WRITE | unix.FAN_ONDIR
	// nap lets the kernel merge events, and so bounds what a busy file costs.
	nap = 100 * time.Millisecond
	// maxNames bounds a directory's record, unless it is a common one. Beyond that, every name in it counts as used.
	maxNames = 4096
)

// A Recorder notes every file that the processes of this PID namespace open or change. It must be in its first process,
// which has a mount namespace of its own, and whose own doings are left out.
type Recorder struct {
	dir    string   // the machine's, in which nothing is a task's
	task   string   // its name among the machine's recorders
	proc   *os.File // the machine's procfs
	events *os.File // nil if the kernel gave none
	self   int32
	// remote is set if this is a mover's stand-in for the real recorder, and records nothing itself.
	remote *remoteRecorder

	socket   string // its name, which no other has had
	listener *net.UnixListener

	watching  sync.Mutex
	mu        sync.Mutex
	volumes   Volumes
	broken    error
	mounts    map[mountKey]*watchedMount
	dirs      map[dirKey]*dirRecord
	names     int
	pruneAt   int
	buf       []byte
	eventsFD  int
	streaks   map[fileName]streak
	muting    map[[8]byte]*backoff // by file system
	restoring bool
	mover     int32 // the process whose doings are left out too, or zero
	// looked is a time at which there were no other mounts. It is zero before the program can run.
	looked time.Time
}

type mountKey struct {
	id           int
	major, minor int
	point        string
}

type watchedMount struct {
	*mountinfo.Info
	system [8]byte
	// blind says why it is not watched.
	blind error
	// gap and doubt are set if it came while the program ran.
	gap   gap
	doubt func() error
}

// A dirKey is a file system's id and a directory's handle, which outlast a rename.
type dirKey struct {
	system [8]byte
	kind   int32
	handle string
}

type dirRecord struct {
	names map[string]use // "." is the directory itself, and anyName stands for all
}

const anyName = "\x01*"

var errMarking = errors.New("its server has not answered")

// Record begins to record, before the program starts or is restored. /proc must still be the machine's. dir is the
// machine's directory, and task names the program among those of that machine.
//
// If the kernel cannot watch a file system, the program can move only to a machine that shares it.
func Record(dir, task string) (*Recorder, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		dir: dir, task: task, socket: rand.Text(), self: int32(os.Getpid()), mounts: map[mountKey]*watchedMount{}, dirs: map[dirKey]*dirRecord{},
		streaks: map[fileName]streak{}, muting: map[[8]byte]*backoff{}, pruneAt: maxNames, buf: make([]byte, 16<<10),
	}
	if r.proc, err = os.OpenFile("/proc", unix.O_PATH, 0); err != nil {
		return nil, err
	}
	const how = unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_UNLIMITED_QUEUE | unix.FAN_REPORT_DFID_NAME
	// The files' own ids keep the removal of one from being merged with the making of the next. They need Linux 5.17.
	if r.eventsFD, err = unix.FanotifyInit(how|unix.FAN_REPORT_FID|unix.FAN_REPORT_TARGET_FID, 0); errors.Is(err, unix.EINVAL) {
		r.eventsFD, err = unix.FanotifyInit(how, 0)
	}
	if errors.Is(err, unix.EMFILE) {
		r.broken = errors.New("the machine had reached fs.fanotify.max_user_groups")
	} else if r.broken = os.NewSyscallError("fanotify_init", err); err == nil {
		r.events = os.NewFile(uintptr(r.eventsFD), "fanotify")
		go r.follow()
	}
	table, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open /proc/self/mountinfo", err)
	}
	looked := coarseNow()
	if err := r.watchAll(); err != nil {
		return nil, err
	}
	r.looked = looked
	go r.followMounts(table)
	return r, r.serve()
}

// SetRestoring leaves out all that is done to files during a restore, in which the program must run no code of its own.
func (r *Recorder) SetRestoring(restoring bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drain()
	r.restoring = restoring
}

// machineProc returns the procfs that shows all the machine's processes.
func (r *Recorder) machineProc() string {
	if r == nil {
		return "/proc"
	}
	return fdPath(int(r.proc.Fd()))
}

func (r *Recorder) follow() {
	conn, err := r.events.SyscallConn()
	for ; err == nil; time.Sleep(nap) {
		err = conn.Read(func(uintptr) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.drain()
		})
	}
}

func (r *Recorder) followMounts(table int) {
	for {
		looked := coarseNow()
		changes, err := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, 1000)
		if changes > 0 {
			err = r.watchAll() // or a move finds the new ones
		}
		if err == nil {
			r.mu.Lock()
			r.looked = looked
			r.mu.Unlock()
		}
	}
}

// coarseNow reads the clock that gives files their times.
func coarseNow() time.Time {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &t) // which fails only for a clock that does not exist
	return time.Unix(t.Unix())
}

// ignores reports whether a mount holds nothing of a program's.
func (r *Recorder) ignores(m *mountinfo.Info) bool {
	return isKernels(m) || within(m.Mountpoint, r.dir) || within(m.Mountpoint, "/sys") || within(m.Mountpoint, "/proc")
}

// watchAll takes turns, since an older table of mounts would make it forget a new one.
func (r *Recorder) watchAll() error {
	r.watching.Lock()
	defer r.watching.Unlock()
	table, err := readMounts()
	if err == nil {
		r.watch(table)
	}
	return err
}

// watch marks the mounts that are new, and forgets those that have gone.
func (r *Recorder) watch(table mountTable) {
	r.mu.Lock()
	old := r.mounts
	r.mounts = make(map[mountKey]*watchedMount, len(old))
	var remote sync.WaitGroup
	for _, info := range table {
		key := mountKey{info.ID, info.Major, info.Minor, info.Mountpoint}
		if r.ignores(info) {
			continue
		}
		if r.mounts[key] = old[key]; old[key] != nil && !old[key].replaced() {
			continue
		}
		m := &watchedMount{Info: info, blind: errMarking}
		// An overlay that is mounted later is a container's root.
		looked, late := r.looked, !r.looked.IsZero() && !isReadOnly(info) && info.FSType != "overlay" && !hears(old, info)
		marked := func() {
			if late {
				m.gap = gap{looked, time.Now()}
				m.doubt = m.gap.doubt(info.Mountpoint)
			}
		}
		if r.mounts[key] = m; !isRemote(info) {
			if m.system, m.blind = r.mark(info); errors.Is(m.blind, errHidden) {
				delete(r.mounts, key)
			}
			marked()
			continue
		}
		remote.Go(func() {
			system, err := r.mark(info)
			r.mu.Lock()
			defer r.mu.Unlock()
			m.system, m.blind = system, err
			marked()
		})
	}
	r.mu.Unlock()
	marked := make(chan struct{})
	go func() { remote.Wait(); close(marked) }()
	select {
	case <-marked:
	case <-time.After(time.Second): // a dead server must not keep every program from starting
	}
}

// hears reports whether the changes in a mount's file system are heard already, through another.
func hears(mounts map[mountKey]*watchedMount, m *mountinfo.Info) bool {
	for key, other := range mounts {
		if key.major == m.Major && key.minor == m.Minor && other.blind == nil && !isReadOnly(other.Info) && shown(other.Info) {
			return true
		}
	}
	return false
}

var errHidden = errors.New("another mount hides it")

func (r *Recorder) mark(m *mountinfo.Info) (system [8]byte, err error) {
	if !shown(m) {
		return system, errHidden
	} else if system, err = systemOf(m.Mountpoint); err != nil {
		return system, err
	}
	if r.events == nil {
		return system, r.broken
	}
	if handle, _, err := unix.NameToHandleAt(atCwd, m.Mountpoint, 0); err != nil || handle.Size() == 0 {
		return system, fmt.Errorf("%s has no file handles", m.FSType)
	}
	err = unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, openEvents, atCwd, m.Mountpoint)
	if errors.Is(err, unix.EXDEV) && m.FSType == "btrfs" && !isReadOnly(m) && strings.HasPrefix(m.VFSOptions, "rw") {
		return r.markBtrfs(m, system)
	} else if err == nil && !isReadOnly(m) {
		err = unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, changeEvents|unix.FAN_ONDIR, atCwd, m.Mountpoint)
	}
	return system, os.NewSyscallError("fanotify_mark", err)
}

func systemOf(path string) (system [8]byte, err error) {
	var s unix.Statfs_t
	err = unix.Statfs(path, &s)
	binary.NativeEndian.PutUint32(system[:], uint32(s.Fsid.Val[0]))
	binary.NativeEndian.PutUint32(system[4:], uint32(s.Fsid.Val[1]))
	return system, os.NewSyscallError("statfs", err)
}

// replaced reports whether another file system has taken a mount's place, with its numbers.
func (m *watchedMount) replaced() bool {
	if m.blind != nil || isRemote(m.Info) {
		return false
	}
	system, err := systemOf(m.Mountpoint)
	if m.FSType == "btrfs" { // see markBtrfs
		copy(system[4:], m.system[4:])
	}
	return err == nil && system != m.system && shown(m.Info)
}

// drain takes in the events that are queued now, and reports whether there were any.
func (r *Recorder) drain() bool {
	if r.events == nil {
		return false
	}
	now := time.Now()
	maps.DeleteFunc(r.streaks, func(_ fileName, s streak) bool { return now.Sub(s.last) > lull })
	// A busy machine might never leave the queue empty. Each event counts for at least its header.
	queued, _ := unix.IoctlGetInt(r.eventsFD, unix.TIOCINQ)
	for left := queued / unix.FAN_EVENT_METADATA_LEN; left > 0; {
		n, err := unix.Read(r.eventsFD, r.buf)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			r.broken = os.NewSyscallError("read fanotify's events", err)
			break
		}
		for events := r.buf[:n]; len(events) > 0; left-- {
			size := binary.NativeEndian.Uint32(events)
			r.take(events[:size], now)
			events = events[size:]
		}
	}
	if r.names >= r.pruneAt {
		r.prune()
	}
	return queued > 0
}

func (r *Recorder) take(event []byte, now time.Time) {
	mask, pid := binary.NativeEndian.Uint64(event[8:]), int32(binary.NativeEndian.Uint32(event[20:]))
	if mask&unix.FAN_Q_OVERFLOW != 0 {
		r.broken = errors.New("the kernel dropped some of its events")
	}
	ours, written := pid != 0 && pid != r.self && pid != r.mover && !r.restoring, mask&unix.FAN_MODIFY != 0
	named := mask&(unix.FAN_CREATE|unix.FAN_MOVED_TO) != 0 && !r.restoring
	if !ours && !written && !named {
		return
	}
	u := read
	if mask&(changeEvents|unix.FAN_CLOSE_WRITE) != 0 {
		u = changed
	}
	if mask&unix.FAN_CREATE != 0 {
		u |= made
	}
	if named && mask&unix.FAN_ONDIR != 0 {
		u |= placed
	}
	if mask&(unix.FAN_DELETE|unix.FAN_MOVED_FROM) != 0 {
		u |= removed
	}
	for info := event[unix.FAN_EVENT_METADATA_LEN:]; len(info) > 0; info = info[binary.NativeEndian.Uint16(info[2:]):] {
		if info[0] == unix.FAN_EVENT_INFO_TYPE_DFID_NAME {
			size := binary.NativeEndian.Uint32(info[12:])
			name, _, _ := bytes.Cut(info[20+size:], []byte{0})
			f := fileName{dirKey{[8]byte(info[4:]), int32(binary.NativeEndian.Uint32(info[16:])), string(info[20 : 20+size])}, string(name)}
			if named {
				r.rename(f, ours)
			}
			if ours {
				r.add(f.dir, f.name, u)
			}
			if written {
				r.noteWrite(f, now)
			}
		}
	}
}

// rename notes that a name has been given to a file. Another's is not one that the program made, and is not the program's
// at all if that had done with the name.
func (r *Recorder) rename(f fileName, ours bool) {
	d := r.dirs[f.dir]
	switch {
	case d == nil || d.names[f.name] == 0:
	case ours:
		d.names[f.name] &^= removed
	case d.names[f.name].has(removed):
		delete(d.names, f.name)
	default:
		d.names[f.name] &^= made | placed
	}
}

func (r *Recorder) add(key dirKey, name string, u use) {
	d := r.dirs[key]
	if d == nil {
		d = &dirRecord{names: map[string]use{}}
		r.dirs[key] = d
	}
	old := d.names[name]
	if old == 0 {
		r.names++
	} else if !u.has(brought) {
		u &^= made
	}
	d.names[name] = (old | u) &^ missed
}

// pathsOf returns every path that leads to a directory. Events do not say by which mount a file was reached.
func (r *Recorder) pathsOf(key dirKey) (paths []string, err error) {
	for _, m := range r.mounts {
		if m.system != key.system {
			continue
		}
		path, failed := m.pathOf(key)
		if path != "" && !slices.Contains(paths, path) {
			paths = append(paths, path)
		} else if failed != nil && !displaced(failed) && !errors.Is(failed, unix.ESTALE) {
			err = fmt.Errorf("find a directory that the program has used in %s: %w", m.Mountpoint, failed)
		}
	}
	return paths, err
}

func (m *watchedMount) open(key dirKey) (int, error) {
	top, err := unix.Open(m.Mountpoint, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(top) }()
	// Linux also answers ENOMEM while a removed directory's number is being given to a new file.
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		fd, err := unix.OpenByHandleAt(top, unix.NewFileHandle(key.kind, []byte(key.handle)), unix.O_PATH|unix.O_CLOEXEC)
		if !errors.Is(err, unix.ENOMEM) || time.Since(began) > 5*time.Second {
			return fd, err
		}
	}
}

// pathOf returns nothing if the directory is outside the mount, hidden, or removed.
func (m *watchedMount) pathOf(key dirKey) (string, error) {
	fd, err := m.open(key)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Close(fd) }()
	path, err := os.Readlink(fdPath(fd))
	if err != nil {
		return "", err
	}
	dir, err := statAt(fd, "", unix.AT_EMPTY_PATH)
	if there, missing := lstat(path); err != nil || missing != nil || there.inode != dir.inode {
		return "", err
	}
	return path, nil
}

// prune forgets what no move needs to know.
func (r *Recorder) prune() {
	r.names = 0
	doomed := 0
	for key, d := range r.dirs {
		if paths, err := r.pathsOf(key); len(paths) > 0 {
			doomed += d.prune(paths)
		} else if err == nil && r.removed(key) {
			clear(d.names)
		}
		if r.names += len(d.names); len(d.names) == 0 {
			delete(r.dirs, key)
		}
	}
	r.pruneAt = r.names + max(r.names-doomed, maxNames)
}

// removed tells a directory that has gone from one that was being renamed while its path was sought.
func (r *Recorder) removed(key dirKey) bool {
	for _, m := range r.mounts {
		if m.system != key.system {
			continue
		}
		fd, err := m.open(key)
		if displaced(err) { // the mount is of one file, or has gone
			continue
		} else if err != nil {
			return errors.Is(err, unix.ESTALE)
		}
		dir, err := statAt(fd, "", unix.AT_EMPTY_PATH)
		_ = unix.Close(fd)
		return err == nil && dir.links == 0
	}
	return true
}

// prune returns how many names the next one is likely to drop.
func (d *dirRecord) prune(paths []string) (doomed int) {
	common, systems, crowded := slices.ContainsFunc(paths, isCommon), slices.ContainsFunc(paths, isSystems), len(d.names) > maxNames
	for name, u := range d.names {
		if name == "." || name == anyName {
			continue
		}
		_, err := lstat(filepath.Join(paths[0], name))
		switch gone := absent(err); {
		case !u.has(changed) && (gone || systems && !slices.ContainsFunc(paths, isSettings)), gone && u.has(missed):
		case gone && common && u&(made|brought) == made:
			d.names[name] |= missed
			doomed++
			continue
		case common:
			continue
		case gone:
			d.names["."] |= changed
		case crowded:
			d.names[anyName] |= u &^ made
		default:
			continue
		}
		delete(d.names, name)
	}
	return doomed
}

// A history is what a program has done to files so far. It reaches a mover as a [UseRecord].
type history struct {
	volumes Volumes
	// dirs has the names in each directory, by every path that leads there.
	dirs map[string]usedDir
	// settings has the names of those of the system that it has only read, by directory.
	settings map[string][]string
	// blind are the writable mounts that could not be watched.
	blind []watchedMount
	// late are those that were not watched from their start.
	late []watchedMount
}

type usedDir struct {
	names           map[string]use
	common, systems bool
}

// snapshot is complete if the program has stopped.
func (r *Recorder) snapshot() (history, error) {
	h, err := r.heard()
	h.blind = h.unrecorded()
	return h, err
}

// heard is a snapshot that does not look into late mounts.
func (r *Recorder) heard() (h history, err error) {
	if r.remote != nil {
		return r.remote.heard()
	}
	err = r.lend(func(lent history) {
		h = lent
		for path, d := range h.dirs {
			h.dirs[path] = usedDir{maps.Clone(d.names), d.common, d.systems}
		}
	})
	return h, err
}

// lend gives f a history whose names are the recorder's own, and which f must neither change nor keep. The recorder has its
// program's limit on memory, so there may be no room for a copy. After a failure, f is given what was found until then.
func (r *Recorder) lend(f func(history)) error {
	if err := r.watchAll(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h, err := r.heardLocked()
	f(h)
	return err
}

func (r *Recorder) heardLocked() (h history, err error) {
	r.drain()
	h.volumes, h.dirs, h.settings = r.volumes, map[string]usedDir{}, map[string][]string{}
	for key, d := range r.dirs {
		paths, err := r.pathsOf(key)
		if err != nil {
			return h, err
		}
		if slices.ContainsFunc(paths, func(path string) bool { return within(path, r.dir) || filepath.Base(path) == cacheDir }) {
			delete(r.dirs, key)
			continue
		}
		common, systems := slices.ContainsFunc(paths, isCommon), slices.ContainsFunc(paths, isSystems)
		forgotten := systems && !slices.ContainsFunc(paths, isSettings)
		for _, path := range paths {
			maps.DeleteFunc(d.names, func(name string, u use) bool {
				return forgotten && !u.has(changed) || isCache(path, name) || isOthersCounters(path, name, u)
			})
			if !systems {
				h.dirs[path] = usedDir{d.names, common, systems}
				continue
			}
			h.dirs[path] = usedDir{map[string]use{}, common, systems}
			for name, u := range d.names {
				if u.has(changed) {
					h.dirs[path].names[name] = u
				} else if isSettings(path) && name != "." && name != anyName {
					h.settings[path] = append(h.settings[path], name)
				}
			}
		}
		if len(d.names) == 0 {
			delete(r.dirs, key)
		}
	}
	for _, m := range r.mounts {
		if why := cmp.Or(m.blind, r.broken); why != nil && !errors.Is(why, errHidden) && !isReadOnly(m.Info) {
			h.blind = append(h.blind, watchedMount{Info: m.Info, blind: why})
		} else if why == nil && m.doubt != nil {
			h.late = append(h.late, *m)
		}
	}
	return h, nil
}

// inherit adds what the program did on other machines.
func (r *Recorder) inherit(notes map[string]map[string]use) error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.remote != nil {
		return r.remote.inherit(r.volumes, notes)
	}
	r.drain() // of the events by which its files arrived
	for dir, names := range notes {
		handle, mount, err := unix.NameToHandleAt(atCwd, dir, 0)
		if s, _ := lstat(dir); err == nil && !s.isDir() { // it was one in an earlier round
			continue
		} else if displaced(err) || errors.Is(err, unix.EOPNOTSUPP) { // then its mount is blind
			continue
		} else if err != nil {
			return fmt.Errorf("note the program's use of %s: %w", dir, err)
		}
		for _, m := range r.mounts {
			if m.ID != mount || m.blind != nil {
				continue
			}
			for name, u := range names {
				r.add(dirKey{m.system, handle.Type(), string(handle.Bytes())}, name, u|brought)
			}
		}
	}
	return nil
}
