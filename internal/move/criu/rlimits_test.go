package criu

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADryRunsNeedsHaveTheTasksHardLimits(t *testing.T) {
	needs := must(neededFeatures([]Tree{{Root: os.Getpid()}}, true))
	var hashes []featureHash
	for hash := range slices.Chunk(needs[1:], len(featureHash{})) {
		hashes = append(hashes, featureHash(hash))
	}
	wanted := must(readHardLimits(os.Getpid()))
	wanted[unix.RLIMIT_NPROC], wanted[unix.RLIMIT_SIGPENDING] = 0, 0
	if got := limitsAmong(hashes); !slices.Equal(got, wanted) {
		t.Errorf("the target reads %v, and not %v", got, wanted)
	}
	if _, err := CheckProcessor(needs); err != nil {
		t.Error("a host cannot give its own limits:", err)
	}
}
