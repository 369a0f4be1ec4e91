package state

import (
	"cmp"
	"errors"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/table"
)

// doubtTail lets a state that was vouched for deny nothing by the entries that may never have committed. What they
// added is kept, since it may have been confirmed. It returns where they gave hosts up.
func (im *image) doubtTail(sure certainty) (hosts []addr.Locator, err error) {
	if sure.account == "" {
		return nil, nil
	}
	_, then, err := census.Parse([]byte(sure.account))
	if then == nil || then.ID > im.feed.Table().Last() {
		return nil, errors.Join(errors.New("the state before the vouch is unreadable"), err)
	}
	im.doubtOutcomes(sure)
	im.doubtTasks(then)
	for i := range im.hosts {
		h := &im.hosts[i]
		if h.Incarnation > uint64(sure.revision) { // the lost history may have given it a lower one, which this would fence
			h.Incarnation = 1
		}
		if h.Fenced.Incarnation > uint64(sure.revision) {
			h.Fenced = FencedIncarnation{}
		}
	}
	return then.Hosts, nil
}

// doubtTasks undoes the losses, restarts and deletions since an earlier state, so that the hosts decide. The lost history may
// have given the identifiers since then to other tasks, so those keep no kind or name.
func (im *image) doubtTasks(then *census.Router) {
	tasks := im.feed.Table()
	var kinds []kindRun
	added := []census.Run{{First: then.ID + 1, Last: tasks.Last()}}
	if im.edition >= edition4 { // an earlier timeline may have left tasks unknown
		added = knownAmong(then.Unseen(), tasks)
	}
	runs := slices.Concat(then.Tasks, added)
	slices.SortFunc(runs, func(a, b census.Run) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		for id := run.First; id <= run.Last && !tasks.Missing(id); id++ {
			t, status := tasks.Get(id)
			if t.Version <= then.Revision {
				continue
			}
			if epoch := then.EpochOf(id); status != table.Present || t.Epoch != epoch {
				tasks.Overwrite(addr.Mapping{ID: id, Version: t.Version, Epoch: epoch})
			}
			if status != table.Present || !then.Has(id) {
				kinds = append(kinds, kindRun{id, class{kind: UnknownKind}})
				im.feed.Names().Set(id, "")
			}
		}
	}
	im.kinds.runs = im.kinds.with(kinds)
}

// knownAmong returns the parts of some runs, which are in order, that a table has issued and does not miss.
func knownAmong(runs []census.Run, tasks *table.Table) (known []census.Run) {
	next := addr.ID(1)
	keep := func(last addr.ID) {
		for ; len(runs) > 0; runs = runs[1:] {
			if part := (census.Run{First: max(next, runs[0].First), Last: min(last, runs[0].Last)}); part.First <= part.Last {
				known = append(known, part)
			}
			if runs[0].Last > last {
				return
			}
		}
	}
	for first, last := range tasks.MissingRuns() {
		keep(first - 1)
		next = last + 1
	}
	keep(tasks.Last())
	return known
}

// doubtOutcomes makes those of the entries that may never have committed unknown. A drain's is judged when it is read.
func (im *image) doubtOutcomes(sure certainty) {
	if sure.account == "" {
		return
	}
	drains := make(map[Key]bool, len(im.drains))
	for i := range im.drains {
		drains[im.drains[i].Key()] = true
	}
	unknown, c := TooLate, codec{}
	codeOutcome(&c, &unknown)
	var records paged[record]
	for i := im.records.first; i < im.records.end; i++ {
		rec := *im.records.at(i)
		if rec.at >= sure.clock && !drains[rec.key] {
			if o, _ := rec.decode(); rec.at > sure.clock || o.Revision > sure.revision { // rebuild checks those that stay
				rec.outcome = string(c.out)
			}
		}
		records.push(rec)
	}
	im.records = records
}
