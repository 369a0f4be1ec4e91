package router

import (
	"cmp"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/aliases"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A view is what the core shares with its lanes and its followers. Only the core writes to it, so the
// core reads it without the lock.
type view struct {
	mu    sync.RWMutex
	state *feed.State
	log   *feed.Log
	mode  Mode
	until time.Time // when mode lapses, unless the core has run again
	// vouched is until when a source stands behind the table, by way of a host.
	vouched time.Time
	trust   trust

	// These need no lock.
	forward   Forward
	questions dnsCounts
	aliases   aliases.Registry
}

func newView(state *feed.State, logSize int) *view {
	if state == nil {
		state = feed.NewState()
	}
	return &view{state: state, log: feed.NewLog(cmp.Or(logSize, feed.DefaultLogSize), state.Revision())}
}

// Changes implements feed.Source.
func (v *view) Changes(dst []feed.Change, after addr.Revision, limit int) ([]feed.Change, addr.Revision, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	changes, ok := v.log.Read(dst, after, limit)
	return changes, v.state.Revision(), ok
}

// Snapshot implements feed.Source.
func (v *view) Snapshot() *feed.State {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.state.Clone()
}

// StoreID implements feed.Source.
func (v *view) StoreID() wire.StoreID {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.state.Store()
}

func (v *view) adopt(store wire.StoreID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.state.SetStore(store)
}

func (v *view) clusterVersion() version.Number {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.state.Version()
}

// raiseVersion takes the store's word on the cluster version. It is saved with the table.
func (v *view) raiseVersion(to version.Number) {
	if to = min(to, version.Latest); to > v.state.Version() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.state.RaiseVersion(to)
	}
}

func (v *view) advance(change feed.Change) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.state.Apply(change); err != nil {
		return err
	}
	if v.log.Append(change); change.Kind == feed.TaskFound {
		v.aliases.Reset()
	}
	return nil
}

func (v *view) replace(state *feed.State) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if state.Store() == v.state.Store() { // the router that it comes from may not have heard
		state.RaiseVersion(v.state.Version())
	}
	v.state = state
	v.aliases.Reset()
	v.log.Reset(state.Revision())
}

func (v *view) setMode(mode Mode, until time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.mode, v.until = mode, until
}

func (v *view) vouch(until time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.vouched = until
}

func (v *view) setTrust(t trust) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.trust = t
}

// modeAt keeps a router that was paused from answering the packets that waited in its socket, before any
// timer has told it how long it was away.
func (v *view) modeAt(now time.Time) Mode {
	if now.After(v.until) {
		return CatchingUp
	}
	return v.mode
}
