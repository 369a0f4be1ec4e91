package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/criu"
	"perch.example/perch/internal/task/files"
	"perch.example/perch/mover"
)

// A program that release 0.5 started keeps that supervisor until its first move. The agent has a process of its own release
// audit that move. See journal/bugs/programs-of-0-5-kept-its-losses.md.

// after05 is in the mode of a later supervisor's socket, where it means nothing else.
const after05 = fs.ModeSticky

// These follow Command in the two stages of an audit's process.
const enterStage, auditStage = "enter", "audit"

// findingsFD is where it answers, since it has the supervisor's standard files.
const findingsFD = 3

const startedBy05 = "release 0.5 started the task, and "

// databaseMark precedes the preface of a program with an open database. A target of 0.5 refuses that, and quotes 20 characters.
const databaseMark = "SQLite, needing 0.6;"

type audit struct {
	Task       mover.Task
	Supervisor int
	// Copied is as in a [files.Audit].
	Copied bool

	hasDatabase bool // at the last look
}

type findings struct {
	Obstacles   []mover.Obstacle
	HasDatabase bool
	Failure     string
}

// auditOf returns nil unless a task is a program with such a supervisor.
func auditOf(t mover.Task) (*audit, error) {
	socket, err := os.Lstat(SocketPath(t))
	isContainer := t.Container != "" || exists(containerNote(t))
	if errors.Is(err, fs.ErrNotExist) || isContainer || t.NetNS == nil || err == nil && socket.Mode()&after05 != 0 {
		return nil, nil
	}
	network, unknown := t.NetNS.Stat()
	all, unlisted := procfs.AllProcs()
	root, rootless := os.Stat("/")
	if err := cmp.Or(err, unknown, unlisted, rootless); err != nil {
		return nil, fmt.Errorf("find the task's supervisor: %w", err)
	}
	var found *audit
	outermost := math.MaxInt // since a program could pose as one, in a PID namespace of its own
	for _, p := range all {
		if its, _ := os.Stat(fmt.Sprintf("/proc/%d/ns/net", p.PID)); !os.SameFile(its, network) {
			continue
		} else if its, _ := os.Stat(fmt.Sprintf("/proc/%d/root", p.PID)); !os.SameFile(its, root) { // the audit must not run in a container's files
			continue
		}
		args, _ := p.CmdLine() // or it has ended
		status, _ := p.NewStatus()
		if ids := status.NSpids; len(args) > 1 && args[1] == Command && len(ids) > 0 && ids[len(ids)-1] == 1 && len(ids) < outermost {
			found, outermost = &audit{Task: t, Supervisor: p.PID}, len(ids)
		}
	}
	return found, nil
}

// audited runs a source's PrepareCheckpoint between two audits, if it needs them.
func audited(ctx context.Context, t mover.Task, preface io.Writer, prepare func() error) error {
	a, err := auditOf(t)
	if err != nil {
		return err
	} else if a == nil {
		return prepare()
	} else if err := a.refusal(ctx); err != nil {
		return err
	}
	if a.hasDatabase {
		if _, err := io.WriteString(preface, databaseMark); err != nil {
			return err
		}
	}
	if err := prepare(); err != nil {
		return err
	}
	a.Copied = true
	return a.refusal(ctx)
}

// auditDump follows a Checkpoint, which leaves the program stopped.
func auditDump(t mover.Task) error {
	if t.Cold {
		return nil
	}
	a, err := auditOf(t)
	if a == nil {
		return err
	} else if err := criu.CheckInheritedLocks(a.Supervisor); err != nil {
		return fmt.Errorf("%s%w", startedBy05, err)
	}
	return nil
}

// auditObstacles returns those that a task's supervisor is too old to report.
func auditObstacles(ctx context.Context, t mover.Task) ([]mover.Obstacle, error) {
	a, err := auditOf(t)
	if a == nil {
		return nil, err
	}
	return a.obstacles(ctx)
}

func (a *audit) refusal(ctx context.Context) error {
	all, err := a.obstacles(ctx)
	for _, o := range all {
		if o.EvenCold || !a.Task.Cold {
			return o
		}
	}
	return err
}

func (a *audit) obstacles(ctx context.Context) ([]mover.Obstacle, error) {
	found, err := a.ask(ctx)
	if err != nil { // which must not pass for an absent supervisor
		found.Failure = err.Error()
	}
	if found.Failure != "" {
		return nil, errors.New("check a program that release 0.5 started: " + found.Failure)
	}
	for i, o := range found.Obstacles {
		found.Obstacles[i].Reason = startedBy05 + o.Reason
	}
	a.hasDatabase = found.HasDatabase
	return found.Obstacles, nil
}

func (a *audit) ask(ctx context.Context) (found findings, _ error) {
	text, err := json.Marshal(a)
	if err != nil {
		return found, err
	}
	var standard [3]*os.File
	for fd := range standard {
		if standard[fd], err = os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", a.Supervisor, fd), unix.O_PATH, 0); err != nil {
			return found, err
		}
		defer func() { _ = standard[fd].Close() }()
	}
	answer, theirs, err := os.Pipe()
	if err != nil {
		return found, err
	}
	defer func() { _ = answer.Close() }()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", Command, enterStage, string(text))
	cmd.Args[0], cmd.SysProcAttr, cmd.ExtraFiles = "perch", new(unix.SysProcAttr), []*os.File{theirs}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = standard[0], standard[1], standard[2]
	if err := StartOrdinary(cmd); err != nil {
		return found, err
	}
	err = json.NewDecoder(answer).Decode(&found)
	return found, cmp.Or(cmd.Wait(), err)
}

// runAudit is either stage of the process.
func runAudit(stage, text string) error {
	var a audit
	var found findings
	err := json.Unmarshal([]byte(text), &a)
	if err == nil && stage == enterStage {
		err = a.enter(text)
	} else if err == nil {
		found, err = a.run()
	}
	if err != nil {
		found.Failure = err.Error()
	}
	return json.NewEncoder(os.NewFile(findingsFD, "findings")).Encode(found)
}

// enter gives one thread a copy of the supervisor's mounts, and by an exec the whole process. It stays out of the PID
// namespace, where it would be recorded as a part of the program.
func (a *audit) enter(text string) error {
	runtime.LockOSThread()
	mounts, err := unix.Open(fmt.Sprintf("/proc/%d/ns/mnt", a.Supervisor), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	for _, step := range []func() error{
		func() error { return unix.Unshare(unix.CLONE_FS) },
		func() error { return unix.Setns(mounts, unix.CLONE_NEWNS) },
		func() error { return unix.Unshare(unix.CLONE_NEWNS) },
		func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "") },
		func() error {
			return unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
		},
		func() error {
			return unix.Exec("/proc/self/exe", []string{"perch", Command, auditStage, text}, os.Environ())
		},
	} {
		if err == nil {
			err = step()
		}
	}
	return fmt.Errorf("enter its mounts: %w", err)
}

func (a *audit) run() (all findings, _ error) {
	pids, detached, err := criu.Below(a.Supervisor)
	if err != nil {
		return all, err
	}
	if !a.Copied && !a.Task.Cold {
		all.Obstacles, all.HasDatabase = criu.ForeseeDatabases(pids)
		all.Obstacles = append(all.Obstacles, criu.ForeseeLocks(a.Supervisor)...)
	}
	found, err := files.Audit{
		Machine: a.Task.Dir, Name: a.Task.ID.String(), Supervisor: a.Supervisor, Processes: pids,
		Cold: a.Task.Cold, Copied: a.Copied, Strays: detached && a.Task.Cold,
	}.Run(context.Background())
	all.Obstacles = append(all.Obstacles, fileObstacles(found)...)
	return all, err
}
