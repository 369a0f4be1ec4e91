//go:build amd64

package standby

import "errors"

// writeLibraryIDs gives each standby that is about to be forked many times the numbers of its libraries' copies. The caller of Receive
// would otherwise write them into every worker, whose pages would then be its own.
func (tree *StandbyTree) writeLibraryIDs(births []birth) error {
	const fewestForks = 4
	forks := map[int]int{}
	for _, b := range births {
		if b.Program == "" {
			forks[b.Forker]++
		}
	}
	for id, count := range forks {
		forker := tree.byID[id]
		if tree.frozen || count < fewestForks || forker == nil || forker.failure != nil {
			continue
		}
		if err := tree.libraryIDs.WriteAhead(forker.pid, count); err != nil {
			return err
		}
	}
	return nil
}

// retractLibraryIDs follows the last pages of every process.
func (tree *StandbyTree) retractLibraryIDs() error {
	if !tree.frozen || len(tree.libraryIDs) == 0 {
		return nil
	}
	return errors.Join(tree.each(tree.all, func(t *Standby) error { return tree.libraryIDs.Retract(t.pid) })...)
}
