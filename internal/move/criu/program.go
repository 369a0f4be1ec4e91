package criu

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const (
	// lastPID belongs to the caller's PID namespace.
	lastPID = "/proc/sys/kernel/ns_last_pid"
	// maxPID does too, since Linux 6.14.
	maxPID = "/proc/sys/kernel/pid_max"
	// reservedPIDs are left to the threads of the supervisor and the mover, and to CRIU. The kernel does not return to
	// them when it wraps.
	reservedPIDs = 300
	// supervisorPID is that of a program's parent.
	supervisorPID = 1
)

// A Program is a tree of processes under a supervisor that is process 1 of the task's own PID namespace. Its mover and
// CRIU run in all the supervisor's namespaces too. So the checkpoint holds no namespace and nothing of Perch, and its
// process ids are free at any target. Only the CRIU that restores it has the supervisor's cgroups and limits.
//
// It implements [Workload]. The supervisor collects every process that ends.
type Program struct {
	// Own returns a test for the paths that move with it. If it is nil, the target shares them all.
	Own func() (func(path string) bool, error)

	parent Parent
	given  Parentage
	notes  string // a directory that outlasts the mover, and ends with the supervisor
	known  bool   // a move began in this process, so it has no other's to take over

	criu *worker // started ahead of its step, or nil

	brake   brake
	held    bool  // by a restore
	stopped []int // the processes that were so before that, and stay so
}

// stoppedNoteName names the note that has a Program's stopped, for as long as a restore holds it.
const stoppedNoteName = "stopped"

// programNoteName is the file among the images that holds a programNote.
const programNoteName = "program.json"

type programNote struct {
	Root    int       `json:"root"`
	LastPID int       `json:"last_pid"`
	Pipes   [3]string `json:"pipes"`
	Stopped []int     `json:"stopped,omitempty"`
	// Adopted says that it is a subreaper, and has adopted a daemon.
	Adopted bool `json:"adopted,omitempty"`
}

type programDescription struct {
	// InputMode is set only for a named pipe. CRIU takes the target's pipe in its place if their modes are equal.
	InputMode uint32 `json:"input_mode,omitempty"`
}

// NewProgram returns the program that a parent has started, or is to have restored. It keeps its notes in a directory.
func NewProgram(parent Parent, notes string) *Program {
	p := &Program{parent: parent, notes: notes}
	p.brake.path = p.notePath("brake")
	return p
}

// sharesNamespaces marks a program, and any workload that embeds one.
func (*Program) sharesNamespaces() {}

func (p *Program) notePath(name string) string { return filepath.Join(p.notes, name) }

// Root returns the id of the process whose end is the program's, or zero if there is none yet.
func (p *Program) Root() int { return p.given.Root }

func readNumber(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(text)))
}

// setLastPID takes one that is not reserved. Linux does not lock the counter for this, so a thread that the runtime is
// starting can put the old value back. A fork waits for any such thread, so the value that follows it stands.
func setLastPID(pid int) error {
	for {
		if err := os.WriteFile(lastPID, []byte(strconv.Itoa(pid)), 0); err != nil {
			return err
		}
		_, _ = syscall.ForkExec("/", nil, nil) // the child ends at once, since that is no program
		if now, err := readNumber(lastPID); err != nil || now >= reservedPIDs {
			return err
		}
	}
}

func programOptions(images Images) *rpc.CriuOpts {
	return &rpc.CriuOpts{
		ImagesDirFd: new(int32(-1)), ImagesDir: new(images.Dir()), ConfigFile: new(images.Config()),
		TcpEstablished: new(true), TcpSkipInFlight: new(true), NetworkLock: new(rpc.CriuNetworkLockMethod_SKIP),
		FileLocks: new(true), GhostLimit: new(uint32(ghostLimit)), ManageCgroupsMode: new(rpc.CriuCgMode_IGNORE),
	}
}

// endCRIU waits until no CRIU process is left.
func (p *Program) endCRIU() {
	p.criu.end()
	p.criu = nil
}

// Trees implements Workload.
func (p *Program) Trees(context.Context, mover.Task) (_ []Tree, err error) {
	if p.given, err = p.parent.Parentage(); err != nil {
		return nil, err
	}
	return []Tree{{Root: p.Root(), keyring: p.given.Keyring, input: p.input(), own: p.Own, socketPath: func(f socketFile) string { return f.Path }}}, nil
}

func (p *Program) input() string {
	if p.given.TypedInput { // whoever typed it sees that the program has left
		return ""
	}
	return p.given.Pipes[0]
}

// Describe implements Workload.
func (p *Program) Describe(context.Context, mover.Task) (any, error) {
	p.known = true
	return programDescription{InputMode: p.given.InputMode}, nil
}

// ReadyDump implements Workload.
func (p *Program) ReadyDump(ctx context.Context, _ mover.Task, _ Tree, images Images) (err error) {
	options := programOptions(images)
	options.Pid, options.LeaveRunning = new(int32(p.Root())), new(true)
	if strings.HasPrefix(p.given.Pipes[0], namedPipe) { // or the restore would open it by its path
		options.External = []string{p.given.Pipes[0]}
	}
	if err := extendSettings(images, images.WorkDir(), ""); err != nil {
		return err
	}
	p.endCRIU()
	if p.criu, err = startWorker(nil); err != nil {
		return err
	}
	return p.criu.beginDump(ctx, options)
}

// Pause implements Workload.
func (p *Program) Pause(_ context.Context, _ mover.Task, trees []Tree) error {
	return p.brake.apply(&trees[0])
}

// Dump implements Workload.
func (p *Program) Dump(_ context.Context, _ mover.Task, tree Tree, images Images) (d Dumped, err error) {
	if p.criu == nil {
		return d, errors.New("the checkpoint was not prepared")
	}
	names := otherNames{}
	if err := p.criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, reply *rpc.CriuReq) error {
		switch n.GetScript() {
		case heldNotice:
			if err := images.held(); err != nil {
				return err
			}
			return names.tell(tree, reply)
		case dumpedNotice:
			return checkAllHeld()
		}
		return nil
	}); err != nil {
		return d, err
	} else if err := names.putIn(tree, images); err != nil {
		return d, err
	}
	d.Input = p.input()
	note := programNote{Root: p.Root(), Pipes: p.given.Pipes}
	for _, process := range tree.still {
		if process.stopped {
			note.Stopped = append(note.Stopped, process.pid)
		}
	}
	if note.LastPID, err = readNumber(lastPID); err != nil {
		return d, err
	}
	if note.Adopted, err = hasAdopted(p.Root(), images); err != nil {
		return d, err
	}
	return d, images.writeJSON(programNoteName, note)
}

// checkAllHeld fails if the namespace has a process that CRIU does not hold, since the move would lose that one.
func checkAllHeld() error {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return err
	}
	tracer, free := 0, map[int]string{}
	for _, e := range entries {
		pid, err := strconv.Atoi(e.Name())
		if err != nil || pid == supervisorPID || pid == os.Getpid() {
			continue
		}
		s, err := readStatus(pid)
		switch {
		case err != nil:
			return err
		case s.ended:
		case s.tracer == 0:
			free[pid] = s.name
		default:
			tracer = s.tracer
		}
	}
	delete(free, tracer)
	for _, name := range free {
		return withRemedy(detached(name), "run it in the foreground")
	}
	return nil
}

// Adopt implements Workload.
func (p *Program) Adopt(ctx context.Context, t mover.Task, description json.RawMessage) ([]Tree, error) {
	var d programDescription
	if err := json.Unmarshal(description, &d); err != nil {
		return nil, fmt.Errorf("read the program's description: %w", err)
	}
	p.known = true
	p.endCRIU()
	restorer, err := startRestorer(p.parent, d.InputMode)
	if err != nil {
		return nil, err
	}
	p.criu = restorer
	return p.Trees(ctx, t)
}

// ReadyRestore implements Workload.
func (p *Program) ReadyRestore(context.Context, mover.Task, Tree, Images) (int, error) {
	return p.criu.pid, nil
}

// Restore implements Workload.
func (p *Program) Restore(ctx context.Context, _ mover.Task, _ Tree, images Images) (root int, err error) {
	var note programNote
	if err := images.readJSON(programNoteName, &note); err != nil {
		return 0, err
	}
	if err := extendSettings(images, images.WorkDir(), ""); err != nil {
		return 0, err
	}
	options := programOptions(images)
	// CRIU traces a sibling from its start, so nobody else can.
	sibling := !note.Adopted && !images.inherits
	options.LeaveStopped, options.AutoDedup, options.RstSibling = new(true), new(true), new(sibling)
	var unadopted error
	if note.Adopted {
		restoring, ended := context.WithCancel(ctx)
		defer ended()
		images.early.Go(func() { unadopted = adoptEarly(restoring, note.Root) })
	}
	for i, name := range note.Pipes {
		options.InheritFd = append(options.InheritFd, &rpc.InheritFd{Key: new(name), Fd: new(int32(firstInherited + i))})
	}
	if err := watchRestore(ctx, supervisorPID, func() int { return 0 }, func() error {
		if err := p.criu.begin(rpc.CriuReqType_RESTORE, options); err != nil {
			return err
		}
		return p.criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, _ *rpc.CriuReq) error {
			if images.notice(n.GetScript()); n.GetScript() == resumingNotice {
				return stopParentsFirst(note.Root)
			}
			return nil
		})
	}); err != nil {
		return 0, err
	}
	p.given.Root, p.held, p.stopped = note.Root, true, note.Stopped
	images.early.Wait()
	if unadopted != nil {
		return 0, unadopted
	}
	if !sibling {
		p.endCRIU() // which leaves the program to the supervisor
	}
	if err := hideRestoredStops(note.Root, allBut(p.stopped)); err != nil {
		return 0, err
	}
	if err := setLastPID(max(note.LastPID, reservedPIDs)); err != nil {
		return 0, err
	}
	if err := writeNote(p.notePath(stoppedNoteName), p.stopped); err != nil {
		return 0, err
	}
	return note.Root, p.parent.SetRoot(note.Root)
}

func (p *Program) mend(ctx context.Context, t mover.Task) ([]sleep, error) {
	if !p.known && !t.Untouched { // the last mover died in a move
		if err := p.recover(); err != nil {
			return nil, err
		}
	}
	if p.brake.notes != nil {
		p.endCRIU()
	}
	return p.brake.mend(ctx, p.Root()), nil
}

// recover finds out what a dead mover has left the program to need. The supervisor has seen that mover's CRIU end.
func (p *Program) recover() (err error) {
	if p.given, err = p.parent.Parentage(); err != nil {
		return err
	}
	if err := removeCovers(); err != nil {
		return err
	}
	if p.held, err = readNote(p.notePath(stoppedNoteName), &p.stopped); err != nil {
		return err
	}
	if err := p.brake.load(); err != nil {
		return err
	}
	p.known = true
	return nil
}

// Resume implements Workload.
func (p *Program) Resume(_ context.Context, _ mover.Task, continued []int) error {
	if !p.held {
		return p.brake.release(p.Root())
	}
	if err := continueRestored(p.Root(), p.stopped, continued); err != nil {
		return fmt.Errorf("continue the program: %w", err)
	}
	p.held = false
	return os.RemoveAll(p.notePath(stoppedNoteName))
}

// continueRestored continues all but some processes of a restored tree. It fails if the tree has ended.
func continueRestored(root int, stopped, continued []int) error {
	if err := unix.Kill(root, 0); err != nil {
		return os.NewSyscallError("kill", err)
	}
	return continueTree(root, allBut(stopped), func(pid int) bool { return slices.Contains(continued, pid) })
}

// Tidy implements Workload.
func (p *Program) Tidy() error {
	p.endCRIU()
	return nil
}

// Discard implements Workload. It spares only the supervisor and the caller.
func (p *Program) Discard(context.Context, mover.Task) error {
	if err := unix.Kill(-1, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}
