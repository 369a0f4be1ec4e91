package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/mover"
)

// A program is a workload that can also move cold: it is stopped, and started afresh from its recipe.
//
// Both machines load the new process and leave it stopped before its first instruction, as a checkpoint and a restore
// leave theirs. So a target that cannot start it refuses the move, and Resume and Discard are the same as in a live one.
type program struct {
	*criu.Program
	supervisor *supervisor
	recipe     *recipe // nil if it came from release 0.4
	stopped    bool    // by this supervisor, and it has not run since
	unloaded   error   // why the source then has no process to resume
}

// Assess implements criu.Assessor.
func (p *program) Assess(_ context.Context, _ []criu.Tree, report *mover.Report) error {
	if r := p.recipe; r != nil {
		report.Cold, report.ColdPolicy, report.StopTimeout = r.check() == nil, r.Policy, r.Timeout
	}
	return nil
}

// Describe adds the recipe in every move, since a later one may be cold.
func (p *program) Describe(ctx context.Context, t mover.Task) (any, error) {
	description := map[string]any{"recipe": p.recipe}
	if t.Cold {
		return description, nil
	}
	live, err := p.Program.Describe(ctx, t)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(live)
	return description, cmp.Or(err, json.Unmarshal(text, &description))
}

// Adopt implements criu.Workload.
func (p *program) Adopt(ctx context.Context, t mover.Task, description json.RawMessage) ([]criu.Tree, error) {
	var d struct{ Recipe *recipe }
	if err := json.Unmarshal(description, &d); err != nil && len(description) > 0 {
		return nil, fmt.Errorf("read how the program was started: %w", err)
	}
	if p.recipe = d.Recipe; t.Cold {
		return p.Trees(ctx, t)
	}
	return p.Program.Adopt(ctx, t, description)
}

// Restore implements criu.Workload. CRIU runs among the program's processes, and what it does to files is not their doing.
func (p *program) Restore(ctx context.Context, t mover.Task, tree criu.Tree, images criu.Images) (root int, err error) {
	p.supervisor.recorder.SetRestoring(true)
	defer p.supervisor.recorder.SetRestoring(false)
	return p.Program.Restore(ctx, t, tree, images)
}

// Load implements criu.Loader.
func (p *program) Load(context.Context, mover.Task) error {
	if p.recipe == nil {
		return errors.New("the source did not say how the program was started")
	}
	confinement := p.supervisor.Confinement
	confinement.User = p.recipe.User
	if err := confinement.start(func() error { return p.recipe.load(p.Program) }); err != nil {
		return fmt.Errorf("start the program afresh: %w", err)
	}
	return nil
}

// Stop implements criu.Stopper. It runs to its end even if the move is cancelled, since a signal cannot be taken back.
func (p *program) Stop(ctx context.Context, t mover.Task) error {
	var ended unix.Siginfo
	if err := unix.Waitid(unix.P_PID, p.Root(), &ended, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || ended.Signo != 0 {
		return errEnding // its work is done, and must not be done again
	}
	stopAll(p.Root(), p.recipe.Stopping)
	p.stopped, p.unloaded = true, p.Load(ctx, t)
	return nil
}

// stopAll returns once every other process of the PID namespace has ended. Those that the first leaves behind get its
// signal too, as the server behind a wrapper script must.
func stopAll(root int, how Stopping) {
	const poll = 5 * time.Millisecond
	_ = unix.Kill(root, how.Signal) // it has not been collected
	signalAll(unix.SIGCONT)
	for overdue := time.Now().Add(how.Timeout); ; {
		if time.Now().After(overdue) {
			signalAll(unix.SIGKILL)
		}
		switch pid, err := unix.Wait4(-1, nil, unix.WNOHANG, nil); {
		case errors.Is(err, unix.ECHILD):
			return
		case pid == root:
			signalAll(how.Signal)
		case pid <= 0:
			time.Sleep(poll)
		}
	}
}

// Resume implements criu.Workload.
func (p *program) Resume(ctx context.Context, t mover.Task) error {
	if !p.stopped {
		return p.Program.Resume(ctx, t)
	} else if p.unloaded != nil {
		return p.unloaded
	}
	p.stopped = false
	if errors.Is(p.supervisor.mail.obstacle(), errEnding) {
		_ = unix.Kill(p.Root(), unix.SIGTERM) // which ends it before it has done anything
		return p.Program.Resume(ctx, t)
	}
	fmt.Fprintln(os.Stderr, "perch: the cold move was aborted, so the program starts afresh here")
	if err := destroyConnections(); err != nil {
		fmt.Fprintln(os.Stderr, "perch: its closed connections may still hold their ports:", err)
	}
	return p.Program.Resume(ctx, t)
}
