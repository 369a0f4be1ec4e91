//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// A sharedObject is memory that no path leads to: that of MAP_SHARED with MAP_ANONYMOUS, a System V segment, or a mapped memfd. The target's
// mover makes one for the whole tree, and each standby maps that in the rounds.
type sharedObject struct {
	// Number and Generation are its inode's. A segment's number is its id.
	Number, Generation, Size uint64
	// These are zero for anonymous memory.
	Segment segmentOrigin
	Memfd   memfdOrigin
}

// A sharedView is one of a source's areas that show an object. link leads to that.
type sharedView struct {
	object sharedObject
	link   string
}

// describeObject is describe for such an area, and reports whether it is one.
func (f *sourceFiles) describeObject(s *Source, r *areaRecord) (is bool, err error) {
	if r.Version.Links != 0 || r.Flags&vmShared == 0 {
		return false, nil
	}
	link := procPath(s.pid, "map_files/%x-%x", r.Start, r.End)
	file, isKnown := f.known[r.File]
	if !isKnown {
		file, isKnown = f.earlier[r.File]
	}
	if file.Object.Memfd.Exists && file.Object.Size != r.Version.Size { // With another size it is another object.
		file, isKnown = sourceFile{}, false
	}
	if !isKnown {
		if file.Object, err = s.identifyObject(link, r); err != nil {
			return false, err
		}
	}
	if file.Object.Size == 0 {
		return false, nil
	}
	if s.frozen && file.Object.Memfd.Exists && !s.tree.company().addNameless(r.Inode, s.tree) {
		return false, refuse("two of the task's containers have the memfd %s", file.Object.Memfd.Name)
	}
	if !isKnown {
		f.news[r.File] = file.mappedFile
	}
	f.known[r.File], f.views = file, append(f.views, sharedView{file.Object, link})
	return true, nil
}

// identifyObject returns the zero value for any other file.
func (s *Source) identifyObject(link string, r *areaRecord) (o sharedObject, _ error) {
	name, err := os.Readlink(link)
	if err != nil {
		return o, err
	}
	var status unix.Stat_t
	if err := unix.Stat(link, &status); err != nil {
		return o, &fs.PathError{Op: "stat", Path: link, Err: err}
	}
	if status.Dev != s.engine.sharedDevice {
		if o.Memfd, err = identifyDeleted(link, name, &status); !o.Memfd.Exists {
			return o, err
		}
	}
	if status.Ino != r.File.Number { // A running process has mapped another since.
		return o, fs.ErrNotExist
	}
	if _, err := fmt.Sscanf(name, "/SYSV%x (deleted)", &o.Segment.Key); err == nil && !o.Memfd.IsDeleted {
		o.Segment.Exists, o.Segment.User, o.Segment.Group = true, status.Uid, status.Gid
	} else if name != "/dev/zero (deleted)" && !o.Memfd.IsDeleted {
		if o.Memfd, err = identifyMemfd(link, name, &status); !o.Memfd.Exists || err != nil {
			return sharedObject{}, err
		}
	}
	o.Number, o.Generation, o.Size = r.File.Number, r.File.Generation, r.Version.Size
	return o, nil
}

// readSharedDevice returns that of the kernel's own tmpfs, which has such objects and memfds.
func readSharedDevice() (uint64, error) {
	fd, err := unix.MemfdCreate("perch", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("memfd_create", err)
	}
	defer closeDescriptor(fd)
	var status unix.Stat_t
	return status.Dev, os.NewSyscallError("fstat", unix.Fstat(fd, &status))
}

// sharedMemoryKind carries the pages of those objects. A round lists them all, and then has the bytes of their changes.
type sharedMemoryKind struct{}

type objectChanges struct {
	Object sharedObject
	// These have the bytes of lists of spans.
	Drop, Fresh, Send []byte
	// State is a segment's, in the freeze.
	State segmentState
}

func (k *sharedMemoryKind) sendAll(tree *SourceTree) error {
	views := map[sharedObject]*objectViews{}
	for _, s := range tree.all {
		for _, v := range s.views {
			if views[v.object] == nil {
				views[v.object] = &objectViews{engine: tree.engine, object: v.object}
			}
			views[v.object].add(s.pid, v.link)
		}
	}
	for o, pages := range tree.shared {
		if views[o] == nil {
			pages.Close()
			delete(tree.shared, o)
		}
	}
	var all []objectChanges
	for _, v := range views {
		c, err := tree.scanObject(v)
		if err != nil {
			return err
		}
		all = append(all, c)
	}
	if err := tree.root.put(all); err != nil {
		return err
	}
	tree.sharedBytes = 0
	for _, c := range all {
		err := eachChunk(fromBytes[precopy.Span](c.Send), func(spans []precopy.Span, room []byte) error {
			if !tree.shared[c.Object].Read(spans, room) && tree.frozen {
				return refuse("some of it cannot be read")
			}
			tree.sharedBytes += uint64(len(room))
			_, err := tree.root.stream.Write(room)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (tree *SourceTree) scanObject(views *objectViews) (c objectChanges, err error) {
	o := views.object
	c.Object = o
	if o.Segment.Exists {
		if c.State, err = tree.readSegment(o, len(views.links)); err != nil {
			return c, err
		}
	}
	if tree.isTrial {
		return c, nil
	}
	if tree.shared[o] == nil {
		pages, err := precopy.FollowShared(o.Size)
		if err != nil {
			return c, refuseUntracked(err)
		}
		tree.shared[o] = pages
	}
	changes, err := tree.shared[o].Scan(views.open, tree.frozen)
	if errors.Is(err, precopy.ErrUnmapped) {
		if tree.frozen {
			return c, refuse("some of it cannot be opened")
		}
		return c, nil // The next round finds where it has gone.
	}
	c.Drop, c.Fresh, c.Send = bytesOfAll(changes.Drop), bytesOfAll(changes.Fresh), bytesOfAll(changes.Send)
	return c, err
}

// targetObjects are the copies that the mover has made. Standbys ask for them at once.
type targetObjects struct {
	sync.Mutex
	all map[sharedObject]*targetObject
}

type targetObject struct {
	fd int
	// mapping is the mover's. A write to the file would not reach the end of a segment's last page.
	mapping []byte
}

// objectFor makes one if it must, for which it may use a standby whose tracer is the caller.
func (tree *StandbyTree) objectFor(t *Standby, o sharedObject) (_ *targetObject, err error) {
	tree.objects.Lock()
	defer tree.objects.Unlock()
	if made := tree.objects.all[o]; made != nil {
		return made, nil
	}
	made, size := new(targetObject), int((o.Size+pageSize-1)&^(pageSize-1))
	switch {
	case o.Segment.Exists:
		made.fd, err = tree.makeSegment(o)
	case o.Memfd.Exists:
		made.fd, err = makeMemfd(t, o)
	default:
		made.fd, err = makeAnonymousObject(size)
	}
	if err != nil {
		return nil, refuse("this host cannot make %d bytes of shared memory: %v", o.Size, err)
	}
	tree.objects.all[o] = made
	made.mapping, err = unix.Mmap(made.fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return made, os.NewSyscallError("mmap", err)
}

func makeAnonymousObject(size int) (fd int, _ error) {
	mapping, err := unix.Mmap(noFile, 0, size, unix.PROT_NONE, unix.MAP_SHARED|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return noFile, os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	return openOwnMapping(mapping)
}

func openOwnMapping(mapping []byte) (int, error) {
	start := uintptr(unsafe.Pointer(&mapping[0]))
	end := (start + uintptr(len(mapping)) + pageSize - 1) &^ (pageSize - 1)
	fd, err := unix.Open(fmt.Sprintf("/proc/self/map_files/%x-%x", start, end), unix.O_RDWR|unix.O_CLOEXEC, 0)
	return fd, os.NewSyscallError("open", err)
}

func (o *targetObject) close() {
	_ = unix.Munmap(o.mapping) // It may never have been made.
	closeDescriptor(o.fd)
}

// give returns the descriptor of the object that it gives a standby.
func (o *targetObject) give(t *Standby) (int, error) { return t.give(o.fd) }

// give hands the standby one of the mover's open files, and returns the free number that it gets.
func (t *Standby) give(own int) (int, error) {
	c, err := openChute(t, t.founder)
	if err != nil {
		return noFile, err
	}
	defer c.close()
	numberAt, err := c.pass(own)
	if err != nil {
		return noFile, err
	}
	t.stub.add(unix.SYS_CLOSE, uint64(c.fd))
	if err := t.stub.run(t.founder); err != nil {
		return noFile, err
	}
	return t.stub.descriptorAt(numberAt), nil
}

// lend gives a standby's founder a descriptor of the object, for the calls that use adds.
func (o *targetObject) lend(t *Standby, use func(fd int)) error {
	fd, err := o.give(t)
	if err != nil {
		return err
	}
	use(fd)
	t.stub.add(unix.SYS_CLOSE, uint64(fd))
	return t.stub.run(t.founder)
}

// settleObject is settleFile for an object.
func settleObject(t *Standby, file *targetFile, areas []area) error {
	if file.state == whollyMapped {
		return nil
	}
	file.state = whollyMapped
	made, err := t.tree.objectFor(t, file.wanted.Object)
	if err != nil {
		return err
	}
	if file.wanted.Object.Segment.Exists {
		return attachSegment(t, file.wanted.Object, areas)
	}
	return made.lend(t, func(fd int) {
		for _, a := range areas {
			mapArea(t, a, fd)
		}
	})
}

func (*sharedMemoryKind) receiveAll(tree *StandbyTree) error {
	var all []objectChanges
	if err := tree.root.get(&all); err != nil {
		return err
	}
	for o, made := range tree.objects.all {
		if !slices.ContainsFunc(all, func(c objectChanges) bool { return c.Object == o }) {
			made.close()
			delete(tree.objects.all, o)
			tree.removeSegment(o)
		}
	}
	for i := range all {
		if err := all[i].apply(tree); err != nil {
			return err
		}
	}
	return nil
}

func (c *objectChanges) apply(tree *StandbyTree) error {
	made, err := tree.objectFor(tree.root, c.Object)
	if err != nil {
		return err
	}
	for _, s := range fromBytes[precopy.Span](c.Drop) {
		if err := unix.Fallocate(made.fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(s.Start), int64(s.Size())); err != nil {
			return os.NewSyscallError("fallocate", err)
		}
	}
	if len(c.Fresh) > 0 { // A page counts against the limit of whoever makes it.
		err := made.lend(tree.root, func(fd int) {
			for _, s := range fromBytes[precopy.Span](c.Fresh) {
				tree.root.stub.add(unix.SYS_FALLOCATE, uint64(fd), unix.FALLOC_FL_KEEP_SIZE, s.Start, min(s.End, c.Object.Size)-s.Start)
			}
		})
		if err != nil {
			return err
		}
	}
	for _, s := range fromBytes[precopy.Span](c.Send) {
		if s.Start > s.End || s.End > uint64(len(made.mapping)) {
			return errors.New("the stream has pages beyond the end of their shared memory")
		}
		if _, err := io.ReadFull(tree.root.stream, made.mapping[s.Start:s.End]); err != nil {
			return err
		}
	}
	if tree.frozen && c.Object.Segment.Exists {
		return tree.finishSegment(c.Object, c.State)
	}
	return nil
}
