package cores

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheAllowedProcessorsIdleTimeCounts(t *testing.T) {
	const stat = `cpu  9 9 9 9000 900 9 9 9 0 0
cpu0 1 1 1 100 50 1 1 1 0 0
cpu1 2 2 2 4000 400 2 2 2 0 0
cpu10 3 3 3 200 25 3 3 3 0 0
intr 0 1 2 3 4 5 6
`
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(10)
	if got := idleTime(stat, &allowed); got != 3.75 {
		t.Errorf("they were idle for %v s, and not 3.75", got)
	}
}
