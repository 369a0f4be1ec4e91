package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/move/part/sqlite"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/mover"
)

// moverCommand follows Command in the arguments of a mover's process.
const moverCommand = "move"

// lineFD is the descriptor at which a mover is given its tasks.
const lineFD = 3

// maxMoverThreads is how many of a mover's goroutines run at once. More would use up an arriving program's reserved ids.
const maxMoverThreads = 8

// moverGCPercent lets a small move pass with about one collection, at a heap of some 12 MiB.
const moverGCPercent = 300

// singleUseGCPercent is for a mover that serves one task. Most of its heap is buffers for pages, which cost a collection
// nothing to scan, and which the usual setting would match with as much garbage.
const singleUseGCPercent = 25

// A moverSpec gives a mover a task. It comes with the listener for the task's steps, and for any task but the first, with a
// copy of the machine's mounts.
type moverSpec struct {
	Kind kind       `json:"kind"`
	Task mover.Task `json:"task"`
	// Socket is the path of its listener.
	Socket string `json:"socket"`
	// Supervised says that the task has a supervisor that lives.
	Supervised bool `json:"supervised,omitempty"`
}

// A moverStart is what a mover must know before its first task.
type moverStart struct {
	// Kind is that of all its tasks.
	Kind kind `json:"kind"`
	// IsExpendable says that no stopped task waits for it.
	IsExpendable bool `json:"isExpendable,omitempty"`
	// IsSpare says that it begins as an idle mover, so its first task comes with mounts too.
	IsSpare bool `json:"isSpare,omitempty"`
}

// runMover is the process that checks or moves tasks, one after another, until its line is closed. Its first
// message is a moverStart.
func runMover() error {
	runtime.GOMAXPROCS(max(2, min(runtime.NumCPU(), maxMoverThreads)))
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE) // the agent that reads its errors may go
	dropChildSignals()
	if err := unix.CloseRange(lineFD, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	life, err := watchRoom()
	if err != nil {
		return err
	}
	priority.Enter()
	line, err := connAt(lineFD)
	if err != nil {
		return fmt.Errorf("only Perch itself runs this command: %w", err)
	}
	var first moverStart
	if _, err := unixmsg.Receive(line, &first); err != nil {
		return unlessDismissed(err)
	}
	if first.IsExpendable {
		life.idle()
	}
	stamp.Open()
	// A first task loads nearly all the BPF that any needs. The kernel's types then take more memory than all else.
	releaseTypes := peek.KeepTypes()
	shrink := sync.OnceFunc(func() {
		releaseTypes()
		debug.SetGCPercent(moverGCPercent)
		debug.FreeOSMemory()
	})
	usual := debug.SetGCPercent(-1) // Nearly all that this takes is in use until the first task has ended.
	criu.Warm()
	if first.Kind == containerKind { // No standby carries a program.
		criu.WarmStandbys()
	}
	debug.SetGCPercent(usual)
	atRest, err := listHoldings()
	if err != nil {
		return err
	}
	if first.IsSpare {
		if err := enslaveMounts(); err != nil {
			return err
		}
		if err := becomeIdle(); err != nil {
			return err
		}
	}
	for {
		spec, listener, err := takeTask(line)
		if err != nil {
			return unlessDismissed(err)
		}
		if spec.Supervised { // It gets no other task, so what it has read would only add to the peak of this move.
			releaseTypes()
			debug.SetGCPercent(singleUseGCPercent)
			debug.FreeOSMemory()
		}
		if err := serveTask(spec, listener, life); err != nil || spec.Supervised { // a supervisor waits for its mover's end
			return err
		}
		life.idle()
		if err := rest(atRest); err != nil {
			stamp.At("retired: " + err.Error())
			return nil // which costs the next task only a start
		}
		if heapSize() > smallHeap { // Its reservation has ended.
			debug.FreeOSMemory()
		}
		_ = unixmsg.Send(line, none{}) // If the line is closed, takeTask finds that.
		shrink()
	}
}

// unlessDismissed returns nil for an error which says only that the line has been closed.
func unlessDismissed(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) {
		return nil
	}
	return err
}

// takeTask waits for the next, and gives this process the mounts that it needs.
func takeTask(line *net.UnixConn) (spec moverSpec, listener *net.UnixListener, err error) {
	passed, err := unixmsg.Receive(line, &spec)
	if err != nil {
		return spec, nil, err
	}
	defer passed.Close()
	showIdle(false)
	if mounts := passed.At(1); mounts != nil {
		if err := replaceMounts(int(mounts.Fd())); err != nil {
			return spec, nil, fmt.Errorf("take the machine's mounts: %w", err)
		}
		if err := unixmsg.Send(line, none{}); err != nil && !errors.Is(err, unix.EPIPE) { // the next agent may have a step for it
			return spec, nil, err
		}
	} else if spec.Kind == containerKind { // a program's has its supervisor's mounts
		if err := enslaveMounts(); err != nil {
			return spec, nil, err
		}
	}
	if err := claimListener(passed.At(0)); err != nil {
		return spec, nil, err
	}
	anyListener, err := net.FileListener(passed.At(0))
	if err != nil {
		return spec, nil, err
	}
	return spec, anyListener.(*net.UnixListener), nil
}

// serveTask returns when a task's check or move has ended.
func serveTask(spec moverSpec, listener *net.UnixListener, life *expendability) error {
	if spec.Kind == containerKind {
		if err := mountScratch(spec.Task); err != nil {
			return err
		}
		sqlite.ShareFindings(filepath.Join(spec.Task.Dir, "sqlite"))
	}
	stamp.At("mover: started")
	s, err := newSteps(spec)
	if err != nil {
		return err
	}
	defer s.close()
	s.life = life
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-s.left
		cancel()
	}()
	mover.Serve(ctx, listener, s)
	return nil
}

// rest leaves nothing of the last task in this process.
func rest(atRest holdings) error {
	if err := atRest.awaitReturn(); err != nil {
		return err
	}
	return becomeIdle()
}

func becomeIdle() error {
	if err := dropMounts(); err != nil {
		return err
	}
	showIdle(true)
	return nil
}

// showIdle changes the command line that ps shows, whose memory os.Args shares.
func showIdle(idle bool) {
	const busyWords, idleWords = Command + "\x00" + moverCommand, "idle\x00mover"
	words := unsafe.Slice(unsafe.StringData(os.Args[1]), len(busyWords))
	clear(words)
	if idle {
		copy(words, idleWords)
	} else {
		copy(words, busyWords)
	}
}

// newSteps attaches to the task's supervisor, if it has one.
func newSteps(spec moverSpec) (s *steps, err error) {
	s = &steps{moverSpec: spec, left: make(chan struct{})}
	var attachment Attachment
	if spec.Supervised {
		if s.link, err = dialLink(spec.Task); err != nil {
			return nil, err
		}
		if attachment, err = call[Attachment](s.link, "Attach", none{}, nil); err != nil {
			return nil, err
		}
		s.privileged, s.held = attachment.Privileged, attachment.Held
	}
	if s.pipeline, err = s.newPipeline(attachment.Recipe); err != nil {
		return nil, err
	}
	s.ending = context.Background()
	if spec.Supervised {
		s.followSupervisor(attachment.Over)
	}
	return s, nil
}

// newPipeline returns the task's, with all that travels beside its images.
func (s *steps) newPipeline(recipe *Recipe) (*criu.Pipeline, error) {
	var workload criu.Workload
	task := files.Task{Machine: s.Task.Dir}
	if s.Kind == containerKind {
		var parent criu.Parent
		if s.link != nil {
			parent = s.link
		}
		container := criu.NewContainer(containerNote(s.Task), s.Task.Container, parent)
		workload, task.Trees, task.Pause = container, container.Files, container.PauseProcesses
	} else {
		recorder, err := files.RemoteRecorder(s.link)
		if err != nil {
			return nil, err
		}
		p := &program{Program: criu.NewProgram(s.link, scratchDir(s.Task)), link: s.link, recipe: recipe}
		workload, task.Recorder, p.Own = p, recorder, recorder.Own
		if recipe != nil {
			task.StartDir = string(recipe.Dir)
		}
	}
	carrier := criu.CarryFiles(func() (_ files.Task, err error) {
		task.Cold = s.cold
		task.Ledger, err = ledgerOf(s.Task)
		return task, err
	})
	pipeline := criu.NewPipeline(filepath.Join(scratchDir(s.Task), "images"), workload, carrier)
	pipeline.KeepHere = keepHere
	if ledgers, err := os.Readlink(files.LedgersLink(s.Task.Dir)); err == nil { // or nothing can arrive
		pipeline.GhostNotes = ghostNotes(ledgers)
	}
	return pipeline, nil
}
