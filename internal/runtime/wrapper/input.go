package wrapper

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
)

// InputHasEnded reports whether a running container was given a pipe for its input, and its runtime has since closed that.
func (r *Record) InputHasEnded() (bool, error) {
	state, err := r.Runtime.ReadState(r.ID)
	if err != nil || len(state.Streams) == 0 || !strings.HasPrefix(state.Streams[0], "pipe:") {
		return false, err
	}
	parent, err := parentOf(cmp.Or(r.StandIn(), r.Root()))
	if err != nil {
		return false, err
	}
	dir := fmt.Sprintf("/proc/%d/fd/", parent)
	descriptors, err := os.ReadDir(dir)
	writesIt := func(descriptor os.DirEntry) bool { // A shim keeps the reading end for good. A link's mode tells the two apart.
		target, _ := os.Readlink(dir + descriptor.Name())
		link, closed := descriptor.Info()
		return target == state.Streams[0] && closed == nil && link.Mode()&0o200 != 0
	}
	return err == nil && !slices.ContainsFunc(descriptors, writesIt), err
}
