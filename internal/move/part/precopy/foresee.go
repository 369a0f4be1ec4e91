package precopy

import (
	"maps"
	"slices"
)

// An Outlook says how much of a running tree's memory a move would copy ahead. The freeze copies the rest.
type Outlook struct {
	// Tracked is private memory whose page tables the freeze only scans. Hashed is shared memory that it only hashes.
	Tracked, Hashed uint64
	// Untracked is why no private memory would be tracked, or nil.
	Untracked error
}

// Foresee makes the choices of a first [Source.Scan], but touches no process.
func Foresee(processes []Process, o Options) (Outlook, error) {
	var outlook Outlook
	s, sizes := NewSource(o), measure(processes)
	if !slices.ContainsFunc(sizes, sized.worthTracking) && !slices.ContainsFunc(processes, mayShare) {
		return outlook, nil
	}
	if s.kernel, outlook.Untracked = loadTracking(); outlook.Untracked != nil {
		return outlook, nil
	}
	objects, _, err := s.kernel.findObjects(processes)
	if err != nil {
		return outlook, err
	}
	for views := range maps.Values(objects) {
		outlook.Hashed += views[0].fileSize
	}
	if outlook.Untracked = s.checkNoPins(processes); outlook.Untracked != nil {
		return outlook, nil
	}
	sizes = slices.DeleteFunc(sizes, func(p sized) bool { return !p.worthTracking() })
	// Processes beyond maxHeirs count too, since most of what so many have is shared, and is not copied for each.
	outlook.Tracked, _ = resident(sizes)
	return outlook, nil
}
