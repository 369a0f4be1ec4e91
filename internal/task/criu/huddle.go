package criu

import (
	"golang.org/x/sys/unix"
	"os"
	"strings"
)

func exp(s string) bool { return strings.Contains(os.Getenv("EXP"), s) }
func pinTo(cpu int, tids ...int) {
	var s unix.CPUSet
	if cpu < 0 {
		unix.SchedGetaffinity(os.Getpid(), &s)
	} else {
		s.Set(cpu)
	}
	for _, t := range tids {
		unix.SchedSetaffinity(t, &s)
	}
}
func (t Tree) tids() (all []int) {
	t.eachProcess(func(pid int, _ status) error { x, _ := threadsOf(pid); all = append(all, x...); return nil })
	return
}
