package kernelstate

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// ErrGone says that there is no such process, or that its first thread has ended.
var ErrGone = errors.New("the process, or its first thread, has ended")

// A Reader takes snapshots of any process. Opening one takes tens of milliseconds, so keep it. It is safe for concurrent use.
type Reader struct {
	plan                     *plan
	threadLister, areaLister *ebpf.Program

	mu sync.Mutex
	// idle are the walkers that no snapshot is using. There are as many as have ever been needed at once.
	idle   []*walker
	closed bool
}

// Open prepares for the running kernel. It fails if the kernel lacks something that the tables need.
func Open() (*Reader, error) {
	p, err := runningPlan()
	if err != nil {
		return nil, fmt.Errorf("describe the kernel's structures: %w", err)
	}
	r := &Reader{plan: p}
	if err := r.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load the programs that read the kernel's structures: %w", err), r.Close())
	}
	if err := r.checkLandlock(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

var runningPlan = sync.OnceValues(func() (*plan, error) {
	k, err := runningKernel()
	if err != nil {
		return nil, err
	}
	return newPlan(newCompiler(k))
})

func runningKernel() (k kernel, err error) {
	if runtime.GOARCH != "amd64" {
		return k, errors.New("the tables are only for x86-64")
	}
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return k, os.NewSyscallError("uname", err)
	}
	if k.release, err = parseRelease(unix.ByteSliceToString(system.Release[:])); err != nil {
		return k, err
	}
	if k.tick, err = Tick(); err != nil {
		return k, err
	}
	if k.securityModules, err = activeSecurityModules(); err != nil {
		return k, err
	}
	k.types, err = peek.KernelTypes()
	return k, err
}

func (r *Reader) load() (err error) {
	b := peek.NewBuilder()
	if r.threadLister, err = loadLister(b, "task", 8); err != nil {
		return err
	}
	r.areaLister, err = loadLister(b, "task_vma", 16)
	return err
}

// Close frees the reader. Its snapshots stay valid, and one that is being taken may fail.
func (r *Reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := errors.Join(r.threadLister.Close(), r.areaLister.Close())
	for _, w := range r.idle {
		err = errors.Join(err, w.memory.close())
	}
	r.idle, r.closed = nil, true
	return err
}

// withWalker lends f a walker that writes to a snapshot.
func (r *Reader) withWalker(s *Snapshot, options Options, f func(*walker)) error {
	w, err := r.borrowWalker()
	if err != nil {
		return err
	}
	w.reset(s, options)
	f(w)
	w.out, w.earlier, w.earlierEntries, w.descriptor = nil, nil, nil, nil
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return w.memory.close()
	}
	r.idle = append(r.idle, w)
	return nil
}

func (r *Reader) borrowWalker() (*walker, error) {
	var w *walker
	r.mu.Lock()
	if last := len(r.idle) - 1; last >= 0 {
		w, r.idle = r.idle[last], r.idle[:last]
	}
	r.mu.Unlock()
	if w != nil {
		return w, nil
	}
	m, err := openMemory()
	if err != nil {
		return nil, fmt.Errorf("load the program that reads the kernel's structures: %w", err)
	}
	return newWalker(m), nil
}

// Options say how to read a process.
type Options struct {
	// Given are descriptors that each host's runtime gives the process, such as its output. Of their files, and of any
	// duplicate, only what the process can change with fcntl is compared.
	Given []int
	// Contained says that a runtime has made the process's namespaces. Which of them its parent shares is then not compared,
	// since a runtime's helpers come and go.
	Contained bool
	// NotesShares asks for [Snapshot.Shares].
	NotesShares bool
}

// Take fills a snapshot, reusing its memory. pid is in the caller's PID namespace. A snapshot of a running process is
// not of one instant, and may differ from every state that the process was in. After an error the snapshot equals none.
func (r *Reader) Take(pid int, s *Snapshot, options Options) error {
	return r.Retake(pid, s, options, Earlier{})
}

// Earlier is another snapshot of the same process, by the same reader.
type Earlier struct {
	*Snapshot
	// Unchanged, unless it is nil, names the connections that are not to be read again. It is for a process that has not run
	// since, and that only the caller changes.
	Unchanged func(fd int) bool
	// Rewatched, unless it is nil, names the epoll sets and the files whose watches the caller has changed. The other watches of
	// those connections are then not read again either. No other process may have any of the files.
	Rewatched func(fd int) bool
}

// Retake is Take with an earlier snapshot, which makes it faster and gives meaning to the files' versions.
func (r *Reader) Retake(pid int, s *Snapshot, options Options, earlier Earlier) error {
	if earlier.Snapshot == nil {
		earlier.Snapshot = new(Snapshot)
	}
	*s = Snapshot{
		generation: earlier.generation + 1, entries: slices.Grow(s.entries[:0], len(earlier.entries)),
		files: slices.Grow(s.files[:0], len(earlier.files)), watches: slices.Grow(s.watches[:0], len(earlier.watches)),
	}
	if pid <= 0 { // The iterators would take that for every process.
		return fmt.Errorf("%d is no process's id", pid)
	}
	threads, err := peek.OfProcess[uint64](r.threadLister, pid)
	if err != nil {
		return fmt.Errorf("list the threads of process %d: %w", pid, err)
	}
	if len(threads) == 0 {
		return ErrGone
	}
	var unwritten error
	err = r.withWalker(s, options, func(w *walker) { unwritten = r.write(w, pid, threads, earlier) })
	if err := cmp.Or(err, unwritten); err != nil {
		return err
	}
	s.id, s.schema = rand.Uint64()|1, r.plan.schema
	return nil
}

// threadObstacles returns those of one thread's entry.
func (r *Reader) threadObstacles(tid int) ([]Difference, error) {
	tasks, err := peek.OfThread[uint64](r.threadLister, tid)
	if err != nil {
		return nil, err
	}
	if len(tasks) != 1 {
		return nil, ErrGone
	}
	var s Snapshot
	err = r.withWalker(&s, Options{}, func(w *walker) {
		w.leader = object{tasks[0], w.read(tasks[0], r.plan.thread.size)}
		w.entry(Key{Class: Thread}, r.plan.thread, tasks[0])
	})
	return s.obstacles, err
}
