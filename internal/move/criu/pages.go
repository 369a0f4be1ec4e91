package criu

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// A task's memory never rests at the source. CRIU writes it to images that it numbers from one, and each of those is a
// link to a pipe of the mover's. Unlike a named pipe, that cannot hang a dump which has outlived its mover.
const (
	// pipesAhead are kept ready past the last image that has begun. One that CRIU reaches first is an ordinary file.
	pipesAhead   = 32
	pagePipeSize = 1 << 20
)

// pagePipes are those of one dump.
type pagePipes struct {
	images Images
	jobs   errgroup.Group

	mu    sync.Mutex
	ends  [][2]*os.File // of image i+1. The mover's own writer keeps the pipe from ending before CRIU has opened it.
	send  func(name string, write func(io.Writer) error) error
	ended bool
}

// grow makes pipes until there are so many.
func (p *pagePipes) grow(count int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.ended && len(p.ends) < count {
		r, w, err := os.Pipe()
		if err != nil {
			return err
		}
		p.ends = append(p.ends, [2]*os.File{r, w})
		if p.send != nil {
			p.follow(len(p.ends))
		}
		// The link names a thread too, so that it leads nowhere even if another process is given the mover's id.
		link := fmt.Sprintf("/proc/%d/task/%d/fd/%d", os.Getpid(), lastingThread(), w.Fd())
		if err := os.Symlink(link, p.images.path(pagesName(len(p.ends)))); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

var lastingThread = sync.OnceValue(func() (tid int) {
	_ = onLastingThread(func() error {
		tid = unix.Gettid()
		return nil
	})
	return tid
})

func pagesName(number int) string { return fmt.Sprintf("pages-%d.img", number) }

// during sends each image as dump writes it.
func (p *pagePipes) during(dump func(), send func(name string, write func(io.Writer) error) error) error {
	p.mu.Lock()
	p.send = send
	for i := range p.ends {
		p.follow(i + 1)
	}
	p.mu.Unlock()
	dump()
	p.mu.Lock()
	p.ended = true
	for _, ends := range p.ends {
		_ = ends[0].SetReadDeadline(time.Now()) // which fails only once it is closed
	}
	p.mu.Unlock()
	return p.jobs.Wait()
}

// follow sends an image, if CRIU writes it. It needs mu.
func (p *pagePipes) follow(number int) {
	from := drainingPipe{p.ends[number-1][0]}
	p.jobs.Go(func() error {
		var first [1]byte
		if _, err := from.Read(first[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = from.call(func(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, pagePipeSize) }) // or it is slower
		err := p.grow(number + pipesAhead)
		if err == nil {
			err = p.send(pagesName(number), func(to io.Writer) error {
				_, err := io.Copy(to, io.MultiReader(bytes.NewReader(first[:]), from))
				return err
			})
		}
		if err != nil { // CRIU must still reach the end of its dump
			_, _ = io.Copy(io.Discard, bufio.NewReaderSize(from, pieceSize))
		}
		return err
	})
}

func (p *pagePipes) close() {
	for _, ends := range p.ends {
		_, _ = ends[0].Close(), ends[1].Close()
	}
	p.ends = nil
}

// A drainingPipe ends when it is empty and its deadline has passed, whoever still has it open.
type drainingPipe struct{ pipe *os.File }

func (d drainingPipe) Read(b []byte) (int, error) {
	n, err := d.pipe.Read(b)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	n, err = d.call(func(fd int) (int, error) { return unix.Read(fd, b) })
	if errors.Is(err, unix.EAGAIN) {
		err = io.EOF
	}
	return max(n, 0), err
}

func (d drainingPipe) call(f func(fd int) (int, error)) (n int, err error) {
	raw, err := d.pipe.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { n, err = f(int(fd)) })
	return n, cmp.Or(closed, err)
}

// firstCode is the start of a process's first private executable mapping. A pipe holds the task's own pages and no copies, and
// after writing them CRIU puts a system call here for a moment. A page that is read just then has that call in it.
type firstCode struct {
	Process int
	Address int64
	Bytes   [16]byte
}

func readFirstCode(tree Tree) (all []firstCode, err error) {
	err = tree.eachProcess(func(pid int, s status) error {
		c := firstCode{Process: s.ownID}
		if err := eachCodeArea(pid, func(at precopy.Span, shared bool) bool {
			c.Address = int64(at.Start)
			return shared
		}); err != nil {
			return err
		}
		err := accessMemory(pid, (*os.File).ReadAt, c.Bytes[:], c.Address)
		all = append(all, c)
		return err
	})
	return all, err
}

// mend gives a restored process the code that it had.
func (c firstCode) mend(pid int) error {
	var has [len(c.Bytes)]byte
	if err := accessMemory(pid, (*os.File).ReadAt, has[:], c.Address); err != nil || has == c.Bytes {
		return err
	}
	return accessMemory(pid, (*os.File).WriteAt, c.Bytes[:], c.Address)
}

func accessMemory(pid int, access func(*os.File, []byte, int64) (int, error), b []byte, address int64) error {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = access(memory, b, address)
	return errors.Join(err, memory.Close())
}
