package criu

import (
	"cmp"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"golang.org/x/sys/unix"
)

// CRIU learns how a mapped file was opened from the mode of its link in /proc/PID/map_files. But that link keeps the mode of
// whichever mapping was first looked up at its addresses. So a mapping that has taken another's place would gain the right
// to write, or lose it. This file corrects the images.

// mappingModes has how the file of each shared mapping was opened, by the id that its process has for itself and then by
// its first address.
type mappingModes map[int]map[uint64]uint32

// readMappingModes is for a tree that cannot run.
func readMappingModes(tree Tree) (mappingModes, error) {
	all, view := mappingModes{}, &hiddenView{tree: tree}
	err := tree.eachProcess(func(pid int, s status) error {
		mappings, err := subject{descriptor{pid: pid}, view, nil}.mappings()
		modes := map[uint64]uint32{}
		for _, m := range mappings {
			if m.Shared && m.OpenedForWriting() {
				modes[m.Start] = unix.O_RDWR
			} else if m.Shared {
				modes[m.Start] = unix.O_RDONLY
			}
		}
		if len(modes) > 0 {
			all[s.ownID] = modes
		}
		return err
	})
	return all, cmp.Or(view.err, err)
}

// putIn follows the dump.
func (all mappingModes) putIn(images Images) error {
	for process, modes := range all {
		if err := editEntries(images.areas(process), func(image *mm.MmEntry) error {
			for _, e := range image.Vmas {
				if mode, shared := modes[e.GetStart()]; shared && e.Fdflags != nil {
					e.Fdflags = &mode
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
