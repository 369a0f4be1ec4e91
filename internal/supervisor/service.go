package supervisor

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
)

// This file has the supervisor's end of the link to its mover, and link.go has the other. A task keeps the supervisor of
// the release that started it, and its mover is of the agent's release. So calls and fields may be added, but none may
// change its name or meaning.
//
// The supervisor first sends one byte, with its own pidfd and its root directory. The rest is net/rpc.

// serviceName is the first part of each call's name.
const serviceName = "Supervisor"

// none is the argument or the result of a call that has none.
type none = struct{}

// An Attachment is what a mover learns as it begins.
type Attachment struct {
	Privileged bool
	// Held says that an earlier mover has died with the task stopped, or that the task has yet to arrive.
	Held bool
	// Over says that the task's processes have ended, so the supervisor will not wait for the mover.
	Over bool
	// Recipe is nil for a container, and for a program that has yet to arrive.
	Recipe *Recipe
}

// A StartRequest is a command that a mover needs as the supervisor's child.
type StartRequest struct {
	Path      string
	Args, Env []string
	// Files has the mover's descriptors for the command's ExtraFiles, with -1 for a gap.
	Files []int
	// InputMode and Runtime are as in [criu.Parent].
	InputMode uint32
	Runtime   criu.RuntimeCall
}

// serveLinks answers agents and movers until the process ends.
func (s *supervisor) serveLinks(listener *net.UnixListener) {
	for {
		conn, err := listener.AcceptUnix()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		go func() {
			defer func() { _ = conn.Close() }()
			_ = s.serveLink(conn) // the caller sees the connection end
		}()
	}
}

func (s *supervisor) serveLink(conn *net.UnixConn) error {
	caller, err := peerOf(conn)
	if err != nil {
		return err
	}
	if int(caller.Uid) != os.Geteuid() {
		return errors.New("the caller is another user")
	}
	if err := greet(conn); err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{s: s, caller: int(caller.Pid)}); err != nil {
		return err
	}
	server.ServeConn(conn)
	return nil
}

func peerOf(conn *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return peer, errors.Join(closed, err)
}

// greet gives the caller what it needs to start a mover in this process's namespaces.
func greet(conn *net.UnixConn) error {
	self, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(self) }()
	root, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(root) }()
	_, _, err = conn.WriteMsgUnix([]byte{0}, unix.UnixRights(self, root), nil)
	return err
}

// A service answers one connection.
type service struct {
	s *supervisor
	// caller is the process's id, or zero for an agent that is outside a program's PID namespace.
	caller int
}

// Kind says what is supervised.
func (v *service) Kind(_ none, k *string) error {
	*k = string(v.s.Kind)
	return nil
}

// Attach makes the caller the task's one mover, once the last has ended. A mover must do nothing to files before this.
func (v *service) Attach(_ none, a *Attachment) error {
	if err := v.s.attach(v.caller); err != nil {
		return err
	}
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	*a = Attachment{Privileged: v.s.Privileged, Held: v.s.held, Over: isClosed(v.s.over), Recipe: v.s.recipe}
	return nil
}

// AwaitEnding returns once the program has been told to end.
func (v *service) AwaitEnding(none, *none) error { return v.await(v.s.mail.ended) }

// AwaitOver returns once the task's processes have ended. The mover must then clear up and exit.
func (v *service) AwaitOver(none, *none) error { return v.await(v.s.over) }

func (v *service) await(event <-chan struct{}) error {
	m, err := v.s.attachedAs(v.caller)
	if err != nil {
		return err
	}
	select {
	case <-event:
		return nil
	case <-m.gone:
		return errNotAttached
	}
}

// CheckMayLeave fails if the task is ending, or a signal waits for it.
func (v *service) CheckMayLeave(none, *none) error {
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	return v.s.obstacle()
}

// Hold is CheckMayLeave, and then keeps signals from the task until Release.
func (v *service) Hold(cold bool, _ *none) error {
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	if err := v.s.obstacle(); err != nil {
		return err
	}
	v.s.held, v.s.cold = true, cold
	return nil
}

// Release ends a move after which the task runs here. It starts a program that a cold move has loaded.
func (v *service) Release(none, *none) error { return v.s.release() }

// Terminate gives a task that runs some time to save its work, and returns when it has ended. It does nothing for one that
// is held, since another copy may be running.
func (v *service) Terminate(none, *none) error {
	v.s.terminate()
	return nil
}

// Leave says that the copy has been discarded. Once its mover has ended, the supervisor kills what is left and exits.
func (v *service) Leave(none, *none) error {
	v.s.leave()
	return nil
}

// SetRecipe says how an arriving program was started.
func (v *service) SetRecipe(r Recipe, _ *none) error {
	if r.Host != nil {
		if err := r.Host.take(v.s.Task.Dir); err != nil {
			return fmt.Errorf("give the program its host name: %w", err)
		}
	}
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	v.s.recipe = &r
	return nil
}

// Stop ends a program for a cold move, and loads it again in case that aborts.
func (v *service) Stop(none, *none) error { return v.s.stopCold() }

// Load starts an arriving program from its recipe, and holds it until Release.
func (v *service) Load(none, *none) error {
	v.s.reloading.Lock()
	defer v.s.reloading.Unlock()
	defer v.s.lendChildren()()
	return v.s.load()
}

// Parentage is as in [criu.Parent].
func (v *service) Parentage(_ none, given *criu.Parentage) (err error) {
	*given, err = v.s.parent.Parentage()
	return err
}

// SetRoot is as in [criu.Parent].
func (v *service) SetRoot(pid int, _ *none) error {
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	if pid != 0 && unix.Kill(pid, 0) != nil { // so it has been collected, and its end would never be seen
		return errors.New("the task's first process has ended")
	}
	return v.s.parent.SetRoot(pid)
}

// StartRestorer is as in [criu.Parent].
func (v *service) StartRestorer(r StartRequest, pid *int) error {
	return v.withCommand(r, func(cmd *exec.Cmd) (err error) {
		*pid, err = v.s.parent.StartRestorer(cmd, r.InputMode)
		return err
	})
}

// RunRuntime is as in [criu.Parent].
func (v *service) RunRuntime(r StartRequest, _ *none) error {
	v.s.runtimes.RLock()
	defer v.s.runtimes.RUnlock()
	defer v.s.lendChildren()()
	return v.withCommand(r, func(cmd *exec.Cmd) error { return v.s.parent.RunRuntime(cmd, r.Runtime) })
}

// withCommand gives start a request's command, with copies of the mover's descriptors.
func (v *service) withCommand(r StartRequest, start func(*exec.Cmd) error) error {
	m, err := v.s.attachedAs(v.caller)
	if err != nil {
		return err
	}
	cmd := &exec.Cmd{Path: r.Path, Args: r.Args, Env: r.Env, ExtraFiles: make([]*os.File, len(r.Files))}
	for i, theirs := range r.Files {
		if theirs < 0 {
			continue
		}
		file, err := m.take(theirs)
		if err != nil {
			return fmt.Errorf("take a descriptor of the mover's: %w", err)
		}
		defer func() { _ = file.Close() }()
		cmd.ExtraFiles[i] = file
	}
	return start(cmd)
}

// RecorderIdentity is as in [files.RecorderLink].
func (v *service) RecorderIdentity(_ none, id *files.RecorderIdentity) (err error) {
	*id, err = v.s.recorder.Identity()
	return err
}

// ExportUses is Export of [files.RecorderLink], to the mover's pipe with a number. A reply would need room for the whole record.
func (v *service) ExportUses(theirs int, _ *none) error {
	m, err := v.s.attachedAs(v.caller)
	if err != nil {
		return err
	}
	pipe, err := m.take(theirs)
	if err != nil {
		return fmt.Errorf("take a descriptor of the mover's: %w", err)
	}
	defer func() { _ = pipe.Close() }()
	if err := pipe.SetWriteDeadline(time.Now().Add(linkTimeout)); err != nil { // since the recorder waits meanwhile
		return err
	}
	return v.s.recorder.Export(pipe)
}

// ImportUses is Import of [files.RecorderLink].
func (v *service) ImportUses(record files.UseRecord, _ *none) error {
	return v.s.recorder.Import(record)
}

// SetRestoring is that of [files.Recorder].
func (v *service) SetRestoring(restoring bool, _ *none) error {
	v.s.recorder.SetRestoring(restoring)
	return nil
}
