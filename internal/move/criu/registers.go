package criu

import (
	"fmt"

	"perch.example/perch/internal/linux/trace"
)

// A vectorSum stands for a thread's floating-point and vector registers, and its rights to protection keys. CRIU restores
// those through a signal frame, of which Linux silently takes only a part if it does not like the rest.
type vectorSum struct {
	Thread int
	trace.VectorSum
}

// readVectorSums is for a tree that has its brake on.
func readVectorSums(tree Tree, view *hiddenView) (all []vectorSum, err error) {
	err = tree.eachProcess(func(pid int, _ status) error {
		for _, c := range tree.brake.noted(pid).Saved.Threads {
			all = append(all, vectorSum{view.of(c.Thread).OwnID, c.VectorSum()})
		}
		return view.err
	})
	return all, err
}

// checkVectorSums fails unless a restored tree's threads have the same registers. view is of that tree.
func checkVectorSums(view *hiddenView, want []vectorSum) error {
	if len(want) == 0 {
		return nil
	}
	tids := map[int]int{}
	err := view.tree.eachProcess(func(pid int, _ status) error {
		all, err := threadsOf(pid)
		for _, tid := range all {
			tids[view.of(tid).OwnID] = tid
		}
		return err
	})
	if err != nil {
		return err
	}
	if view.err != nil {
		return view.err
	}
	_, err = spread(want, func(share []vectorSum) ([]struct{}, error) {
		var threads []int
		for _, v := range share {
			threads = append(threads, tids[v.Thread])
		}
		sums, err := trace.VectorSums(threads)
		if err != nil {
			return nil, fmt.Errorf("read the restored threads' registers: %w", err)
		}
		for i, sum := range sums {
			if sum.Contradicts(share[i].VectorSum) {
				return nil, fmt.Errorf("the restored thread %d has other vector registers than the source's", share[i].Thread)
			}
		}
		return nil, nil
	})
	return err
}
