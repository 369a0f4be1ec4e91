//go:build amd64

package standby

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// format changes whenever the stream does.
const format = 1

// streamBuffer holds a whole last round of a small process, so that it takes few writes. A chunk of pages is larger, and so
// passes by without being copied.
const streamBuffer = 128 << 10

// A preface is what the target needs to start the standby.
type preface struct {
	Format int
	Identity
	VDSO vdso
}

// A roundHeader starts each round.
type roundHeader struct{ Frozen bool }

// SourceOptions are a caller's parts of a move.
type SourceOptions struct {
	// Streams has what /proc calls the standard input, output and error that the task was started with, such as "pipe:[7]".
	// For each that it still has, the standby keeps its launcher's. One without a name is carried like any other file.
	Streams [streamCount]string
	// Contained says that the task is a container's. Any other must share the same namespaces with its parent at both ends.
	Contained bool
	// AdmitConnection, unless it is nil, is shown the ends of each new connection, with IPv4's mapped. Its error is a refusal.
	AdmitConnection func(local, remote netip.AddrPort) error
	// BeforeRepair is called in the freeze before a socket is put into repair mode, which only reading unacknowledged data
	// needs. From then until Freeze returns, the caller must see to it that its own death neither lets the process run nor
	// leaves that mode on. Without it such a connection is refused.
	BeforeRepair func() error
}

// A Source is the running process's end of a move. It is not safe for concurrent use.
type Source struct {
	engine  *Engine
	options SourceOptions
	pid     int
	pidfd   int
	writes  *precopy.Writes
	kinds   []namedKind
	stream  *bufio.Writer
	encoder *gob.Encoder

	// tracer is the thread that stops the process, and stopped is nil unless it holds that.
	tracer  *tracer
	stopped *trace.Frozen
	// clockCode is the vDSO's.
	clockCode trace.Code
	// stoppedAt is later than any reading that the frozen process has made.
	stoppedAt Clocks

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
	pageBytes uint64
}

// NewSource starts to move a process, and writes the preface. It stops the process for a moment.
func (e *Engine) NewSource(pid int, to io.Writer, options SourceOptions) (*Source, error) {
	s, err := e.openSource(pid, to, options)
	if err != nil {
		return nil, err
	}
	if err := s.begin(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Check returns the Refusal that a process's first round would give, if any. It neither stops nor changes the process.
func (e *Engine) Check(pid int, options SourceOptions) error {
	s, err := e.openSource(pid, io.Discard, options)
	if err != nil {
		return err
	}
	defer s.Close()
	s.kinds = slices.DeleteFunc(s.kinds, func(k namedKind) bool {
		_, needsTracking := k.kind.(*pageKind)
		return needsTracking
	})
	_, err = s.round()
	return err
}

func (e *Engine) openSource(pid int, to io.Writer, options SourceOptions) (*Source, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	s := &Source{engine: e, options: options, pid: pid, pidfd: pidfd, kinds: newKinds(), stream: bufio.NewWriterSize(to, streamBuffer)}
	s.encoder = gob.NewEncoder(s.stream)
	s.tracer = startTracer()
	return s, nil
}

func (s *Source) begin() (err error) {
	p := preface{Format: format}
	if p.VDSO, _, err = readVDSO(s.pid); err != nil {
		return inKind("vDSO", err)
	}
	s.clockCode = p.VDSO.code()
	if s.process, err = readOne[processRecord](s.engine.process, s.pid); err != nil {
		return err
	}
	state, err := s.process.state(s.pid)
	if err != nil {
		return inKind("process", err)
	}
	p.Program = state.Program
	leader, err := readOne[threadRecord](s.engine.threads, s.pid)
	if err != nil {
		return err
	}
	p.PID = leader.ownID()
	if s.writes, err = precopy.FollowWrites(s.pid); err != nil {
		return err
	}
	p.ReadAt = time.Now()
	if p.Clocks, err = readClocks(s.pid); err != nil {
		return err
	}
	return s.putNow(p)
}

func (s *Source) put(value any) error { return s.encoder.Encode(value) }

// putNow is put for something that the target should start on while the source goes on.
func (s *Source) putNow(value any) error {
	if err := s.put(value); err != nil {
		return err
	}
	return s.stream.Flush()
}

// Round brings the standby up to date while the process runs, and returns the bytes of memory that it sent. After an
// error the caller must Close.
func (s *Source) Round() (uint64, error) {
	if s.frozen {
		return 0, errAfterFreeze
	}
	return s.round()
}

var errAfterFreeze = errors.New("a move has only one freeze, and no round after it")

func (s *Source) round() (uint64, error) {
	if err := s.put(roundHeader{s.frozen}); err != nil {
		return 0, err
	}
	if err := eachKind(s.kinds, ifFrozen(s.frozen, "sent"), func(k kind) error { return k.send(s) }); err != nil {
		return 0, err
	}
	return s.pageBytes, s.stream.Flush()
}

// Throttle keeps the process from running for a percentage of the time, until ctx ends. It must have returned before Stop.
func (s *Source) Throttle(ctx context.Context, percent *atomic.Int64) {
	s.writes.Throttle(ctx, percent)
}

// Stop stops every thread as its tracer, so the process runs on if the caller dies. It does nothing to one that is stopped.
func (s *Source) Stop() error {
	if s.stopped != nil {
		return nil
	}
	err := s.tracer.do(func() (err error) {
		s.stopped, err = trace.Freeze(s.pid, s.clockCode)
		return err
	})
	if err != nil {
		s.tracer.end() // which frees a thread that was slow to stop
		s.tracer = startTracer()
		return fmt.Errorf("stop the task: %w", err)
	}
	return nil
}

// Thaw undoes Stop.
func (s *Source) Thaw() {
	if s.stopped == nil {
		return
	}
	_ = s.tracer.do(func() error { // It cannot fail.
		s.stopped.Thaw()
		return nil
	})
	s.stopped = nil
}

// Freeze is Stop, and then the last round. The caller must already hold the process's packets. If Freeze fails, the
// process runs again.
func (s *Source) Freeze() error {
	if s.frozen {
		return errAfterFreeze
	}
	if err := s.Stop(); err != nil {
		return err
	}
	err := s.tracer.do(s.lastRound)
	if err != nil {
		s.Thaw()
	}
	return err
}

func (s *Source) lastRound() (err error) {
	s.frozen = true
	if s.stoppedAt, err = readClocks(s.pid); err != nil {
		return err
	}
	_, err = s.round()
	return err
}

// Kill ends the frozen process, which runs no further instruction. Close must follow.
func (s *Source) Kill() error {
	if s.stopped == nil {
		return errors.New("the task is not frozen, so it may have run since its last round")
	}
	return os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(s.pidfd, unix.SIGKILL, nil, 0))
}

// Close ends the move. A process that has not been killed runs on as it was.
func (s *Source) Close() {
	s.Thaw()
	if s.tracer != nil {
		s.tracer.end()
		s.tracer = nil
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
	if now, err := os.Readlink(link); err == nil && now != path { // A running process has changed its directory.
		return resolve(pid, link)
	}
	return "", refuse("no path leads to %s", path)
}
