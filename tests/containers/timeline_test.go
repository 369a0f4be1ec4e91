package containers

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// timeLine returns the median ms into a freeze of each event in $PERCH_STAMPS, for the moves since a time.
func timeLine(since time.Time) (text string) {
	stamps, _ := os.ReadFile(os.Getenv("PERCH_STAMPS"))
	times, frozen := map[string][]int64{}, int64(0)
	for _, line := range slices.Sorted(strings.Lines(string(stamps))) {
		number, event, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch at := must(strconv.ParseInt(number, 10, 64)); {
		case event == "agent: freeze" && at > since.UnixMicro():
			frozen = at
		case frozen != 0:
			times[event] = append(times[event], at-frozen)
		}
		if event == "agent: thaw" {
			frozen = 0
		}
	}
	median := func(event string) int64 { return slices.Sorted(slices.Values(times[event]))[len(times[event])/2] }
	for _, event := range slices.SortedFunc(maps.Keys(times), func(a, b string) int { return cmp.Compare(median(a), median(b)) }) {
		text += fmt.Sprintf("; %.1f %s", float64(median(event))/1000, event)
	}
	return text
}
