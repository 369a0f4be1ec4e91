package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"perch.example/perch/harness/sim"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

func main() {
	var (
		first    = flag.Uint64("seed", 1, "the first seed")
		count    = flag.Int("count", 1, "how many seeds to play")
		biased   = flag.Bool("biased", false, "count from the first seed that is biased toward stalls")
		trace    = flag.Bool("trace", false, "print what happens in one seed")
		parallel = flag.Int("parallel", runtime.GOMAXPROCS(0), "how many seeds to play at once")
		slow     = flag.Duration("slow", 2*time.Second, "name the seeds in which a stream waits longer than this")
		stopAt   = flag.Int("failures", 10, "stop after this many failures")
	)
	flag.Parse()
	if flag.NArg() > 0 || *count < 1 || *parallel < 1 || *stopAt < 1 || *trace && *count > 1 {
		fmt.Fprintln(os.Stderr, "simulate takes only flags; counts start at 1, and -trace is for one seed")
		os.Exit(2)
	}
	if *biased {
		*first += sim.FirstBiased
	}
	// The live heap is a few megabytes, so the default would collect all the time.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(128+32*(*parallel)) << 20)

	t := tally{began: time.Now(), slow: *slow}
	if *trace {
		out := bufio.NewWriter(os.Stdout)
		result := sim.Run(*first, out)
		_ = out.Flush() // a reader that has gone away wants no more
		t.add(result)
	} else {
		for result := range sim.RunMany(*first, *count, *parallel) {
			if t.add(result); t.failed == *stopAt {
				break
			}
		}
	}
	if t.write(os.Stdout); t.failed > 0 {
		os.Exit(1)
	}
}

type tally struct {
	sim.Stats
	began         time.Time
	slow          time.Duration
	seeds, failed int
	waits         [4]int // seeds, by their longest wait in half seconds
	slowest       uint64 // the seed with the longest wait
}

func (t *tally) add(r sim.Result) {
	if r.Stats.LongestWait > t.LongestWait {
		t.slowest = r.Seed
	}
	t.Add(r.Stats)
	t.waits[min(int(r.Stats.LongestWait/(500*time.Millisecond)), len(t.waits)-1)]++
	t.seeds++
	if r.Violation != nil {
		t.failed++
		fmt.Printf("seed %d: %v\n    %s\n", r.Seed, r.Violation, r.Replay())
	} else if r.Stats.LongestWait > t.slow {
		fmt.Printf("seed %d: a stream waited %v\n", r.Seed, r.Stats.LongestWait)
	}
}

func (t *tally) write(w io.Writer) {
	fmt.Fprintf(w, "%d seeds, %d failed, in %.1f s: %v simulated, %d events\n",
		t.seeds, t.failed, time.Since(t.began).Seconds(), t.Simulated.Round(time.Second), t.Events)
	fmt.Fprintf(w, "moves: %d begun, %d committed, %d aborted; tasks: %d lost, %d restarted, %d deleted\n",
		t.Changes[feed.MoveBegun], t.Changes[feed.TaskMoved], t.Changes[feed.MoveAborted],
		t.Changes[feed.TaskLost], t.Changes[feed.TaskRestarted], t.Changes[feed.TaskDeleted])
	fmt.Fprintf(w, "calls: %d refused, %d unknown; %d hosts fenced, %d agents restarted; %d bad replica disks\n",
		t.Outcomes[state.Refused], t.Outcomes[state.Unknown], t.Fenced, t.Recoveries, t.BadDisks)
	fmt.Fprintf(w, "streams: %d messages echoed; longest unexcused wait %v (seed %d)\n",
		t.Echoes, t.LongestWait.Round(time.Millisecond), t.slowest)
	fmt.Fprintf(w, "seeds with a wait of 0.5 s or more: %d; 1 s: %d; 1.5 s: %d\n", t.waits[1]+t.waits[2]+t.waits[3], t.waits[2]+t.waits[3], t.waits[3])
}
