// Package cores measures how many of the processors that this process may use are idle.
package cores

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// staleAfter is how many periods a reading may be old, and still be compared with the next.
const staleAfter = 10

// A Gauge reads the kernel's counters only when it is asked. It is not safe for concurrent use.
type Gauge struct {
	// Period is the least time between readings.
	Period time.Duration

	at   time.Time // of the last reading
	rest float64   // the seconds for which the processors had been idle by then
	all  int
	idle float64
}

// Read returns how many processors there are, and how many were idle between the last two readings. None count as idle if
// those are far apart, or if one has failed.
func (g *Gauge) Read(now time.Time) (all int, idle float64) {
	since := now.Sub(g.at)
	if since < g.Period {
		return g.all, g.idle
	}
	all, rest := read()
	g.idle = 0
	if since <= staleAfter*g.Period && all == g.all && g.rest > 0 {
		g.idle = min(max(rest-g.rest, 0)/since.Seconds(), float64(all))
	}
	g.at, g.rest, g.all = now, rest, all
	return g.all, g.idle
}

// read gives no idle time if it fails.
func read() (all int, rest float64) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(unix.Getpid(), &allowed) != nil {
		return runtime.NumCPU(), 0
	}
	text, _ := os.ReadFile("/proc/stat") // then it has no processors
	return allowed.Count(), idleTime(string(text), &allowed)
}

// idleTime returns the seconds for which some processors have been idle or waited for a disk, by the text of /proc/stat. A
// drain asks 20 times a second on the agent's loop, where to parse all of that text took 2% of a core.
func idleTime(stat string, among *unix.CPUSet) (seconds float64) {
	const idleField, iowaitField, ticksPerSecond = 4, 5, 100
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") { // Those lines come first.
			break
		}
		fields := strings.Fields(line)
		number, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")) // The first line has the sum, and no number.
		if err != nil || !among.IsSet(number) || len(fields) <= iowaitField {
			continue
		}
		for _, field := range []int{idleField, iowaitField} {
			ticks, _ := strconv.ParseUint(fields[field], 10, 64) // or else it is zero
			seconds += float64(ticks) / ticksPerSecond
		}
	}
	return seconds
}
