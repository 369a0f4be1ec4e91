package criu

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// leastShare is the fewest threads or descriptors that are worth waking another processor for.
const leastShare = 32

// spread has each processor work on a share of some items, and joins the results in order.
func spread[T, R any](items []T, work func(share []T) ([]R, error)) ([]R, error) {
	shares := slices.Collect(slices.Chunk(items, max(leastShare, len(items)/runtime.GOMAXPROCS(0)+1)))
	if len(shares) == 1 {
		return work(items)
	}
	var jobs errgroup.Group
	results := make([][]R, len(shares))
	for i, share := range shares {
		jobs.Go(func() (err error) {
			results[i], err = work(share)
			return err
		})
	}
	err := jobs.Wait()
	return slices.Concat(results...), err
}

// spreadEach is spread for work that needs no result, or that changes its item.
func spreadEach[T any](items []T, work func(*T) error) error {
	_, err := spread(items, func(share []T) (none []struct{}, err error) {
		for i := 0; i < len(share) && err == nil; i++ {
			err = work(&share[i])
		}
		return nil, err
	})
	return err
}

// processWorkers bounds the mover's threads, which take a program's process ids.
const processWorkers = 8

// eachAtOnce is for work on each of a tree's processes, which mostly waits for that process to stop under a tracer.
func eachAtOnce[T any](items []T, work func(T) error) error {
	var jobs errgroup.Group
	jobs.SetLimit(processWorkers)
	for _, item := range items {
		jobs.Go(func() error { return work(item) })
	}
	return jobs.Wait()
}

// eachProcessAtOnce is eachProcess in no order.
func (t Tree) eachProcessAtOnce(visit func(pid int, s status) error) error {
	if t.still == nil {
		if err := t.settle(); err != nil {
			return err
		}
	}
	return eachAtOnce(t.still, func(p process) error { return visit(p.pid, p.status) })
}

// atOnce runs some jobs side by side, and returns the first failure.
func atOnce(jobs ...func() error) error {
	var group errgroup.Group
	for _, job := range jobs {
		group.Go(job)
	}
	return group.Wait()
}
