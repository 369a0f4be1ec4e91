package precopy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// A holder is the restorer, as a store.
type holder struct {
	*os.File // its memory
	pid      int
	process  int // a pidfd
	pagemap  pagemap
	objects  []Span
	dropping sync.Mutex  // since it can have only one tracer
	hadHuge  bool        // it has been allowed huge pages at some time
	eager    bool        // the machine gives huge pages unasked
	hasSmall atomic.Bool // it has been given less than a whole huge page
}

func newHolder(pid int) (*holder, error) {
	if !comesToWait(pid) {
		return nil, errors.New("CRIU does not wait for a request")
	}
	h := &holder{pid: pid, eager: HugePagesUnasked()}
	var errs [4]error
	errs[0] = trace.Intercept(pid, func(c *trace.Caller) error {
		const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE | unix.MAP_FIXED_NOREPLACE
		if err := c.Insert(unix.SYS_MMAP, Arena.Start, Arena.Size(), unix.PROT_READ|unix.PROT_WRITE, flags); err != nil {
			return err
		}
		if err := c.Insert(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1, 0, 0, 0); err != nil {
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

// allowHuge keeps a lone page from taking a huge one, as it would where the machine's setting is "always". Advice would do
// that too, but no call takes it off an area again. CRIU gives each process its own setting back.
func (h *holder) allowHuge(allowed bool) error {
	if h.eager && h.hasSmall.Load() { // khugepaged could fill the sparse blocks meanwhile, so they stay off.
		return nil
	}
	h.hadHuge = h.hadHuge || allowed
	return setHugePages(h.pid, allowed)
}

func setHugePages(pid int, allowed bool) error {
	disable := uint64(1)
	if allowed {
		disable = 0
	}
	return trace.Intercept(pid, func(c *trace.Caller) error {
		return c.Insert(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, disable, 0, 0, 0)
	})
}

func (h *holder) put(spans set, data []byte, whole bool) error {
	if !whole {
		h.hasSmall.Store(true)
	}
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
	for i := 0; i < len(spans) && h.hadHuge; i++ {
		h.splitHugeEnds(spans[i])
	}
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

// splitHugeEnds splits the huge pages that a span covers in part. Otherwise the pages that are dropped from them would stay
// allocated, and charged to the task, until memory is short. MADV_COLD splits a huge page of which it is given a part.
func (h *holder) splitHugeEnds(s Span) {
	if s.Start%huge != 0 {
		advise(h.process, Span{s.Start, s.Start + page}, unix.MADV_COLD)
	}
	if s.End%huge != 0 {
		advise(h.process, Span{s.End - page, s.End}, unix.MADV_COLD)
	}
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
	data, err := dataIn(file, s.shifted(-object.Start))
	for i := range data {
		data[i] = data[i].shifted(object.Start)
	}
	return data, errors.Join(err, file.Close())
}

func (h *holder) Close() error {
	return errors.Join(h.File.Close(), h.pagemap.Close(), unix.Close(h.process))
}
