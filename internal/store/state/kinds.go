package state

import (
	"sort"

	"perch.example/perch/addr"
)

// kindIndex holds the kinds of all tasks as runs of identifiers, since tasks that are created
// together are mostly alike. A run never changes in place, so snapshots share them.
type kindIndex struct {
	runs   []kindRun
	pruned int // how many runs the last pruning left
}

// A kindRun lasts until the next one starts.
type kindRun struct {
	first addr.ID
	kind  string
}

func codeKindRun(c *codec, r *kindRun) {
	number(c, &r.first)
	text(c, &r.kind)
}

// Kind returns the kind of a task that exists.
func (m *Machine) Kind(id addr.ID) string {
	runs := m.kinds.runs
	if i := sort.Search(len(runs), func(i int) bool { return runs[i].first > id }); i > 0 {
		return runs[i-1].kind
	}
	return ""
}

// setKind gives a kind to the tasks from first on.
func (m *Machine) setKind(first addr.ID, kind string) {
	k := &m.kinds
	if n := len(k.runs); n == 0 || k.runs[n-1].kind != kind {
		k.runs = append(k.runs, kindRun{first, kind})
		m.sum += hash(m, 0, &k.runs[n], codeKindRun)
	}
}

// pruneKinds drops the runs whose tasks are all deleted, each time that the runs have doubled.
func (m *Machine) pruneKinds() {
	old := m.kinds.runs
	if len(old) < 2*m.kinds.pruned+64 {
		return
	}
	m.kinds.runs = nil
	var next addr.ID // the first task at or after the run's start
	for i, r := range old {
		m.sum -= hash(m, 0, &old[i], codeKindRun)
		if next < r.first {
			next = ^addr.ID(0)
			for t := range m.feed.Table().From(r.first) {
				next = t.ID
				break
			}
		}
		if i+1 == len(old) || next < old[i+1].first {
			m.setKind(r.first, r.kind)
		}
	}
	m.kinds.pruned = len(m.kinds.runs)
}
