package cgroup

import (
	"path/filepath"
	"strconv"
	"strings"
)

// Throttlings returns how often a quota of processor time has stopped the cgroup or one above it.
func (c Cgroup) Throttlings() (n uint64) {
	stat, _ := readSetting(c.Dir(), "cpu.stat") // then it has no quota
	for line := range strings.Lines(stat) {
		if count, is := strings.CutPrefix(line, "nr_throttled "); is {
			n, _ = strconv.ParseUint(strings.TrimSpace(count), 10, 64) // or else it is zero
		}
	}
	if parent := filepath.Dir(c.Path); parent != c.Path {
		n += c.At(parent).Throttlings()
	}
	return n
}
