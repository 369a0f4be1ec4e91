//go:build amd64

package standby

import (
	"bufio"
	"encoding/gob"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// format changes whenever the stream does.
const format = 1

// streamBuffer holds a whole last round of a small process, so that it takes few writes. A chunk of pages is larger, and so
// passes by without being copied.
const streamBuffer = 128 << 10

// childBuffer is that of every other process, and of their frames.
const childBuffer = 32 << 10

// A preface is what the target needs to start the standby.
type preface struct {
	Format int
	// Kinds are the source's, as kindNames gives them.
	Kinds []string
	Identity
	VDSO   sourceVDSO
	Origin memoryOrigin
}

// SourceOptions are a caller's parts of a move.
type SourceOptions struct {
	// Streams has what /proc calls the standard input, output and error that the task was started with, such as "pipe:[7]".
	// For each that it still has, the standby keeps its launcher's. One without a name is carried like any other file.
	Streams [streamCount]string
	// Contained says that the task is a container's. Any other must share the same namespaces with its parent at both ends.
	Contained bool
	// Alone refuses a process that has a child.
	Alone bool
	// Company, unless it is nil, is shared with the task's other trees, and the caller must check it.
	Company *Company
	// CarriesSegments says that the task has an IPC namespace of its own, so the System V segments that it has attached can move
	// with it. Any others are the caller's to find, by [SourceTree.Segments].
	CarriesSegments bool
	// StreamsContents says that the target takes the contents of nameless files in pieces, as it does from 0.8 on.
	StreamsContents bool
	// BeforeRepair is called in the freeze before a socket is put into repair mode, which only reading unacknowledged data
	// needs. From then until Freeze returns, the caller must see to it that its own death neither lets the process run nor
	// leaves that mode on. Without it such a connection is refused.
	BeforeRepair func() error
	// AwaitMemory, unless it is nil, returns once the caller has made its last change to the frozen task's memory.
	AwaitMemory func() error
	// Parking, unless it is nil, may have threads that the stop is to take over.
	Parking *trace.Parking
}

func (o *SourceOptions) awaitMemory() error {
	if o.AwaitMemory == nil {
		return nil
	}
	return o.AwaitMemory()
}

// A Source is one running process's end of a move.
type Source struct {
	engine  *Engine
	options SourceOptions
	tree    *SourceTree
	pid     int
	pidfd   int
	// relative is the process as the last round found it.
	relative *relative
	// parent is nil for the first process. parentThread is nil unless the process is the child of another thread than its first.
	parent       *Source
	parentThread *sourceThread
	birth        birth
	program      string
	vdso         sourceVDSO

	// givenProcessors are those that the first process's host gave it.
	givenProcessors processorSet

	// unshared counts the bytes that its standby has for itself, though it shared them at its birth.
	unshared uint64

	// writes is nil in a trial.
	writes  *precopy.Writes
	stages  []stage
	stream  *bufio.Writer
	encoder *gob.Encoder
	// failure has cut its stream short. Its standby is then made afresh in the next round, if the move goes on.
	failure error

	// stoppedAt is later than any reading that the frozen process has made.
	stoppedAt Clocks
	// hasAwaitedAIO says that the stop has waited for its asynchronous I/O.
	hasAwaitedAIO bool

	rings []sourceRing
	// watchedPaths has "" for an inode that has been sought in vain. watchers are the inotify descriptors that rounds have met.
	watchedPaths map[watchedInode]string
	watchers     map[int]bool

	// The rest is this round's, and is left by each kind for the later ones.
	frozen      bool
	observation *observation
	packetClock uint32
	process     processRecord
	threads     sourceThreads
	survey
	areas     []areaRecord
	private   []precopy.Private
	emptied   []precopy.Span
	changes   precopy.Changes
	pageBytes uint64
	views     []sharedView
	// deathSignal is what a child has asked for at its parent's death.
	deathSignal uint64
	guests      []guest
	streamed    []streamedFile
}

func (tree *SourceTree) newSource(r *relative, parent *Source) *Source {
	s := &Source{
		engine: tree.engine, options: tree.options, tree: tree, pid: r.pid, pidfd: -1, relative: r, parent: parent,
		stages: newStages(), frozen: tree.frozen,
	}
	size := streamBuffer
	if parent != nil {
		size, s.givenProcessors = childBuffer, parent.givenProcessors
		if r.parentThread != r.parent.id() {
			s.parentThread = parent.threads.byID[r.parentThread]
		}
	}
	s.stream = bufio.NewWriterSize(processOutlet{tree.link, r.id()}, size)
	s.encoder = gob.NewEncoder(s.stream)
	return s
}

// open reads what the process's standby must have from its start, and begins to follow its writes. That stops a running process for
// a moment.
func (s *Source) open() (err error) {
	if s.pidfd, err = unix.PidfdOpen(s.pid, 0); err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	s.vdso.Original = s.engine.vdsoImage
	if s.vdso.Tasks, _, err = readVDSO(s.pid); err != nil {
		return inKind("vDSO", err)
	}
	trace.EraseFinisher(s.vdso.Tasks.Image, s.vdso.Original) // Otherwise a child that has one could not be forked. See finisherKind.
	state, err := s.readProcess()
	if err != nil {
		return inKind("process", err)
	}
	s.program = state.Program
	switch {
	case s.tree.isTrial:
	case s.frozen:
		s.writes, err = precopy.ReadFrozen(s.pid)
	default:
		s.writes, err = precopy.FollowWrites(s.pid)
	}
	return err
}

func (s *Source) put(value any) error { return s.encoder.Encode(value) }

// putNow is put for something that the target should start on while the source goes on.
func (s *Source) putNow(value any) error {
	if err := s.put(value); err != nil {
		return err
	}
	return s.stream.Flush()
}

func (s *Source) runStage(stage int) error {
	s.frozen = s.tree.frozen
	return eachKind(s.stages[stage].kinds, ifFrozen(s.frozen && s.parent == nil, "sent"), func(k kind) error { return k.send(s) })
}

// close leaves a process that runs on as it was.
func (s *Source) close() {
	if s.observation != nil { // It uses the engine.
		<-s.observation.done
	}
	if s.writes != nil {
		s.writes.Close()
		s.writes = nil
	}
	closeDescriptor(s.pidfd)
	s.pidfd = -1
}

// borrow calls f with a copy of one of a process's descriptors.
func borrow(pidfd, fd int, f func(own int) error) error {
	own, err := unix.PidfdGetfd(pidfd, fd, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer closeDescriptor(own)
	return f(own)
}

// resolve returns the path behind one of a process's links in /proc, if that path still leads to the same file.
func resolve(pid int, link string) (string, error) {
	path, err := os.Readlink(link)
	if err != nil {
		return "", err
	}
	open, err := os.Stat(link)
	if err != nil {
		return "", err
	}
	named, err := os.Stat(procPath(pid, "root%s", path))
	if err == nil && os.SameFile(open, named) {
		return path, nil
	}
	return "", refuse("no path leads to %s", path)
}
