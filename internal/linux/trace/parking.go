package trace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Tests change these.
var (
	// slowCall is how long a call must go on for its thread to be parked. The stop itself can wait for a quicker one.
	slowCall = 50 * time.Millisecond
	// usualPark bounds a parked thread's wait for other slow threads, and again its wait for the stop. It may hold a lock that its
	// whole task needs, so the sum stays well below 2 s. Only a thread whose own calls take longer may wait longer.
	usualPark = 400 * time.Millisecond
	// parkTimeout bounds the wait for a moment at which all slow threads are parked. An agent gives a step 30 s.
	parkTimeout = 20 * time.Second
)

// A Parking keeps a stop from waiting for a disk. A thread in a call such as fsync stops only when that returns, and a stop would
// hold all other threads meanwhile. So such threads are interrupted first, and each is parked as it returns, while the rest run on.
// The stop then takes them over without letting them run, since they might begin the next such call. See journal/slow-stops.md.
//
// The zero value is ready. A nil Parking has no threads.
type Parking struct {
	mu        sync.Mutex
	processes map[int]*Parked
	expiry    *time.Timer
	// longestCalls has the longest time that each thread has taken to stop, since the last release.
	longestCalls map[Thread]time.Duration
}

// Await returns once no thread of the listed processes is in a slow call. Those that were stay parked until they are taken
// or released, or for their parkLimit. If no such moment comes, the error is [ErrSlow].
func (p *Parking) Await(ctx context.Context, list func() (pids []int)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expiry != nil {
		p.expiry.Stop()
	}
	if err := p.await(ctx, list); err != nil {
		p.release()
		return err
	}
	if len(p.processes) > 0 {
		p.expiry = time.AfterFunc(p.leastLimit(), p.expire)
	}
	return nil
}

// parkLimit returns for how long a thread may stay parked. Whatever waits for it already bears its calls, and threads whose calls
// are alike can all be parked together only if each waits for about as long as one takes.
func (p *Parking) parkLimit(t Thread) time.Duration {
	return max(usualPark, min(2*p.longestCalls[t], parkTimeout/2))
}

func (p *Parking) leastLimit() time.Duration {
	least := max(usualPark, parkTimeout)
	for _, process := range p.processes {
		for _, t := range process.threads {
			least = min(least, p.parkLimit(t.Thread))
		}
	}
	return least
}

// expire lets all threads go, and keeps what has been learnt of their calls for the next Await.
func (p *Parking) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release()
}

func (p *Parking) await(ctx context.Context, list func() []int) error {
	began := time.Now()
	for isFirst := true; ; isFirst = false {
		looked := time.Now()
		longest, awaited := p.tend()
		// A task can be in quick calls all the time, so the search goes on only for as long as a slow call does.
		if isFirst || longest >= slowCall || time.Since(began) < slowCall {
			for _, pid := range list() {
				awaited += p.interruptSleepers(pid)
			}
		}
		if awaited == 0 {
			return nil
		}
		if time.Since(began) > parkTimeout {
			return fmt.Errorf("%w: for %v, one or another has been waiting for a disk", ErrSlow, parkTimeout)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(max(time.Millisecond, time.Since(looked))):
		}
	}
}

// tend lets go of the threads that have proved quick, or have been parked for too long. It counts those that have yet to stop, and
// returns the longest time for which one of them has been awaited.
func (p *Parking) tend() (longest time.Duration, awaited int) {
	for pid, process := range p.processes {
		process.threads = slices.DeleteFunc(process.threads, func(t *parkedThread) bool { return p.letsGo(process, t) })
		if len(process.threads) == 0 {
			process.Release()
			delete(p.processes, pid)
		}
		for _, t := range process.threads {
			if t.stoppedAt.IsZero() {
				longest, awaited = max(longest, time.Since(t.interruptedAt)), awaited+1
			}
		}
	}
	return longest, awaited
}

// interruptSleepers returns how many more of a process's threads it has found in calls that may be slow.
func (p *Parking) interruptSleepers(pid int) int {
	process := p.processes[pid]
	tids := slices.DeleteFunc(DiskSleepers(pid), func(tid int) bool { return slices.Contains(process.group(), Thread(tid)) })
	if len(tids) == 0 {
		return 0
	}
	if process == nil {
		process = startParked()
	}
	if p.processes == nil {
		p.processes = map[int]*Parked{}
	}
	if p.longestCalls == nil {
		p.longestCalls = map[Thread]time.Duration{}
	}
	p.processes[pid] = process
	all := process.group()
	process.do(func() { _ = all.seize(tids, unix.PTRACE_O_SUSPEND_SECCOMP) }) // Any other has ended, or a throttle has it for a moment.
	for _, t := range all[len(process.threads):] {
		process.threads = append(process.threads, &parkedThread{Thread: t, interruptedAt: time.Now()})
	}
	return len(tids)
}

// Take makes a process's parked threads the caller's, which must run or release them. It returns nil if there are none.
func (p *Parking) Take(pid int) *Parked {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	process := p.processes[pid]
	delete(p.processes, pid)
	return process
}

// Release lets all threads go that have not been taken.
func (p *Parking) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.release()
	clear(p.longestCalls)
}

func (p *Parking) release() {
	for _, process := range p.processes {
		process.Release()
	}
	clear(p.processes)
}

// Parked is some threads of one process, and the thread that traces them. Nil has none.
type Parked struct {
	work    chan func()
	ended   chan struct{}
	threads []*parkedThread
}

// A parkedThread's stop is left for [group.stop] to collect.
type parkedThread struct {
	Thread
	interruptedAt, stoppedAt time.Time
}

func startParked() *Parked {
	p := &Parked{work: make(chan func()), ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		_ = spare.Thread(func() error { // It cannot fail.
			for f := range p.work {
				f()
			}
			return nil
		})
	}()
	return p
}

// do runs f on the tracer.
func (p *Parked) do(f func()) {
	done := make(chan struct{})
	p.work <- func() {
		defer close(done)
		f()
	}
	<-done
}

// Run is [spare.Thread] on the threads' tracer, whose end lets go of any that are left.
func (p *Parked) Run(f func() error) (err error) {
	if p == nil {
		return spare.Thread(f)
	}
	p.do(func() { err = f() })
	close(p.work)
	<-p.ended
	return err
}

// Release lets the threads go.
func (p *Parked) Release() {
	if p != nil {
		_ = p.Run(func() error { return releaseSlow(p.group(), time.Time{}, Call.failsAtStop) }) // The tracer's end frees any that is still in its call.
	}
}

func (p *Parked) group() (all group) {
	if p == nil {
		return nil
	}
	for _, t := range p.threads {
		all = append(all, t.Thread)
	}
	return all
}

// letsGo reports whether a thread is no longer one of the parked.
func (p *Parking) letsGo(process *Parked, t *parkedThread) bool {
	err := t.peek()
	if errors.Is(err, ErrSlow) {
		return false
	}
	if err != nil { // It has ended.
		t.collect()
		return true
	}
	if t.stoppedAt.IsZero() {
		t.stoppedAt = time.Now()
		p.longestCalls[t.Thread] = max(p.longestCalls[t.Thread], t.stoppedAt.Sub(t.interruptedAt))
	}
	if t.stoppedAt.Sub(t.interruptedAt) >= slowCall && time.Since(t.stoppedAt) < p.parkLimit(t.Thread) {
		return false
	}
	process.do(func() { _ = releaseSlow([]Thread{t.Thread}, t.interruptedAt, Call.failsAtStop) }) // It may have been killed.
	return true
}

// DiskSleepers returns those threads of a process that are in a call which no signal can end, and which may be waiting for a disk.
func DiskSleepers(pid int) (tids []int) {
	threads, _ := os.ReadDir(procPath(pid, "task")) // It may have ended.
	for _, entry := range threads {
		stat, _ := os.ReadFile(procPath(pid, "task/", entry.Name(), "/stat")) // So may the thread.
		afterName := stat[bytes.LastIndexByte(stat, ')')+1:]
		if !bytes.HasPrefix(afterName, []byte(" D")) {
			continue
		}
		if tid, _ := strconv.Atoi(entry.Name()); Thread(tid).mayAwaitDisk() {
			tids = append(tids, tid)
		}
	}
	return tids
}
