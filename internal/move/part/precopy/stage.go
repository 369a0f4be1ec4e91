package precopy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// A Stage keeps the pages of one tree at the target.
type Stage struct {
	// Restorer is the id of the CRIU that waits to restore it. If that is zero, or cannot map the arena, a file has the pages.
	Restorer int
	store    store      // nil until a page comes
	annex    sparseFile // likewise
}

// A store holds the arena.
type store interface {
	put(spans set, data []byte, huge bool) error
	// drop also ends a round.
	drop(set) error
	share(set) error
	// data lists the pages of a span that have been put.
	data(Span) (set, error)
	io.ReaderAt
	io.Closer
}

// open returns the store for some spans.
func (s *Stage) open(spans set) (_ store, err error) {
	if slices.ContainsFunc(spans, annex.Meets) {
		if s.annex.File == nil {
			s.annex, err = newSparseFile()
		}
		return s.annex, err
	}
	if s.store == nil && s.Restorer != 0 && trace.Supported {
		if h, err := newHolder(s.Restorer); err == nil { // it cannot if the machine never overcommits memory
			s.store = h
		}
	}
	if s.store == nil {
		s.store, err = newSparseFile()
	}
	return s.store, err
}

func (s *Stage) arrange(o op, spans set) (err error) {
	inArena := slices.DeleteFunc(slices.Clone(spans), annex.Meets)
	if s.annex.File != nil && o == opDrop {
		err = s.annex.drop(slices.DeleteFunc(spans, Arena.Meets))
	}
	if err != nil || s.store == nil {
		return err
	} else if o == opShare {
		return s.store.share(inArena)
	}
	return s.store.drop(inArena)
}

// Inheritable reports whether the restorer has the arena.
func (s *Stage) Inheritable() bool {
	_, held := s.store.(*holder)
	return held
}

// Drain writes the pages of an area that cannot be inherited, frees them, and returns their addresses in the process.
func (s *Stage) Drain(area Staged, to io.Writer) (spans []Span, err error) {
	if s.store == nil {
		return nil, nil
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for piece := range area.inArena(area.Span).cut(32 << 20) {
		data, err := s.store.data(piece)
		for i := 0; i < len(data) && err == nil; i++ {
			var n int64
			n, err = io.CopyBuffer(struct{ io.Writer }{to}, io.NewSectionReader(s.store, int64(data[i].Start), int64(data[i].Size())), buffer[:huge])
			if spans = append(spans, data[i].shifted(area.Start-area.At)); err == nil && uint64(n) != data[i].Size() {
				err = io.ErrUnexpectedEOF
			}
		}
		if err == nil && data != nil {
			err = s.store.drop(set{piece})
		}
		if err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// Close frees all that the restorer's end does not.
func (s *Stage) Close() {
	_ = s.annex.Close()
	if s.store != nil {
		_ = s.store.Close()
	}
}

// A holder is the restorer, as a store.
type holder struct {
	*os.File // its memory
	pid      int
	process  int // a pidfd
	pagemap  pagemap
	objects  []Span
	dropping sync.Mutex // since it can have only one tracer
}

func newHolder(pid int) (*holder, error) {
	if !comesToWait(pid) {
		return nil, errors.New("CRIU does not wait for a request")
	}
	h := &holder{pid: pid}
	var errs [4]error
	errs[0] = trace.Intercept(pid, func(c *trace.Caller) error {
		const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE | unix.MAP_FIXED_NOREPLACE
		if err := c.Insert(unix.SYS_MMAP, Arena.Start, Arena.Size(), unix.PROT_READ|unix.PROT_WRITE, flags); err != nil {
			return err
		}
		return c.Insert(unix.SYS_MADVISE, Arena.Start, Arena.Size(), unix.MADV_DONTFORK) // since CRIU forks helpers too
	})
	h.File, errs[1] = os.Open(procPath(pid, "mem"))
	h.pagemap.File, errs[2] = os.Open(procPath(pid, "pagemap"))
	h.process, errs[3] = unix.PidfdOpen(pid, 0)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// comesToWait reports whether a process comes to wait on a socket. Until then it may be a shell, whose exec would lose the arena.
func comesToWait(pid int) bool {
	const patience, inScript = 20 * time.Second, 2000 // a script that waits for a child so often has no exec
	for began, waits := time.Now(), 0; time.Since(began) < patience && waits < inScript; time.Sleep(time.Millisecond) {
		call, err := os.ReadFile(procPath(pid, "syscall"))
		switch number, _, _ := strings.Cut(string(call), " "); {
		case err != nil || number == fmt.Sprint(unix.SYS_RECVFROM):
			return err == nil
		case number == fmt.Sprint(unix.SYS_WAIT4):
			waits++
		}
	}
	return false
}

func (h *holder) put(spans set, data []byte, whole bool) error {
	// A fork copies a huge page's entry 512 times faster. Unlike MADV_HUGEPAGE, this leaves no flag on the area. It needs a page.
	if whole && h.write(set{{spans[0].Start, spans[0].Start + page}}, data[:page]) == nil {
		collapse(h.process, spans[0])
	}
	return h.write(spans, data)
}

func (h *holder) write(spans set, data []byte) error {
	remote := make([]unix.RemoteIovec, len(spans))
	for i, s := range spans {
		remote[i] = unix.RemoteIovec{Base: uintptr(s.Start), Len: int(s.Size())}
	}
	n, err := unix.ProcessVMWritev(h.pid, []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}, remote, 0)
	if err == nil && n != len(data) {
		err = io.ErrShortWrite
	}
	return os.NewSyscallError("process_vm_writev", err)
}

func (h *holder) drop(spans set) error {
	if len(spans)+len(h.objects) == 0 {
		return nil
	}
	h.dropping.Lock()
	defer h.dropping.Unlock()
	return trace.Intercept(h.pid, func(c *trace.Caller) error {
		// An object keeps the pages that are unmapped, which takes too long for the freeze.
		for i, s := range slices.Concat(spans, h.objects) {
			advice := uint64(unix.MADV_DONTNEED)
			if i < len(spans) && slices.ContainsFunc(h.objects, s.Meets) {
				advice = unix.MADV_REMOVE
			}
			if err := c.Insert(unix.SYS_MADVISE, s.Start, s.Size(), advice); err != nil {
				return err
			}
		}
		return nil
	})
}

func (h *holder) share(spans set) error {
	h.objects = append(h.objects, spans...)
	return trace.Intercept(h.pid, func(c *trace.Caller) (err error) {
		const flags = unix.MAP_SHARED | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE | unix.MAP_FIXED
		for i := 0; i < len(spans) && err == nil; i++ {
			err = c.Insert(unix.SYS_MMAP, spans[i].Start, spans[i].Size(), unix.PROT_READ|unix.PROT_WRITE, flags)
		}
		return err
	})
}

func (h *holder) data(s Span) (data set, err error) {
	if i := slices.IndexFunc(h.objects, s.Meets); i >= 0 {
		return h.sharedData(h.objects[i], s)
	}
	if err := h.pagemap.scan(s, 0, func(r region) { data.add(r.Span) }); err != nil {
		return nil, err
	} else if !alive(h.File) { // and so seems to have no pages
		return nil, errors.New("the CRIU that held the task's memory has ended")
	}
	return data, nil
}

func (h *holder) sharedData(object, s Span) (set, error) {
	file, err := os.Open(procPath(h.pid, fmt.Sprintf("map_files/%x-%x", object.Start, object.End)))
	if err != nil {
		return nil, err
	}
	data, err := sparseFile{file}.data(s.shifted(-object.Start))
	for i := range data {
		data[i] = data[i].shifted(object.Start)
	}
	return data, errors.Join(err, file.Close())
}

func (h *holder) Close() error {
	return errors.Join(h.File.Close(), h.pagemap.Close(), unix.Close(h.process))
}

// A sparseFile has each page of the arena at its address.
type sparseFile struct{ *os.File }

func newSparseFile() (sparseFile, error) {
	fd, err := unix.MemfdCreate("stage", unix.MFD_CLOEXEC)
	return sparseFile{os.NewFile(uintptr(fd), "stage")}, os.NewSyscallError("memfd_create", err)
}

func (f sparseFile) put(spans set, data []byte, _ bool) (err error) {
	for i := 0; i < len(spans) && err == nil; i++ {
		_, err = f.WriteAt(data[:spans[i].Size()], int64(spans[i].Start))
		data = data[spans[i].Size():]
	}
	return err
}

func (f sparseFile) drop(spans set) (err error) {
	for i := 0; i < len(spans) && err == nil; i++ {
		err = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(spans[i].Start), int64(spans[i].Size()))
	}
	return os.NewSyscallError("fallocate", err)
}

func (sparseFile) share(set) error { return nil }

func (f sparseFile) data(s Span) (data set, err error) {
	for s.Start < s.End {
		start, err := f.Seek(int64(s.Start), unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && uint64(start) >= s.End {
			break
		}
		end, holeErr := f.Seek(start, unix.SEEK_HOLE)
		if err := errors.Join(err, holeErr); err != nil {
			return nil, err
		}
		s.Start = min(uint64(end), s.End)
		data.add(Span{uint64(start), s.Start})
	}
	return data, nil
}
