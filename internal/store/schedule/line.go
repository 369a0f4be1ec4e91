package schedule

import (
	"cmp"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// A Candidate is a task that a drain has yet to start.
type Candidate struct {
	Task   addr.ID
	Kind   string
	Source *Host
	Group  *Gate // nil if it has none
	Order  uint32
	// Bytes is the task's size, if it has one.
	Bytes uint64
	// Unpaced ones go first, and pass Over and Rest.
	Unpaced bool

	host  state.HostID // the source's, so that comparing follows no pointer
	round int          // the turn of its source in which it starts
	void  bool         // a later candidate stands for the task
}

// LargeTask is the size in bytes above which tasks start first, by size, since a drain lasts until its largest task has gone.
// The others only differ by chance, and keep their sources' turns.
const LargeTask = 256 << 20

// A line is a heap of candidates, with the next to start first.
type line []*Candidate

func (q line) Len() int      { return len(q) }
func (q line) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *line) Push(x any)   { *q = append(*q, x.(*Candidate)) }

func (q line) Less(i, j int) bool {
	a, b := q[i], q[j]
	switch {
	case a.Unpaced != b.Unpaced:
		return a.Unpaced
	case a.Order != b.Order:
		return a.Order < b.Order
	case a.Bytes != b.Bytes && max(a.Bytes, b.Bytes) > LargeTask:
		return a.Bytes > b.Bytes
	case a.round != b.round:
		return a.round < b.round
	}
	return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.Task, b.Task)) < 0
}

func (q *line) Pop() any {
	last := len(*q) - 1
	c := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return c
}
