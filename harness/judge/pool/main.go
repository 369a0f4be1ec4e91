// Pool prints the stalls of each stream group over several reports of one scenario:
//
//	go run ./harness/judge/pool seed-*.json
//
// It exits 1 if a promise broke in any of the runs, and 2 if the reports cannot be pooled.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"perch.example/perch/harness/judge"
)

func main() {
	held, err := pool(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "pool:", err)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}

func pool(paths []string) (held bool, err error) {
	if len(paths) == 0 {
		return false, errors.New("usage: pool REPORT.json [REPORT.json ...]")
	}
	held = true
	var reports []*judge.Report
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return false, err
		}
		var r judge.Report
		if err := json.Unmarshal(data, &r); err != nil {
			return false, fmt.Errorf("%s is not a report of perch bench: %w", path, err)
		}
		if r.StallByGroup == nil {
			return false, fmt.Errorf("%s is not a report of perch bench: it has no stall_ms_by_group", path)
		}
		if !r.OK {
			held = false
			fmt.Fprintf(os.Stderr, "pool: a promise broke in %s\n", path)
		}
		reports = append(reports, &r)
	}
	groups, err := judge.Pool(reports)
	if err != nil {
		return false, err
	}
	return held, judge.WritePool(os.Stdout, groups)
}
