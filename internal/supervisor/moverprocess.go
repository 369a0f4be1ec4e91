package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/mover"
)

// moverCommand follows Command in the arguments of a mover's process. A moverSpec comes next.
const moverCommand = "move"

// maxMoverThreads is how many of a mover's goroutines run at once. More would use up an arriving program's reserved ids.
const maxMoverThreads = 8

type moverSpec struct {
	Kind kind       `json:"kind"`
	Task mover.Task `json:"task"`
	// Socket is the path of its listener.
	Socket string `json:"socket"`
	// Supervised says that the task has a supervisor that lives.
	Supervised bool `json:"supervised,omitempty"`
}

// runMover is the process that checks or moves one task. It ends with the check or the move.
func runMover(text string) error {
	runtime.LockOSThread() // others take the first thread's user and namespaces for the process's
	runtime.GOMAXPROCS(max(2, min(runtime.NumCPU(), maxMoverThreads)))
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE) // the agent that reads its errors may go
	var spec moverSpec
	if err := json.Unmarshal([]byte(text), &spec); err != nil {
		return fmt.Errorf("only Perch itself runs this command: %w", err)
	}
	if err := unix.CloseRange(listenerFD, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	if err := exposeToOOMKiller(); err != nil {
		return err
	}
	priority.Enter()
	listener, err := inheritedListener(listenerFD)
	if err != nil {
		return err
	}
	if spec.Kind == containerKind { // a program's has its supervisor's mounts
		if err := enslaveMounts(); err != nil {
			return err
		}
		if err := mountScratch(spec.Task); err != nil {
			return err
		}
	}
	stamp.At("mover: started")
	s, err := newSteps(spec)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-s.left
		cancel()
	}()
	mover.Serve(ctx, listener, s)
	return s.do(func() error { return nil }) // which waits for a move's tidying
}

// exposeToOOMKiller gives up the agent's protection. Only a new process can do that before it has children.
func exposeToOOMKiller() error {
	err := os.WriteFile("/proc/self/oom_score_adj", []byte("0"), 0)
	if errors.Is(err, os.ErrPermission) { // so the score is higher already
		return nil
	}
	return err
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
	}
	carrier := criu.CarryFiles(func() (_ files.Task, err error) {
		task.Cold = s.cold
		task.Ledger, err = ledgerOf(s.Task)
		return task, err
	})
	pipeline := criu.NewPipeline(filepath.Join(scratchDir(s.Task), "images"), workload, carrier)
	if ledgers, err := os.Readlink(files.LedgersLink(s.Task.Dir)); err == nil { // or nothing can arrive
		pipeline.GhostNotes = ghostNotes(ledgers)
	}
	return pipeline, nil
}
