package netguest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/netns"
)

// The move program's one argument.
const (
	verbCheckpoint = "checkpoint" // at the source: stop the processes, and print their state
	verbRestore    = "restore"    // at the target: rebuild them from standard input, in an attached namespace
	verbResume     = "resume"     // at whichever end keeps the task
	verbDiscard    = "discard"    // at the other
)

const (
	programPatience = 25 * time.Second // within the agent's patience with a copy
	maxComplaint    = 1024
)

var errNoProgram = errors.New("the other host is on another machine, and this agent has no move program")

// notify calls the move program for a step that cannot be undone.
func (g *guest) notify(verb string, peer addr.Locator, a *netns.Attachment) {
	if _, err := g.call(verb, peer, a, nil, nil); err != nil && !errors.Is(err, errNoProgram) {
		g.runtime.cfg.Logger.Warn("the move program failed", "task", g.port.ID(), "error", err)
	}
}

// call runs the move program, off the loop. If output is not nil, what the program prints is appended.
func (g *guest) call(verb string, peer addr.Locator, a *netns.Attachment, input, output []byte) ([]byte, error) {
	r := g.runtime
	if r.cfg.MoveProgram == "" {
		return nil, errNoProgram
	}
	ctx := r.ctx
	if verb == verbResume || verb == verbDiscard {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, programPatience)
	defer cancel()
	cmd := exec.CommandContext(ctx, r.cfg.MoveProgram, verb)
	cmd.Env = append(os.Environ(), "PERCH_ADDRESS="+g.port.ID().String(), "PERCH_NAMESPACE_DIR="+r.cfg.Machine.Dir())
	if peer != 0 {
		cmd.Env = append(cmd.Env, "PERCH_PEER="+peer.String())
	}
	if a != nil {
		cmd.Env = append(cmd.Env, "PERCH_NETNS="+a.Namespace, "PERCH_CONTAINER="+a.Container)
	}
	complaint := &cappedBuffer{limit: maxComplaint}
	state := &cappedBuffer{data: output, limit: agent.MaxState}
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), complaint
	if output != nil {
		cmd.Stdout = state
	}
	// A dead agent's checkpoint must not go on while its successor resumes the task. The signal comes when
	// the starting thread ends, so that thread is kept.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	switch err := cmd.Run(); {
	case errors.Is(err, exec.ErrWaitDelay):
		return nil, fmt.Errorf("%s: a process that the move program started still has its input or output open", verb)
	case err != nil:
		return nil, fmt.Errorf("%s: %w: %q", verb, errors.Join(ctx.Err(), err), bytes.TrimSpace(complaint.data))
	case state.cut:
		return nil, fmt.Errorf("%s: the state is over %d bytes", verb, agent.MaxState)
	}
	return state.data, nil
}

// cappedBuffer keeps the start of what is written to it.
type cappedBuffer struct {
	data  []byte
	limit int
	cut   bool
}

func (b *cappedBuffer) Write(p []byte) (int, error) {
	n := min(len(p), b.limit-len(b.data))
	b.data, b.cut = append(b.data, p[:n]...), b.cut || n < len(p)
	return len(p), nil
}
