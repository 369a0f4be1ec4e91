package handoff

import (
	"cmp"
	"time"

	"perch.example/perch/internal/version"
)

// Version returns the cluster version, as last heard. Hosts hear of a rise at different times, so it limits what this
// one writes and sends, and never what it accepts. It may be called from any goroutine.
func (k *Keeper) Version() version.Number { return version.Number(k.version.Load()) }

// Version is the keeper's.
func (p *Port) Version() version.Number { return p.task.keeper.Version() }

// followed returns the version that a restored store must catch up with. That store's own probes do not lower it.
func (k *Keeper) followed() version.Number {
	if k.saved.wentBack {
		return k.saved.heard
	}
	return k.Version()
}

func (k *Keeper) hearVersion(to version.Number, fresh bool) {
	if s := &k.saved; fresh && to != 0 && to != s.heard || to > k.Version() {
		s.heard, s.due = to, s.due || to != cmp.Or(s.heard, k.Version())
		s.wentBack = s.wentBack && to < k.Version()
	}
	if to > k.Version() {
		k.version.Store(uint32(to))
		k.saved.due = true
	}
}

// oldClusterLogEvery keeps the store's repeats of its orders from filling the log.
const oldClusterLogEvery = time.Minute

// refuseOldCluster says why the host ignores the store. Its tasks run on, and the store counts it as unreachable.
func (k *Keeper) refuseOldCluster(now time.Time, why error) {
	if now.Sub(k.reporter.refusedAt) >= oldClusterLogEvery {
		k.reporter.refusedAt = now
		k.cfg.Logger.Error("this host takes no orders", "error", why)
	}
}

// A VersionNote keeps a cluster version that is later than the saved state's format, so that a restored store can learn it.
type VersionNote struct {
	Version version.Number
	// Token changes with each restore, which is the only way for the version to fall.
	Token uint64
}

// noteVersion leaves a failure to the next save. Nothing waits for the note, since the store's orders have the version too.
func (k *Keeper) noteVersion() {
	note := VersionNote{cmp.Or(k.saved.heard, k.Version()), k.token()}
	if note != k.saved.noted && k.cfg.Journal.SaveVersion(note) == nil {
		k.saved.noted = note
	}
}

// Follows returns the cluster version as of a saved state.
func (s *Saved) Follows(note VersionNote) version.Number {
	if note.Token != max(s.Incarnation, s.counted) {
		return s.Version
	}
	return max(s.Version, min(note.Version, version.Latest))
}
