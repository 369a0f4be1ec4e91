package supervisor

import (
	"errors"
	"fmt"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/headroom"
)

// What a move reserves is a forecast. If it is too small, the mover must die, which only aborts its move and takes its standbys
// with it, and not the host's largest task, which the kernel would choose. This file sees to that, for as long as a mover is
// expendable: until it has finished a copy, and never while a stopped task waits for it to resume. See journal/room.md.

const (
	// ordinaryScore gives up the agent's protection from the OOM killer, and highestScore comes before any task with less.
	ordinaryScore, highestScore = "0", "1000"
	// smallHeap is what any move has reserved for its mover.
	smallHeap = 64 << 20
	// roomCheckInterval lets a heap that grows by 1 GiB/s take 20 MiB between two checks.
	roomCheckInterval = 20 * time.Millisecond
)

// An expendability says whether this process may die for want of memory. Its methods do nothing if it is nil.
type expendability struct {
	// score is the file oom_score_adj, which a mover could not open while it has no mounts.
	score *os.File
	// isWorking says that the process is expendable, and may be growing.
	isWorking atomic.Bool
}

const scorePath = "/proc/self/oom_score_adj"

// exposeToOOMKiller gives up the agent's protection. Only a new process can do that before it has children.
func exposeToOOMKiller() error {
	err := os.WriteFile(scorePath, []byte(ordinaryScore), 0)
	if errors.Is(err, os.ErrPermission) { // so the score is higher already
		return nil
	}
	return err
}

// watchRoom is called once, as a mover starts.
func watchRoom() (*expendability, error) {
	if err := exposeToOOMKiller(); err != nil {
		return nil, err
	}
	score, err := os.OpenFile(scorePath, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	e := &expendability{score: score}
	go e.watch()
	return e, nil
}

// begin comes before work that a death would only abort.
func (e *expendability) begin() { e.set(highestScore, true) }

// end comes before work that a task waits for.
func (e *expendability) end() { e.set(ordinaryScore, false) }

// idle is for a mover that has no task.
func (e *expendability) idle() { e.set(highestScore, false) }

func (e *expendability) set(score string, isWorking bool) {
	if e != nil {
		e.isWorking.Store(isWorking)
		_, _ = e.score.WriteString(score) // Only a score below the floor is refused.
	}
}

// watch kills a mover that has grown large, just before its host runs out. A task may have the highest score too, as a pod without
// a request has, and the kernel would then take the larger of the two.
func (e *expendability) watch() {
	for range time.Tick(roomCheckInterval) {
		if !e.isWorking.Load() {
			continue
		}
		if heap := heapSize(); heap > smallHeap && headroom.IsMemoryExhausted() && e.isWorking.Load() {
			fmt.Fprintf(os.Stderr, "its host is out of memory, so it gives up at a size of %d MiB\n", heap>>20)
			_ = unix.Kill(os.Getpid(), unix.SIGKILL)
		}
	}
}

func heapSize() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
