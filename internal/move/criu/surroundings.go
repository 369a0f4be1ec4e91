package criu

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// surroundings are the contents of a container's namespaces, but for its network's. A standby's are made by runc from the
// container's configuration, so they are given what the container has changed, or must be equal already.
// The freeze's have only what has changed since the first.
type surroundings struct {
	// Fixed has what nothing carries: the mounts, and the settings of IPC.
	Fixed []string
	Names *hostNames
	// Tmpfs has the files of each, by its mount point.
	Tmpfs     map[string]node
	Databases databases
	Loaders   loaders

	// segments are the System V segments that some process has attached, which the engine must carry. They are not sent.
	segments []int
}

// write writes nothing for the usual freeze, in which nothing has changed.
func (s *surroundings) write(to io.Writer) error {
	sent := *s
	sent.segments = nil
	if reflect.ValueOf(sent).IsZero() {
		return nil
	}
	return gob.NewEncoder(to).Encode(s)
}

func (s *surroundings) read(from io.Reader) error {
	if err := gob.NewDecoder(from).Decode(s); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

type hostNames struct{ Host, Domain string }

// A surroundingsReader keeps one container's open, so that the freeze need only look for changes.
type surroundingsReader struct {
	process pidfd
	// own has the flags of the namespaces that are not the machine's.
	own    int
	mounts *os.File
	// points are where the mounts were at first.
	points []string
	queues *os.File // their directory, unless the machine's
	fixed  []string
	// tops has a copy of each tmpfs that shows what other mounts hide.
	tops map[string]*os.File
	// large has those that the carrier of files must take instead.
	large []largeTmpfs
	// last is all that the last read has found.
	last surroundings
}

// openSurroundings takes the container's first process, and the mount points of the machine's paths. isLarge is given each
// tmpfs, which is open at place.
func openSurroundings(pid int, binds []string, isLarge func(m *mountinfo.Info, place int) bool) (_ *surroundingsReader, err error) {
	r := &surroundingsReader{tops: map[string]*os.File{}}
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	if r.process, err = openPidfd(pid); err != nil {
		return nil, err
	}
	for name, flag := range map[string]int{"ns/uts": unix.CLONE_NEWUTS, "ns/ipc": unix.CLONE_NEWIPC} {
		if !sameFile(procPath(pid, name), "/proc/thread-self/"+name) {
			r.own |= flag
		}
	}
	// Package os would give the file to its poller, which would take the news of a change.
	fd, err := unix.Open(procPath(pid, "mountinfo"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	r.mounts = os.NewFile(uintptr(fd), "mountinfo")
	mounts, err := mountinfo.GetMountsFromReader(r.mounts, nil)
	if err != nil {
		return nil, err
	}
	r.points = pointsOf(mounts)
	if err := r.inside(0, r.noteIPC); err != nil {
		return nil, err
	}
	if err := r.inside(unix.CLONE_NEWNS, func() error { return r.noteMounts(mounts, binds, isLarge) }); err != nil {
		return nil, err
	}
	slices.Sort(r.fixed)
	_, err = r.read() // which fails for what cannot be carried
	r.last = surroundings{}
	return r, err
}

// inside runs f on a thread with a directory of its own, in the container's UTS and IPC namespaces, and in any more.
func (r *surroundingsReader) inside(more int, f func() error) error {
	return spare.Thread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if r.own|more != 0 {
			if err := unix.Setns(int(r.process.file.Fd()), r.own|more); err != nil {
				return os.NewSyscallError("setns", err)
			}
		}
		return f()
	})
}

func (r *surroundingsReader) noteIPC() error {
	if r.own&unix.CLONE_NEWIPC == 0 {
		return nil
	}
	for name := range strings.FieldsSeq(`kernel/msgmax kernel/msgmnb kernel/msgmni kernel/sem kernel/shmall kernel/shmmax kernel/shmmni
		kernel/shm_rmid_forced fs/mqueue/queues_max fs/mqueue/msg_max fs/mqueue/msgsize_max fs/mqueue/msg_default fs/mqueue/msgsize_default`) {
		value, err := readProc("/proc/sys/" + name)
		if err != nil && !gone(err) { // which a kernel without them gives
			return err
		}
		r.fixed = append(r.fixed, fmt.Sprintf("the setting %s=%s", name, bytes.TrimSpace(value)))
	}
	var err error
	if r.queues, err = openQueues(); errors.Is(err, unix.ENODEV) { // likewise
		return nil
	}
	return err
}

// kernelsViews are the types of file system that show the kernel's state, and keep none of their own. POSIX queues are refused.
var kernelsViews = strings.Fields("proc sysfs cgroup cgroup2 devpts mqueue")

func (r *surroundingsReader) noteMounts(mounts []*mountinfo.Info, binds []string, isLarge func(*mountinfo.Info, int) bool) error {
	for _, m := range mounts {
		flags := slices.DeleteFunc(strings.Split(m.Options, ","), func(flag string) bool { return strings.HasSuffix(flag, "atime") })
		fact := fmt.Sprintf("the mount %s (%s)", m.Mountpoint, strings.Join(flags, ","))
		isBind := func(point string) bool { return m.Mountpoint == point || strings.HasPrefix(m.Mountpoint, point+"/") }
		isMask := func(dev *mountinfo.Info) bool { return dev.Mountpoint == "/dev" && masks(m, dev) }
		switch {
		case m.Mountpoint == "/" || slices.ContainsFunc(binds, isBind) || slices.ContainsFunc(mounts, isMask):
		case slices.Contains(kernelsViews, m.FSType):
			fact += " of " + m.FSType
		case isPlainTmpfs(m, mounts, nil):
			if err := r.openTmpfs(m, mounts, isLarge); err != nil {
				return fmt.Errorf("its tmpfs %s: %w", m.Mountpoint, err)
			}
			if r.tops[m.Mountpoint] != nil {
				fact += " of tmpfs with " + m.VFSOptions
			}
		default:
			return fmt.Errorf("it has %s of %s", fact, m.FSType)
		}
		r.fixed = append(r.fixed, fact)
	}
	return nil
}

func (r *surroundingsReader) openTmpfs(m *mountinfo.Info, all []*mountinfo.Info, isLarge func(*mountinfo.Info, int) bool) error {
	place, err := openMount(m)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(place) }()
	large := isLarge(m, place)
	if large && (strings.HasPrefix(m.Options, "ro") || slices.ContainsFunc(all, func(other *mountinfo.Info) bool { return other.Parent == m.ID })) {
		return errors.New("it is large or unusual, and is read-only or has mounts in it")
	}
	top, err := uncover(place)
	switch {
	case err != nil:
	case large:
		r.large = append(r.large, newLargeTmpfs(m, top))
	default:
		r.tops[m.Mountpoint] = os.NewFile(uintptr(top), m.Mountpoint)
	}
	return err
}

func pointsOf(mounts []*mountinfo.Info) (all []string) {
	for _, m := range mounts {
		all = append(all, m.Mountpoint)
	}
	return all
}

var errMountsChanged = errors.New("the container's mounts changed during the move")

// checkMounts fails if they are not as they were at first. The rename of a directory moves the mounts below it, and the kernel
// announces no change, so the table is read again.
func (r *surroundingsReader) checkMounts() error {
	events, err := poll(int(r.mounts.Fd()), unix.POLLPRI)
	if err != nil {
		return err
	}
	if events&unix.POLLPRI != 0 {
		return errMountsChanged
	}
	if _, err := r.mounts.Seek(0, io.SeekStart); err != nil {
		return err
	}
	mounts, err := mountinfo.GetMountsFromReader(r.mounts, nil)
	if err == nil && !slices.Equal(pointsOf(mounts), r.points) {
		return errMountsChanged
	}
	return err
}

// read returns what has changed since the last call.
func (r *surroundingsReader) read() (changed surroundings, err error) {
	if err := r.checkMounts(); err != nil {
		return changed, err
	}
	now := surroundings{Fixed: r.fixed, Tmpfs: map[string]node{}}
	if err := r.inside(0, func() error { return r.readInside(&now) }); err != nil {
		return changed, err
	}
	before := r.last
	r.last = now
	if before.Names == nil {
		return now, nil
	}
	changed.segments = now.segments
	if *now.Names != *before.Names {
		changed.Names = now.Names
	}
	for point, root := range now.Tmpfs {
		if reflect.DeepEqual(root, before.Tmpfs[point]) {
			continue
		}
		if changed.Tmpfs == nil {
			changed.Tmpfs = map[string]node{}
		}
		changed.Tmpfs[point] = root
	}
	return changed, nil
}

func (r *surroundingsReader) readInside(s *surroundings) error {
	if err := r.checkIPC(s); err != nil {
		return err
	}
	var names unix.Utsname
	if err := unix.Uname(&names); err != nil {
		return os.NewSyscallError("uname", err)
	}
	s.Names = &hostNames{unix.ByteSliceToString(names.Nodename[:]), unix.ByteSliceToString(names.Domainname[:])}
	for point, top := range r.tops {
		root, err := readNode(int(top.Fd()), ".", new(int64(smallTmpfs)))
		if err != nil {
			return fmt.Errorf("its tmpfs %s has become large or unusual: %w", point, err)
		}
		s.Tmpfs[point] = root
	}
	return nil
}

func (r *surroundingsReader) checkIPC(s *surroundings) (err error) {
	if r.own&unix.CLONE_NEWIPC == 0 {
		return nil
	}
	if s.segments, err = checkOnlyAttachedSegments(); err != nil || r.queues == nil {
		return err
	}
	if _, err := r.queues.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return checkNoQueueIn(r.queues)
}

func (r *surroundingsReader) close() {
	r.process.close()
	_, _ = r.mounts.Close(), r.queues.Close()
	for _, top := range r.tops {
		_ = top.Close()
	}
	for _, t := range r.large {
		_ = t.top.Close()
	}
}

// A surroundingsWriter brings a standby's into line with its source's.
type surroundingsWriter struct {
	*surroundingsReader
	has surroundings
}

func newSurroundingsWriter(pid int, binds []string, large []largeTmpfs) (*surroundingsWriter, error) {
	r, err := openSurroundings(pid, binds, func(m *mountinfo.Info, _ int) bool {
		return slices.ContainsFunc(large, func(t largeTmpfs) bool { return t.Point == m.Mountpoint })
	})
	if err != nil {
		return nil, err
	}
	w := &surroundingsWriter{surroundingsReader: r}
	if w.has, err = r.read(); err != nil {
		r.close()
		return nil, err
	}
	return w, nil
}

func (w *surroundingsWriter) write(wanted surroundings) error {
	if wanted.Fixed != nil && !slices.Equal(w.has.Fixed, wanted.Fixed) {
		return fmt.Errorf("the container has %s, and its standby has %s", firstLacking(wanted.Fixed, w.has.Fixed), firstLacking(w.has.Fixed, wanted.Fixed))
	}
	if err := w.rename(wanted.Names); err != nil {
		return err
	}
	for point, root := range wanted.Tmpfs {
		if w.tops[point] == nil {
			return fmt.Errorf("the source sent %.100q, which is no tmpfs of the standby's", point)
		}
		if err := root.update(ownLink(w.tops[point])+"/.", w.has.Tmpfs[point], isReadOnly(w.tops[point])); err != nil {
			return fmt.Errorf("fill the standby's tmpfs %s: %w", point, err)
		}
	}
	maps.Copy(w.has.Tmpfs, wanted.Tmpfs)
	return nil
}

// firstLacking returns the first of some facts that others lack.
func firstLacking(facts, others []string) string {
	for _, fact := range facts {
		at := slices.Index(others, fact)
		if at < 0 {
			return fact
		}
		others = slices.Delete(slices.Clone(others), at, at+1)
	}
	return "no such thing"
}

func isReadOnly(top *os.File) bool {
	var s unix.Statfs_t
	return unix.Fstatfs(int(top.Fd()), &s) == nil && s.Flags&unix.ST_RDONLY != 0
}

// rename leaves alone a standby that has its machine's names.
func (w *surroundingsWriter) rename(wanted *hostNames) error {
	if wanted == nil || *wanted == *w.has.Names || w.own&unix.CLONE_NEWUTS == 0 {
		return nil
	}
	w.has.Names = wanted
	return w.inside(0, func() error {
		return errors.Join(unix.Sethostname([]byte(wanted.Host)), unix.Setdomainname([]byte(wanted.Domain)))
	})
}

// isLike reports whether one file can be made into another without replacing it, which would unmount whatever is on it.
func (n node) isLike(other node) bool {
	kind := n.Mode & unix.S_IFMT
	sameNames := slices.EqualFunc(n.Attributes, other.Attributes, func(a, b [2][]byte) bool { return bytes.Equal(a[0], b[0]) })
	return kind == other.Mode&unix.S_IFMT && n.Device == other.Device && sameNames && (kind != unix.S_IFLNK || bytes.Equal(n.Data, other.Data))
}

// update makes the file at a path, which is as had says, into this one. A file system that is read-only keeps its own times.
func (n node) update(path string, had node, readOnly bool) error {
	if readOnly {
		n.Times = had.Times
	}
	old := map[string]node{}
	for _, child := range had.Children {
		old[string(child.Name)] = child
	}
	var added []node
	for _, child := range n.Children {
		was, exists := old[string(child.Name)]
		if !exists || !child.isLike(was) {
			added = append(added, child)
			continue
		}
		delete(old, string(child.Name))
		if err := child.update(path+"/"+string(child.Name), was, readOnly); err != nil {
			return err
		}
	}
	for name := range old {
		if err := os.RemoveAll(filepath.Join(path, name)); err != nil {
			return err
		}
	}
	n.Children, had.Children = added, nil
	if len(old) == 0 && n.equals(had) {
		return nil
	}
	if !bytes.Equal(n.Data, had.Data) {
		if err := os.WriteFile(path, n.Data, 0); err != nil {
			return err
		}
	}
	return n.fill(path)
}

// equals takes an empty list for none, as they are once they have been sent.
func (n node) equals(other node) bool { return fmt.Sprint(n) == fmt.Sprint(other) }
