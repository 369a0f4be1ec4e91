//go:build !amd64

package criu

// Other processors' kernels have set an interrupted call up to be made again before CRIU sees it.

func readRestarts(int) (map[int]string, error) { return nil, nil }

func readSleeps(Tree, map[int]string) ([]sleep, error) { return nil, nil }

func resumeSleeps(_ []sleep, resume func() error) error { return resume() }
