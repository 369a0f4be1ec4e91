package kernelstate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// ErrGone says that there is no such process, or that its first thread has ended.
var ErrGone = errors.New("the process, or its first thread, has ended")

// A Reader takes snapshots of any process. Opening one takes tens of milliseconds, so keep it. It takes one snapshot
// at a time: open several to take them side by side.
type Reader struct {
	plan                     *plan
	memory                   *memory
	threadLister, areaLister *ebpf.Program

	mu     sync.Mutex
	walker *walker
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
	if k.securityModules, err = activeSecurityModules(); err != nil {
		return k, err
	}
	if k.processors, err = ebpf.PossibleCPU(); err != nil {
		return k, err
	}
	k.types, err = btf.LoadKernelSpec()
	return k, err
}

func (r *Reader) load() (err error) {
	b := peek.NewBuilder()
	if r.memory, err = openMemory(b); err != nil {
		return err
	}
	r.walker = newWalker(r.memory)
	if r.threadLister, err = loadLister(b, "task", 8); err != nil {
		return err
	}
	r.areaLister, err = loadLister(b, "task_vma", 16)
	return err
}

// Close frees the reader. Its snapshots stay valid.
func (r *Reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := errors.Join(r.threadLister.Close(), r.areaLister.Close())
	if r.memory != nil {
		err = errors.Join(err, r.memory.close())
	}
	r.memory = nil
	return err
}

// Take fills a snapshot, reusing its memory. pid is in the caller's PID namespace. A snapshot of a running process is
// not of one instant, and may differ from every state that the process was in. After an error the snapshot equals none.
func (r *Reader) Take(pid int, s *Snapshot) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	*s = Snapshot{entries: s.entries[:0], data: [streams][]byte{s.data[settledStream][:0], s.data[liveStream][:0]}}
	if r.memory == nil {
		return os.ErrClosed
	}
	if pid <= 0 { // The iterators would take that for every process.
		return fmt.Errorf("%d is no process's id", pid)
	}
	threads, err := peek.OfProcess[uint64](r.threadLister, pid)
	if err != nil {
		return fmt.Errorf("list the threads of process %d: %w", pid, err)
	}
	// Aimed at one thread, this iterator starts again each time that it has finished, and so never ends.
	areas, err := peek.OfProcess[uint64](r.areaLister, pid)
	if err != nil {
		return fmt.Errorf("list the memory areas of process %d: %w", pid, err)
	}
	if len(threads) == 0 || len(areas) == 0 {
		return ErrGone
	}
	r.walker.reset(s)
	r.plan.write(r.walker, threads, areas)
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
	w := r.walker
	w.reset(&s)
	w.leader = object{tasks[0], w.read(tasks[0], r.plan.thread.size)}
	w.entry(key{class: threadClass}, r.plan.thread, tasks[0])
	return s.obstacles, nil
}
