package handoff

import "perch.example/perch/internal/version"

// Version returns the cluster version, as last heard. Hosts hear of a rise at different times, so it limits what this
// one writes and sends, and never what it accepts. It may be called from any goroutine.
func (k *Keeper) Version() version.Number { return version.Number(k.version.Load()) }

// Version is the keeper's.
func (p *Port) Version() version.Number { return p.task.keeper.Version() }

func (k *Keeper) raiseVersion(to version.Number) {
	if to > k.Version() {
		k.version.Store(uint32(to))
		k.saved.due = true
	}
}
