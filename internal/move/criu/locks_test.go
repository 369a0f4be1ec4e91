package criu

import (
	"slices"
	"testing"
)

const lockedInfo = "pos:\t0\nlock:\t1: POSIX  ADVISORY  WRITE 7 00:1f:9 120 127\nlock:\t2: FLOCK  ADVISORY  READ 7 00:1f:9 0 EOF\n"

func TestLocksAreReadFromFdinfo(t *testing.T) {
	if got := must(parseLocks(lockedInfo)); !slices.Equal(got, []lock{{Kind: "FLOCK"}, {"POSIX", true, 120, 8}}) {
		t.Error("got", got)
	}
}

func FuzzParseLocks(f *testing.F) {
	f.Add(lockedInfo)
	f.Fuzz(func(t *testing.T, info string) {
		if all, err := parseLocks(info); err != nil && all != nil {
			t.Error("a failure gave", all)
		}
	})
}
