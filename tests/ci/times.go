package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"perch.example/perch/tests/internal/queue"
)

const (
	timesFile   = ".ci/times"
	timesHeader = "# Each job's seconds, and the cores that it kept busy. They only plan a run. `.ci/run -record` rewrites them.\n"
	// unknownTime starts a new job fairly early, in case it is a long one.
	unknownTime = 20 * time.Second
	// headroom is how much more of the cores a job gets than its mean, since its work comes in bursts.
	headroom = 4.0 / 3
)

// times holds what each job cost when it was last recorded, by its name.
type times map[string]cost

type cost struct{ seconds, cores float64 }

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s: %q is not a name, seconds and cores: %w", path, line, err)
		}
		t[name] = c
	}
	return t, nil
}

func (t times) estimate(name string) time.Duration {
	c, known := t[name]
	if !known {
		return unknownTime
	}
	return time.Duration(c.seconds * float64(time.Second))
}

// need returns the share of a set of cores that a job gets for what it has used.
func (t times) need(name string, ifUnknown queue.Need) queue.Need {
	c, known := t[name]
	if !known {
		return ifUnknown
	}
	return queue.Share(headroom * c.cores)
}

func (t times) update(results []queue.Result) times {
	updated := maps.Clone(t)
	for _, r := range results {
		if r.Outcome == queue.Passed {
			updated[r.Job.Name] = cost{r.Took.Seconds(), r.Used}
		}
	}
	return updated
}

func (t times) write(path string) error {
	var text strings.Builder
	text.WriteString(timesHeader)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "%s %.0f %.1f\n", name, t[name].seconds, t[name].cores)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
