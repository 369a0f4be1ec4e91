package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

// StateMachine is what the log replicates. Its methods run on the Core's thread
// unless they say otherwise. Its contents may be shown to others only while
// State.Serving holds: at other times it may hold commands that never commit.
type StateMachine interface {
	// Apply executes one command, deterministically. It may keep but not change
	// command. The result goes to the proposer, if that is this replica. A result
	// that is an error says that the command cannot be read, and stops the replica.
	Apply(index uint64, command []byte) (result any)
	// Snapshot captures the present state cheaply. The function it returns is
	// called at most once, on another goroutine, while Apply goes on.
	Snapshot() (write func(io.Writer) error)
	// Restore decodes a snapshot on another goroutine, without touching the live
	// state. If install is called, on the Core's thread, it replaces that state.
	Restore(r io.Reader) (install func(), err error)
	// Digest hashes the state. It is called after every Apply, so it must be kept
	// incrementally, and Restore must work it out afresh from the data.
	Digest() uint64
	// Revision counts changes. Core.Witness is compared with it, and it measures
	// how much work has been done since messages last had their turn.
	Revision() uint64
}

// A Rewinder is a StateMachine that can make up for commits that are missing from it.
type Rewinder interface {
	// Mark changes nothing. The function that it returns says that commits may be missing, and that what has been applied
	// since may never have committed. That is called on one replica, whose snapshot then founds an era, so it must show in snapshots.
	Mark() (rewind func())
	// Rewound reports whether the machine has yet to make up for that.
	Rewound() bool
}

// A Watched is a StateMachine that knows whether there are routers, which would notice if the store grew.
type Watched interface{ HasRouters() bool }

// A Preparer is a StateMachine with commands that take too long for the Core's thread.
type Preparer interface {
	// Prepare is asked before each command, and again after the work that it returns has run on another goroutine.
	// Nothing is applied meanwhile. The work only makes Apply faster, which must do the same without it.
	Prepare(command []byte) (work func())
}

// Env is how a Core acts on the world. Neither method may block or call the Core.
type Env interface {
	// Send passes a message to Core.Receive at another replica. It may be lost,
	// delayed, repeated or reordered. The message is never changed afterwards.
	Send(to addr.Locator, message []byte)
	// Go runs work, which blocks on the disk, off the Core's thread, and then done
	// on it. Jobs may run in any order, or at once.
	Go(work func(), done func(now time.Time))
}

// CoreConfig configures a Core.
type CoreConfig struct {
	Self addr.Locator
	// ClusterID names the cluster in the log. A log that names another is not used.
	ClusterID string
	// RefuseUnnamed refuses a log that names none, since a majority of those could be another cluster's.
	RefuseUnnamed bool
	// Peers says where to look for the other replicas; it may include Self. Who is
	// a member is recorded in the log.
	Peers   []addr.Locator
	Machine StateMachine
	// Data is the durable directory. Runtime must outlive the process but not the
	// boot, and must never be copied or restored along with Data.
	Data, Runtime vfs.FS
	// Boot names the machine's present boot; a mark from another proves nothing.
	Boot string
	// Uptime reads a clock that nothing sets, and that stands while the machine does. With none, a replica that lags
	// cannot tell that another's machine was reverted.
	Uptime func() time.Duration
	// OnChange, if set, is called on the Core's thread whenever State changes.
	OnChange func(now time.Time, s State)
	// SnapshotBytes is the least growth of the log between snapshots; 0 means 16 MiB.
	SnapshotBytes int64
	Rand          *rand.Rand
	Logger        *slog.Logger
}

// State is what the owner of the state machine acts on.
type State struct {
	// Serving: the state machine holds only committed commands and has caught up.
	Serving bool
	// Leading: this replica leads and has applied all that earlier leaders committed.
	Leading bool
	// Leader is where the leader is thought to be, or 0.
	Leader addr.Locator
	Term   uint64
}

// MaxCommand is the size of the largest command.
const MaxCommand = 16 << 20

var (
	// ErrRefused is wrapped by every error that means "nothing was proposed, so it
	// will never happen".
	ErrRefused = errors.New("refused")
	// ErrNotLeader means that another replica should be asked; see State.Leader.
	ErrNotLeader = fmt.Errorf("%w: this replica is not the leader", ErrRefused)
	// ErrNoMajority means that a majority did not answer the leader in time.
	ErrNoMajority = fmt.Errorf("%w: no majority of replicas answers", ErrRefused)
	// ErrBusy means that too much is already waiting to commit.
	ErrBusy = fmt.Errorf("%w: too many commands are waiting", ErrRefused)
	// ErrUnknown means that the command was proposed and may yet commit.
	ErrUnknown = errors.New("outcome unknown: leadership was lost after proposing")

	// ErrDiverged is wrapped by Core.Err when the replica's state is not what it should be.
	ErrDiverged = errors.New("this replica's state has diverged")
	// ErrClosed is Core.Err after Close.
	ErrClosed = errors.New("the replica is closed")
)
