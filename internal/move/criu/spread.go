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

// atOnce runs some jobs side by side, and returns the first failure.
func atOnce(jobs ...func() error) error {
	var group errgroup.Group
	for _, job := range jobs {
		group.Go(job)
	}
	return group.Wait()
}
