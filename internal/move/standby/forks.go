//go:build amd64

package standby

import (
	"maps"
	"os"
	"slices"

	"perch.example/perch/internal/move/part/precopy"
)

// This file says what a standby that is a fork has of its forker's memory.

func forkedAreas(all []area) []area {
	return slices.DeleteFunc(slices.Clone(all), func(a area) bool { return a.Flags&vmDontFork != 0 })
}

// unforked returns the spans whose pages a fork of the standby lacks.
func (s *Source) unforked() (all []precopy.Span) {
	for i := range s.areas {
		if r := &s.areas[i]; r.Flags&(vmDontFork|vmWipeOnFork) != 0 {
			all = append(all, precopy.Span{Start: r.Start, End: r.End})
		}
	}
	return all
}

func (k *areaKind) inherit(from kind) {
	forker := from.(*areaKind)
	k.previous = forkedAreas(forker.previous)
	k.files = sourceFiles{known: maps.Clone(forker.files.known), changed: maps.Clone(forker.files.changed)}
}

func (f *targetFiles) clone() targetFiles {
	copied := *f
	copied.all = make(map[fileID]*targetFile, len(f.all))
	for id, file := range f.all {
		copied.all[id] = new(*file)
	}
	return copied
}

// checkStaysShared refuses a tree whose standbys would take much more memory than it does. A fork has only one forker, so it
// cannot share some pages with its parent and others with a sibling. CRIU can. The newborn are compared with their parents, and
// with their eldest and their next siblings. Those may be the children of other threads, from which they could not be forked.
func (tree *SourceTree) checkStaysShared(born []*Source) error {
	if tree.frozen || tree.isTrial { // One that is new in the freeze has only just been forked.
		return nil
	}
	_ = atOnce(born, func(newborn **Source) error { // It cannot fail.
		if s := *newborn; s.failure == nil {
			s.unshared = s.writes.Unshared(tree.nearestElders(s))
		}
		return nil
	})
	const mostShare = 25
	var unshared, largest uint64
	for _, s := range tree.all {
		unshared, largest = unshared+s.unshared, max(largest, s.writes.Held())
	}
	if unshared > max(negligibleCopies(len(tree.all)), largest/mostShare) {
		return refuse("they share %d MiB that their standbys cannot", unshared>>20)
	}
	return nil
}

func (tree *SourceTree) nearestElders(s *Source) []*precopy.Writes {
	all := []*precopy.Writes{s.parent.writes}
	for _, other := range tree.all[:slices.Index(tree.all, s)] {
		if other.parent == s.parent && runOneImage(other.relative, s.relative) {
			all = append(all[:min(len(all), 2)], other.writes)
		}
	}
	return all
}

// negligibleCopies is how many bytes a tree's standbys may have more than it. Every parent writes some pages after its forks.
func negligibleCopies(processes int) uint64 { return max(8<<20, uint64(processes)*256<<10) }

// noteCopying is for pages that the standby is about to be given afresh, as when their area is mapped again. It refuses once too
// many of those were shared with other standbys.
func (t *Standby) noteCopying(spans []precopy.Span) error {
	if len(t.tree.all) == 1 || len(spans) == 0 {
		return nil
	}
	pagemap, err := os.Open(procPath(t.pid, "pagemap"))
	if err != nil {
		return err
	}
	defer func() { _ = pagemap.Close() }()
	bytes := precopy.CountShared(pagemap, spans)
	t.unshared += bytes
	if all := t.tree.unshared.Add(int64(bytes)); uint64(all) > negligibleCopies(len(t.tree.all)) {
		return refuse("its processes share over %d MiB that their standbys cannot", all>>20)
	}
	return nil
}
