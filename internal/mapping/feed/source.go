package feed

import (
	"errors"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// ErrBehind means that a source no longer keeps the next change, so its
// follower needs a snapshot.
var ErrBehind = errors.New("too far behind the feed")

// A Source is a copy of the feed that others can follow: a replica's or a
// router's. It holds committed changes only. Its methods are safe for
// concurrent use and return quickly, typically by taking the owner's lock.
type Source interface {
	// Changes is Log.Read. It also returns the source's own revision.
	Changes(dst []Change, after addr.Revision, limit int) (changes []Change, head addr.Revision, ok bool)
	// Snapshot is State.Clone.
	Snapshot() *State
	// StoreID is State.Store.
	StoreID() wire.StoreID
}

// A Batch is one message from a source to its follower.
type Batch struct {
	Store      wire.StoreID
	Changes    []Change      // consecutive; none in a heartbeat
	Head       addr.Revision // the source's own revision
	CatchingUp bool          // the source has restarted, and Head may be far behind
}
