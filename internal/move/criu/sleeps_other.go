//go:build !amd64

package criu

// Other processors' kernels have set an interrupted call up to be made again before CRIU sees it.

func readSleeps(Tree, map[int]string) ([]sleep, error) { return nil, nil }

func resumeSleeps([]sleep) {}
