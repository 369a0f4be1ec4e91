package precopy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// Shared memory cannot be tracked as private memory is: each process has its own marks, and they end with it.

// An object is anonymous shared memory, or a memfd that is only mapped. CRIU would dump one that has a descriptor.
type object struct {
	hashed        // by its offsets
	number uint64 // of its inode
	file   sparseFile
	bytes  []byte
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

func openObject(v view, free *Span) (*object, error) {
	file, err := os.Open(procPath(v.PID, fmt.Sprintf("map_files/%x-%x", v.Start, v.End)))
	if err != nil {
		return nil, err
	}
	o := &object{number: v.number, file: sparseFile{file}}
	var status unix.Stat_t
	if err = unix.Fstat(int(file.Fd()), &status); err != nil || status.Ino != v.number || o.sealed() || v.fileSize > min(free.Size()/2, largestObject) {
		return nil, errors.Join(errors.New("the area has been replaced, or is sealed or too large"), file.Close())
	}
	if o.bytes, err = unix.Mmap(int(file.Fd()), 0, int(v.fileSize), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	free.End -= v.fileSize
	o.hashed = newHashed(Staged{Span{0, v.fileSize}, free.End}, func(s Span, use func([]byte)) bool {
		return unlessCut(func() { use(o.bytes[s.Start:s.End]) })
	})
	return o, nil
}

// largestObject bounds the hashes, to 512 MiB.
const largestObject = 256 << 30

// sealed reports whether it has a seal that matters without a descriptor. The target's object has none.
func (o *object) sealed() bool {
	seals, err := unix.FcntlInt(o.file.Fd(), unix.F_GET_SEALS, 0)
	return err != nil || seals&(unix.F_SEAL_WRITE|unix.F_SEAL_FUTURE_WRITE) != 0
}

func (o *object) scan() (change, error) {
	data, err := o.file.data(o.runs[0].Span) // since reading a hole would fill it
	return o.compare(data), err
}

// unlessCut runs f, and reports whether it ended without reading past the end of a file that has been truncated.
func unlessCut(f func()) (ended bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		failure := recover()
		if _, fault := failure.(interface{ Addr() uintptr }); failure != nil && !fault {
			panic(failure)
		}
	}()
	f()
	return true
}

func (o *object) release() { _, _ = unix.Munmap(o.bytes), o.file.Close() }
