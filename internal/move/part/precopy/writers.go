package precopy

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

// Writers are the processes that a throttle may hold. Any goroutine may use them, and the zero value has none.
type Writers struct {
	mu   sync.Mutex
	pids []int
	// first has the usage of each thread when the first processes were set. A throttle comes at least a round later.
	first map[int]usage
}

// Set replaces the processes.
func (w *Writers) Set(pids []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pids = pids
	if w.first != nil || len(pids) == 0 {
		return
	}
	w.first = make(map[int]usage)
	for _, t := range threadsOf(pids) {
		// Most of a large program's threads are idle, and their sleeps are not worth another file.
		u := usage{at: time.Now(), runnable: t.readRunnable()}
		if u.runnable > longStretch {
			u.sleeps = t.readSleeps()
		}
		w.first[t.tid] = u
	}
}

// firstUsage returns the present usage of a thread that is newer than the first look.
func (w *Writers) firstUsage(tid int, now usage) usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	if u, found := w.first[tid]; found {
		return u
	}
	return now
}

func (w *Writers) threads() []writerThread {
	w.mu.Lock()
	pids := w.pids
	w.mu.Unlock()
	return threadsOf(pids)
}

// A usage is what the scheduler had counted of a thread at some time.
type usage struct {
	at       time.Time
	runnable time.Duration // on a core, or waiting for one
	sleeps   uint64
}

// A writerThread may end at any time. Its counts then read as zero, which at worst misjudges a thread that cannot be held.
type writerThread struct{ pid, tid int }

func threadsOf(pids []int) (all []writerThread) {
	for _, pid := range pids {
		entries, _ := os.ReadDir(procPath(pid, "task")) // The process may have ended.
		for _, e := range entries {
			if tid, err := strconv.Atoi(e.Name()); err == nil {
				all = append(all, writerThread{pid, tid})
			}
		}
	}
	return all
}

func (t writerThread) read(name string) []byte {
	text, _ := os.ReadFile(procPath(t.pid, "task/"+strconv.Itoa(t.tid)+"/"+name))
	return text
}

func (t writerThread) isRunning() bool {
	stat := t.read("stat")
	return bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" R"))
}

func (t writerThread) readUsage() usage {
	return usage{at: time.Now(), runnable: t.readRunnable(), sleeps: t.readSleeps()}
}

func (t writerThread) readRunnable() time.Duration {
	var running, waiting int64
	_, _ = fmt.Sscan(string(t.read("schedstat")), &running, &waiting)
	return time.Duration(running + waiting)
}

func (t writerThread) readSleeps() (sleeps uint64) {
	_, count, _ := bytes.Cut(t.read("status"), []byte("\nvoluntary_ctxt_switches:"))
	_, _ = fmt.Sscan(string(count), &sleeps)
	return sleeps
}
