package judge

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Distribution sums up samples, in milliseconds. A percentile is the sample of the nearest rank at or above it, so of
// fewer than 100 samples the p99 is the largest.
type Distribution struct {
	N    int     `json:"n"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Millis converts to the report's unit, to the microsecond.
func Millis(d time.Duration) float64 { return float64(d.Round(time.Microsecond).Microseconds()) / 1000 }

func sortedMillis(samples []time.Duration) []float64 {
	ms := make([]float64, len(samples))
	for i, d := range samples {
		ms[i] = Millis(d)
	}
	slices.Sort(ms)
	return ms
}

// Distribute sums up samples.
func Distribute(samples []time.Duration) Distribution { return summarize(sortedMillis(samples)) }

func summarize(sorted []float64) Distribution {
	n := len(sorted)
	if n == 0 {
		return Distribution{}
	}
	perMille := func(p int) float64 { return sorted[(n*p+999)/1000-1] }
	return Distribution{n, perMille(500), perMille(990), perMille(999), sorted[n-1]}
}

// smallGroup is the number of streams below which a group's stalls are kept in the report, to be pooled.
const smallGroup = 100

// Pool returns each group's stalls over several runs of one scenario. A small group's samples are pooled; a large one
// has a p99 of its own in every run, and gets that of its worst.
func Pool(reports []*Report) (map[string]Distribution, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to pool")
	}
	groups, samples := map[string]Distribution{}, map[string][]float64{}
	for _, r := range reports {
		if r.Scenario != reports[0].Scenario {
			return nil, fmt.Errorf("the reports are of different scenarios, %q and %q", reports[0].Scenario, r.Scenario)
		}
		for name, d := range r.StallByGroup {
			if own, small := r.StallSamples[name]; small {
				samples[name] = append(samples[name], own...)
			} else if d.P99 >= groups[name].P99 {
				groups[name] = d
			}
		}
	}
	for name, pooled := range samples {
		if _, large := groups[name]; large {
			return nil, fmt.Errorf("only some of the reports have the samples of group %q", name)
		}
		slices.Sort(pooled)
		groups[name] = summarize(pooled)
	}
	return groups, nil
}

// worstGroup returns the group with the highest p99, or "" if none has a sample.
func worstGroup(groups map[string]Distribution) (worst string) {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if d := groups[name]; d.N > 0 && (worst == "" || d.P99 > groups[worst].P99) {
			worst = name
		}
	}
	return worst
}

// SetStalls fills in a report's stalls from each group's, for a run that has no history to judge.
func (r *Report) SetStalls(groups map[string][]time.Duration) {
	var all []time.Duration
	r.StallByGroup, r.StallSamples, r.WorstStalls = map[string]Distribution{}, map[string][]float64{}, []Stall{}
	for name, stalls := range groups {
		if all, r.StallByGroup[name] = append(all, stalls...), Distribute(stalls); len(stalls) < smallGroup {
			r.StallSamples[name] = sortedMillis(stalls)
		}
	}
	r.Stall, r.WorstGroup = Distribute(all), worstGroup(r.StallByGroup)
}
