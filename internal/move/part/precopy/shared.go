package precopy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Shared memory cannot be tracked as private memory is: each process has its own marks, and they end with it.

// An object is anonymous shared memory, or a memfd that is only mapped. CRIU would dump one that has a descriptor.
//
// It is open only while a piece is read. A descriptor or a mapping would keep all its pages, and their charge against the
// task's limit, after the task has freed them.
type object struct {
	hashed        // by its offsets
	number uint64 // of its inode
	views  []view // as of the last look
}

// mayShare reports whether a process may have an object, without the cost of loading a kernel.
func mayShare(p Process) bool {
	maps, _ := os.ReadFile(procPath(p.PID, "maps")) // it may have ended
	for line := range bytes.Lines(maps) {
		var s Span
		if bytes.Contains(line, []byte(" /dev/zero ")) || bytes.Contains(line, []byte(" /memfd:")) || bytes.Contains(line, []byte(" [anon_shmem:")) {
			if _, _ = fmt.Sscanf(string(line), "%x-%x", &s.Start, &s.End); s.Size() >= smallestProcess {
				return true
			}
		}
	}
	return false
}

// A view is one of an object's areas.
type view struct {
	Process
	area
}

// findObjects returns the areas of each object that can be copied ahead, by its inode, and those of every process.
func (k *kernel) findObjects(processes []Process) (map[uint64][]view, map[Process][]area, error) {
	views, areas := map[uint64][]view{}, map[Process][]area{}
	var unfit []uint64
	for _, p := range processes {
		var err error
		if areas[p], err = k.areas.of(p.PID); err != nil {
			return nil, nil, err
		}
		for _, a := range areas[p] {
			if a.kind != k.sharedKind || a.fileSize < smallestProcess {
				continue
			}
			views[a.inode] = append(views[a.inode], view{p, a})
			if a.flags&(readable|sharedWrites) != readable|sharedWrites || a.Size() == page || a.fileSize%page != 0 || a.firstPage*page+a.Size() > a.fileSize {
				unfit = append(unfit, a.inode)
			}
		}
	}
	for i := 0; i < len(processes) && len(views) > 0; i++ {
		files, err := k.files.of(processes[i].PID)
		if err != nil {
			return nil, nil, err
		}
		for _, f := range files {
			unfit = append(unfit, f.inode)
		}
	}
	for inode, all := range views { // since a target that fills in the images learns its size from its areas
		if !slices.ContainsFunc(all, func(v view) bool { return v.firstPage*page+v.Size() == v.fileSize }) {
			unfit = append(unfit, inode)
		}
	}
	for _, inode := range unfit {
		delete(views, inode)
	}
	if len(processes) > maxHeirs {
		clear(views)
	}
	return views, areas, nil
}

// largestObject bounds the hashes, to 512 MiB.
const largestObject = 256 << 30

// newObject returns nil if the object is left to CRIU.
func newObject(views []view, free *Span) *object {
	size := views[0].fileSize
	o := &object{number: views[0].number, views: views}
	if size > min(free.Size()/2, largestObject) || o.sealed() {
		return nil
	}
	free.End -= size
	o.hashed = newHashed(Staged{Span{0, size}, free.End}, o.look)
	return o
}

// isShownBy reports whether some views, which may be none, are of this object as it was.
func (o *object) isShownBy(views []view) bool {
	return len(views) > 0 && views[0].number == o.number && views[0].fileSize == o.runs[0].Size()
}

// open goes through the first view that is still there.
func (o *object) open() (*os.File, error) {
	for _, v := range o.views {
		path := procPath(v.PID, fmt.Sprintf("map_files/%x-%x", v.Start, v.End))
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOATIME, 0)
		if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EACCES) { // The last is for a process that is ending.
			continue
		}
		if err != nil {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
		var status unix.Stat_t
		if unix.Fstat(fd, &status) == nil && status.Ino == o.number {
			return os.NewFile(uintptr(fd), path), nil
		}
		_ = unix.Close(fd)
	}
	return nil, ErrUnmapped
}

// sealed reports whether it may have a seal that matters without a descriptor. The target's object has none.
func (o *object) sealed() bool {
	file, err := o.open()
	if err != nil {
		return true
	}
	defer func() { _ = file.Close() }()
	seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	return err != nil || seals&(unix.F_SEAL_WRITE|unix.F_SEAL_FUTURE_WRITE) != 0
}

func (o *object) scan() (change, error) {
	file, err := o.open()
	if err != nil {
		return change{}, err
	}
	data, err := dataIn(file, o.runs[0].Span)
	if err := errors.Join(err, file.Close()); err != nil {
		return change{}, err
	}
	return o.compare(data), nil
}

func (o *object) look(s Span, use func([]byte)) (whole bool) {
	file, err := o.open()
	if err != nil {
		return false
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	_, err = file.ReadAt(buffer[:s.Size()], int64(s.Start))
	if errors.Join(err, file.Close()) != nil {
		return false
	}
	use(buffer[:s.Size()])
	return true
}
