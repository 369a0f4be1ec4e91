package state

import (
	"cmp"
	"slices"
	"sort"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
)

// kindIndex holds the kinds and tenants of all tasks as runs of identifiers, since tasks that are created
// together are mostly alike. A run never changes in place, so snapshots share them.
type kindIndex struct {
	runs   []kindRun
	pruned int // how many runs the last pruning left
}

// A kindRun lasts until the next one starts.
type kindRun struct {
	first addr.ID
	class
}

// A class is what a task is, and whose.
type class struct {
	kind   string
	tenant addr.Tenant
}

func classOf(c census.Copy) class { return class{c.Kind, c.Tenant} }

func codeKindRun(c *codec, r *kindRun) {
	number(c, &r.first)
	text(c, &r.kind)
	added(c, edition3, func() { codeTenant(c, &r.tenant) })
}

// Kind returns the kind of a task that exists.
func (m *Machine) Kind(id addr.ID) string { return m.kinds.of(id).kind }

func (k *kindIndex) of(id addr.ID) class {
	runs := k.runs
	if i := sort.Search(len(runs), func(i int) bool { return runs[i].first > id }); i > 0 {
		return runs[i-1].class
	}
	return class{}
}

// setKind gives a class to the tasks from first on.
func (m *Machine) setKind(first addr.ID, c class) {
	k := &m.kinds
	if n := len(k.runs); n == 0 || k.runs[n-1].class != c {
		k.runs = append(k.runs, kindRun{first, c})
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
		if stands && (len(runs) == 0 || runs[len(runs)-1].class != r.class) {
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
		m.setKind(r.first, r.class)
	}
	for _, t := range tasks {
		m.noteTenant(t.tenant)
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
		if used := i+1 == len(old) || next < old[i+1].first; used && (len(kept) == 0 || kept[len(kept)-1].class != r.class) {
			kept = append(kept, r)
		} else {
			m.sum -= hash(m, 0, &old[i], codeKindRun)
		}
	}
	m.kinds.runs, m.kinds.pruned = kept, len(kept)
}
