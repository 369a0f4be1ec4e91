package fileids

import (
	"bytes"
	"os"
	"slices"
)

// A standby's workers are forked from it long before the freeze. If it has the new IDs by then, they share its pages as their sources
// do, and [Translate] finds nothing left to write. But its memory is that of a running process, whose list may have been read torn.
// So the freeze takes back whatever was written to a place that has turned out to hold no ID.

// Ahead has the IDs that have been written before the freeze.
type Ahead []edit

// worthwhileGrowth is the least that any tree may grow by. Below it, nothing is written ahead.
const worthwhileGrowth = 1 << 20

// WriteAhead takes a standby that is about to be forked so many times. It writes only the IDs that could mislead. It does nothing if
// the list cannot be read, since Translate has the last word.
func (a *Ahead) WriteAhead(pid, forks int) error {
	loader, err := findLoader(pid, false)
	if err != nil || loader.First == 0 {
		return nil
	}
	planned, err := List{pid, loader}.plan()
	if err != nil {
		return nil
	}
	for i := range planned.all { // They are about to be.
		planned.all[i].shared = true
	}
	planned, err = planned.needed()
	if err != nil || planned.growth()*uint64(forks) < worthwhileGrowth {
		return nil
	}
	*a = append(*a, planned.all...)
	return planned.apply()
}

// Retract takes any process of the tree, once its memory is that of its frozen source.
func (a Ahead) Retract(pid int) error {
	loader, err := findLoader(pid, false)
	if err != nil {
		return err
	}
	p, err := openProcess(pid, os.O_RDWR)
	if err != nil {
		return err
	}
	defer p.close()
	holdsID := map[uint64]bool{}
	err = p.eachLibrary(loader.First, int(loader.Offset)+idSize, func(at uint64, _ []byte, _ area) (bool, error) {
		holdsID[at+loader.Offset] = true
		return false, nil
	})
	if err != nil {
		return err
	}
	for _, one := range slices.Backward(a) { // A later one may have replaced an earlier one.
		if holdsID[one.at] || !bytes.Equal(p.read(one.at, idSize), one.now.bytes()) {
			continue
		}
		if _, err := p.memory.WriteAt(one.stale.bytes(), int64(one.at)); err != nil {
			return err
		}
	}
	return nil
}
