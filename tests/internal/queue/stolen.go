package queue

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// ticks counts how some cores have spent their time since the machine started.
type ticks struct{ all, stolen int64 }

func readTicks(cores []int) (ticks, error) {
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		return ticks{}, err
	}
	return parseTicks(string(text), cores)
}

func parseTicks(stat string, cores []int) (ticks, error) {
	var sum ticks
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") || strings.HasPrefix(line, "cpu ") {
			continue
		}
		var core int
		var user, nice, system, idle, iowait, irq, softirq, stolen int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen)
		if err != nil {
			return ticks{}, fmt.Errorf("/proc/stat: %q: %w", line, err)
		}
		if slices.Contains(cores, core) {
			sum.all += user + nice + system + idle + iowait + irq + softirq + stolen
			sum.stolen += stolen
		}
	}
	return sum, nil
}

func (t ticks) stolenSince(earlier ticks) float64 {
	if t.all <= earlier.all {
		return 0
	}
	return float64(t.stolen-earlier.stolen) / float64(t.all-earlier.all)
}
