package priority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"perch.example/perch/internal/linux/cgroup"
)

// Under version 1 of cgroups, the kernel rewrites its own code whenever a machine's first cgroup is frozen, and again when its last
// is thawed. Each time it interrupts every core and waits for all of them, which takes over a millisecond of a freeze, and far more
// if a hypervisor has taken a core away. So each mover keeps an empty cgroup frozen, under the name of its own.

// freezerTop is the root of version 1's freezer.
var freezerTop = sync.OnceValues(func() (cgroup.Cgroup, bool) {
	own, _ := cgroup.Of(os.Getpid()) // then none is found
	own = own.Mounted()
	i := slices.IndexFunc(own, func(c cgroup.Cgroup) bool { return slices.Equal(c.Controllers, []string{"freezer"}) })
	if i < 0 {
		return cgroup.Cgroup{}, false
	}
	return own[i].At("/"), true
})

// keepFreezerActive makes the empty cgroup of a mover whose own has some path.
func keepFreezerActive(path string) {
	root, found := freezerTop()
	if !found {
		return
	}
	dir := root.At(path).Dir()
	if os.Mkdir(dir, 0o755) == nil {
		_ = os.WriteFile(filepath.Join(dir, "freezer.state"), []byte("FROZEN"), 0)
	}
}

// sweepFrozen removes the empty cgroups of movers whose own, below movers, have gone. Release 0.7 sweeps only the latter.
func sweepFrozen(movers cgroup.Cgroup) {
	root, found := freezerTop()
	if !found {
		return
	}
	entries, _ := os.ReadDir(root.Dir()) // then the next sweep tries again
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), groupPrefix) {
			continue
		}
		if _, err := os.Stat(movers.At("/" + e.Name()).Dir()); errors.Is(err, fs.ErrNotExist) {
			cgroup.Set{root.At("/" + e.Name())}.Remove()
		}
	}
}
