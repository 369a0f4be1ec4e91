package state

import (
	"cmp"
	"slices"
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
func (m *Machine) Kind(id addr.ID) string { return m.kinds.of(id) }

func (k *kindIndex) of(id addr.ID) string {
	runs := k.runs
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

// with returns the runs after single tasks, which are in order, have been given other kinds.
func (k *kindIndex) with(tasks []kindRun) (runs []kindRun) {
	changed := slices.Clone(k.runs)
	for _, t := range tasks {
		changed = append(changed, kindRun{t.first + 1, k.of(t.first + 1)})
	}
	changed = append(changed, tasks...)
	slices.SortStableFunc(changed, func(a, b kindRun) int { return cmp.Compare(a.first, b.first) })
	for i, r := range changed {
		stands := i+1 == len(changed) || changed[i+1].first != r.first
		if stands && (len(runs) == 0 || runs[len(runs)-1].kind != r.kind) {
			runs = append(runs, r)
		}
	}
	return runs
}

// changeKinds copies the runs, and is only for tasks that a restore left without a kind.
func (m *Machine) changeKinds(tasks ...kindRun) {
	old, changed := m.kinds.runs, m.kinds.with(tasks)
	for i := range old {
		m.sum -= hash(m, 0, &old[i], codeKindRun)
	}
	m.kinds.runs = nil
	for _, r := range changed {
		m.setKind(r.first, r.kind)
	}
}

// pruneKinds drops the runs whose tasks are all deleted, each time that the runs have doubled.
func (m *Machine) pruneKinds() {
	old := m.kinds.runs
	if len(old) < 2*m.kinds.pruned+64 {
		return
	}
	kept := make([]kindRun, 0, len(old))
	var next addr.ID // the first task at or after the run's start
	for i, r := range old {
		if next < r.first {
			next = ^addr.ID(0)
			for t := range m.feed.Table().From(r.first) {
				next = t.ID
				break
			}
		}
		if used := i+1 == len(old) || next < old[i+1].first; used && (len(kept) == 0 || kept[len(kept)-1].kind != r.kind) {
			kept = append(kept, r)
		} else {
			m.sum -= hash(m, 0, &old[i], codeKindRun)
		}
	}
	m.kinds.runs, m.kinds.pruned = kept, len(kept)
}
