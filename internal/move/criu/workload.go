package criu

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// A Tree is what one run of CRIU dumps or restores: a program, or one container of a task.
type Tree struct {
	// Name tells a task's trees apart, and is the same on both machines. It has no slash, and may be empty.
	Name string
	// Root is the id of the first process. At the target it is zero until the restore.
	Root int
	// Container says that the tree has its own root and PID namespace.
	Container bool

	// restorer is the id of the CRIU that waits to restore it, in the memory cgroup that it will have. It may be zero.
	restorer int
	// memoryLimit is that of a container, or zero.
	memoryLimit uint64
	// targetOf07 says that it may go to a host of 0.7.
	targetOf07 bool
	// brake holds it in the freeze.
	brake *brake
	// parking has threads for its brake to take over, and aborted is closed if the move ends meanwhile. Either may be nil.
	parking *trace.Parking
	aborted <-chan struct{}
	// still has its processes while none can run, since listing them takes a look at every thread.
	still []process
	// watches are those on files that it had as its move began.
	watches  []descriptor
	hasRings bool // as findWatches has found
	// databases has what is known of its processes that use SQLite.
	databases *databaseSurvey
	// settings are those of its network namespace, in the freeze.
	settings Settings
	// input is its Dumped.Input, which is known beforehand.
	input string
	// own is a program's Own.
	own func() (func(path string) bool, error)
	// keyring is the session keyring that a program was given.
	keyring int
	// awaitLog returns once all that a stopped container has written is in its log. It is nil for a program.
	awaitLog func(context.Context) error
	// record is perch-runc's, for a container that has an engine.
	record *wrapper.Record
	// socketPath gives where the target has a Unix socket's file, or nothing if no other task could have it.
	socketPath func(socketFile) string
	// ranAt is the latest time at which it is known to have been let run. It is set only while a freeze tries to stop it.
	ranAt *time.Time
}

// viewer returns the process whose root the tree's paths are in. A program's are the mover's, even if it has changed its root.
func (t Tree) viewer() int {
	if t.Container {
		return t.Root
	}
	return os.Getpid()
}

// A Workload is the part of a move that depends on how a task was started. A [Pipeline] calls it, and only the Dumps or
// the Restores of different trees overlap.
type Workload interface {
	// Trees lists what runs at the source. It changes nothing.
	Trees(ctx context.Context, t mover.Task) ([]Tree, error)
	// ReadyDump brings CRIU to the brink of a live move's dump, before the freeze.
	ReadyDump(ctx context.Context, t mover.Task, tree Tree, images Images) error
	// Describe returns what Adopt is given, as JSON.
	Describe(ctx context.Context, t mover.Task) (any, error)
	// Pause gives each tree its brake, and applies that.
	Pause(ctx context.Context, t mover.Task, trees []Tree) error
	// Dump has CRIU write a tree's images, and leaves the tree unable to run. Files that it adds to them travel too.
	// It is never interrupted.
	Dump(ctx context.Context, t mover.Task, tree Tree, images Images) (Dumped, error)

	// Adopt readies the target, and lists the trees that will arrive.
	Adopt(ctx context.Context, t mover.Task, description json.RawMessage) ([]Tree, error)
	// ReadyRestore follows the carriers' first copy in a live move, and nothing changes the tree's files meanwhile. It
	// returns the tree's restorer.
	ReadyRestore(ctx context.Context, t mover.Task, tree Tree, images Images) (int, error)
	// Restore rebuilds a tree, leaves it stopped, and returns its first process. It ends soon after ctx does.
	Restore(ctx context.Context, t mover.Task, tree Tree, images Images) (root int, err error)

	// mend comes before Resume. It undoes what a dump has done, but for the stop, and returns the sleeps to carry on.
	mend(ctx context.Context, t mover.Task) ([]sleep, error)
	// Resume and Discard are a [mover.Mover]'s. continued are restored processes whose parents are still to hear that they were.
	Resume(ctx context.Context, t mover.Task, continued []int) error
	Discard(ctx context.Context, t mover.Task) error
	// Tidy frees what the last move held. It follows Resume, which packets wait for.
	Tidy() error
	// notePath returns the path of a file that outlasts the mover, for the next one to read.
	notePath(name string) string
}

// A Stopper is a Workload that can move cold. Its Adopt readies a fresh start, and its Resume makes one, on either machine.
type Stopper interface {
	// Stop ends the processes as their owner would. It takes the place of Pause and Dump, and no Restore follows.
	Stop(ctx context.Context, t mover.Task) error
}

// A Loader is a Stopper that can prove, before the source lets the task go, that it will start at the target.
type Loader interface {
	// Load follows the carriers. Nothing may run until Resume.
	Load(ctx context.Context, t mover.Task) error
}

// Dumped is what only a dump tells of a tree.
type Dumped struct {
	// Input is CRIU's name for a pipe that a restore replaces with an empty one, if there is one.
	Input string
}

// A Carrier takes something along beside CRIU's images, such as files. Each Send has a stream of its own, which the
// matching Receive reads as it is written. A stream that was cut short ends with an error, and never with io.EOF.
type Carrier interface {
	// Name is the same on both machines, and has no slash.
	Name() string

	// SendAhead runs before the freeze, while the task changes what it sends.
	SendAhead(ctx context.Context, trees []Tree, to io.Writer) error
	// Send runs once no process can, perhaps beside the dump.
	Send(ctx context.Context, trees []Tree, to io.Writer) error

	// ReceiveAhead follows the workload's Adopt. Neither it nor Receive is called if the source lacks this carrier.
	ReceiveAhead(ctx context.Context, trees []Tree, from io.Reader) error
	// Receive ends before the restore begins.
	Receive(ctx context.Context, trees []Tree, from io.Reader) error

	// Keep says that this machine's copy runs: the target's after a move, or the source's after an abort.
	Keep() error
	// Discard says that this machine's copy has ended, perhaps with no move at all. Both may be repeated.
	Discard(fate mover.Fate) error
}

// A Repeater is a Carrier that copies in rounds, until the freeze.
type Repeater interface {
	// SendAgain sends what has changed since SendAhead or the last SendAgain. One more ReceiveAhead reads them all.
	SendAgain(ctx context.Context, trees []Tree, to io.Writer) error
	// LetGo comes before the workload is stopped, since a runtime then unmounts its files.
	LetGo()
}
