package criu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/siginfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover"
)

// A brake keeps a tree from harm if CRIU dies while its code runs in the tree's threads. It stops every process by job
// control first. A tracer can still run their threads, but Linux stops each again as its tracer goes, before another
// instruction. All that a dump changes is noted beforehand, so mend can undo it. See journal/killed-dump.md.
type brake struct {
	// path is that of a copy of the notes, for the next mover.
	path string

	mu    sync.Mutex
	file  *os.File
	notes map[int]*brakeNote // by process
}

// A brakeNote is what is known of one process. Each part is noted before anything can change it.
type brakeNote struct {
	PID int
	// Running says that it was, and so is to be continued.
	Running bool          `json:",omitempty"`
	Saved   *trace.Saved  `json:",omitempty"`
	Trap    *trace.Action `json:",omitempty"`
	// Restart would carry on its first thread's wait.
	Restart string `json:",omitempty"`
	// Free are the numbers that its next descriptors would get.
	Free    []int        `json:",omitempty"`
	Sockets []usedSocket `json:",omitempty"`
	Places  []usedPlace  `json:",omitempty"`
	// Services are disconnected for the dump.
	Services []service `json:",omitempty"`
	// LinkNews are taken out for the dump.
	LinkNews []linkNews `json:",omitempty"`
	// EOFs are the masters of pseudo-terminals whose end-of-file character the dump takes.
	EOFs  []int         `json:",omitempty"`
	Stops []waitingStop `json:",omitempty"`
	// Continued says that its parent had yet to hear that it had been continued.
	Continued bool `json:",omitempty"`
	// Limit is set if it had too few descriptors left for the dump.
	Limit *raisedLimit `json:",omitempty"`
}

// A usedSocket has the options that a dump changes.
type usedSocket struct {
	FD, PeekOffset, ReuseAddress int
	Name                         string // which earlier movers did not note
}

// A usedPlace is how far a directory had been listed.
type usedPlace struct {
	FD    int
	Place int64
}

func (b *brake) note(n brakeNote) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.merge(n); b.path == "" {
		return nil
	} else if b.file == nil {
		if b.file, err = os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
	}
	return json.NewEncoder(b.file).Encode(n)
}

func (b *brake) noted(pid int) *brakeNote {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.notes[pid]
}

func (b *brake) merge(n brakeNote) {
	if b.notes == nil {
		b.notes = map[int]*brakeNote{}
	}
	old := cmp.Or(b.notes[n.PID], new(brakeNote))
	b.notes[n.PID] = &brakeNote{
		n.PID, n.Running || old.Running, cmp.Or(n.Saved, old.Saved), cmp.Or(n.Trap, old.Trap), cmp.Or(n.Restart, old.Restart),
		append(old.Free, n.Free...), append(old.Sockets, n.Sockets...), append(old.Places, n.Places...), append(old.Services, n.Services...),
		append(old.LinkNews, n.LinkNews...), append(old.EOFs, n.EOFs...), append(old.Stops, n.Stops...),
		n.Continued || old.Continued, cmp.Or(n.Limit, old.Limit),
	}
}

// load takes over the notes of a mover that has died. It had not acted on one that is cut short.
func (b *brake) load() error {
	text, err := os.ReadFile(b.path)
	if gone(err) {
		return nil
	}
	for line := range bytes.Lines(text) {
		if n := (brakeNote{}); json.Unmarshal(line, &n) == nil {
			b.merge(n)
		}
	}
	return err
}

// apply stops a tree and settles it. Whatever happens, mend and release must follow.
func (b *brake) apply(tree *Tree) error {
	tree.brake = b
	told, err := b.stopWhenMovable(*tree)
	if err != nil {
		return err
	}
	if err := tree.settle(); err != nil {
		return err
	}
	stamp.At("source: stopped")
	if err := checkOwnAddressSpaces(*tree); err != nil {
		return errors.Join(err, b.hideStops(*tree, told))
	}
	var jobs errgroup.Group
	jobs.SetLimit(processWorkers)
	for i, p := range tree.still {
		tree.still[i].stopped = b.noted(p.pid) == nil // by another
		jobs.Go(func() error {
			if err := b.save(p.pid, p.status); err != nil {
				return fmt.Errorf("hold process %q: %w", p.name, err)
			}
			return nil
		})
	}
	if err := jobs.Wait(); err != nil {
		return err
	} else if err := remapSemaphores(*tree); err != nil {
		return fmt.Errorf("map a semaphore by its name: %w", err)
	}
	return b.hideStops(*tree, told)
}

// stopBetweenEvents tries again if the stop has left a watch with unread events, as when a child writes on after its parent
// has stopped. It returns the last stop's zombies.
func (b *brake) stopBetweenEvents(tree Tree) ([]zombie, error) {
	const tries, patience = 20, 500 * time.Millisecond
	for left, began := tries-1, time.Now(); ; left-- {
		told, err := b.stop(tree)
		if err != nil || left <= 0 || time.Since(began) > patience || !haveEvents(tree.watches) {
			return told, err
		} else if err := b.hideStops(tree, told); err != nil {
			return nil, err
		} else if err := b.lift(tree); err != nil {
			return nil, err
		} else if !awaitRead(tree.watches) {
			left = 0
		}
	}
}

func (b *brake) hideStops(tree Tree, told []zombie) error {
	if err := hideStops(tree.Root, b.holds, told); err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, _ status) error {
		_, err := awaitStop(pid, stopPatience) // CRIU would let a thread run that it met on its way back
		return err
	})
}

// holds reports whether it has stopped a process.
func (b *brake) holds(pid int) bool {
	n := b.noted(pid)
	return n != nil && n.Running
}

func (b *brake) wasContinued(pid int) bool {
	n := b.noted(pid)
	return n != nil && n.Continued
}

// continued returns the ids of those processes, in the tree's own PID namespace.
func (b *brake) continued(tree Tree) (all []int) {
	for _, p := range tree.still {
		if b.wasContinued(p.pid) {
			all = append(all, p.ownID)
		}
	}
	return all
}

// stop goes from parents to their children, since one may wait for its child's exec, and none may find its child stopped.
// It ends with a pass that finds none running, because a process that ends gives its children to another.
// It returns the zombies of which their parents were told before any child's stop.
func (b *brake) stop(t Tree) (told []zombie, _ error) {
	root := t.Root
	view := &hiddenView{tree: Tree{Root: root}}
	var mu sync.Mutex
	stopAndList := func(pid int) error {
		// The view may be older than the stop of this process's parent, so a fresh one confirms it.
		continued := pid != root && view.of(pid).Continued && (&hiddenView{tree: view.tree}).of(pid).Continued
		if err := b.stopOne(t, pid, continued); err != nil {
			return err
		}
		more, err := zombiesAmong(childrenOf(pid))
		mu.Lock()
		defer mu.Unlock()
		told = append(told, more...)
		return err
	}
	for seen := map[int]bool{}; ; {
		all, err := tree(root)
		if all = slices.DeleteFunc(all, func(pid int) bool { return seen[pid] }); err != nil || len(all) == 0 {
			return told, err
		}
		for _, pid := range all {
			seen[pid] = true
		}
		for _, generation := range byGeneration(all) {
			if err := eachAtOnce(generation, stopAndList); err != nil {
				return nil, err
			}
		}
	}
}

// byGeneration takes processes with children first, and groups them so that each is in a later group than its parent.
func byGeneration(pids []int) (all [][]int) {
	below := map[int]int{} // the generation of each one's children
	for _, pid := range slices.Backward(pids) {
		s, _ := readStatus(pid) // The stop meets any failure.
		generation := below[s.parent]
		if generation == len(all) {
			all = append(all, nil)
		}
		all[generation], below[pid] = append(all[generation], pid), generation+1
	}
	return all
}

func (b *brake) stopOne(t Tree, pid int, continued bool) error {
	switch s, err := awaitHead(pid); {
	case err != nil || s.ended || s.stopped:
		return err
	case s.tracer != 0 && unix.Tgkill(os.Getpid(), s.tracer, 0) != nil && unix.Kill(s.tracer, 0) == nil: // the throttle's may still be ending
		return withRemedy(fmt.Errorf("process %q is being traced", s.name), "detach its debugger")
	default:
		if err := b.note(brakeNote{PID: pid, Running: true, Continued: continued}); err != nil {
			return err
		} else if err := t.stopForFreeze(pid); err != nil {
			return fmt.Errorf("stop process %q: %w", s.name, err)
		}
		return nil
	}
}

const (
	// stopPatience is for a thread that has no processor, or that waits for its child.
	stopPatience = 10 * time.Second
	// diskTimeout is for one that has begun a slow call since the task's turn. It keeps the others' stall below 2 s.
	diskTimeout = time.Second
)

var errUnstopped = errors.New("one of its threads does not stop")

func stopProcess(pid int) error { return stopUnless(pid, nil, func() bool { return false }) }

// stopForFreeze is stopProcess, but does not keep the task waiting for a disk.
func (t Tree) stopForFreeze(pid int) error {
	deadline := time.Now().Add(diskTimeout)
	return stopUnless(pid, t.parking, func() bool {
		isOver := time.Now().After(deadline)
		select {
		case <-t.aborted:
			isOver = true
		default:
		}
		return isOver && len(trace.DiskSleepers(pid)) > 0
	})
}

// stopUnless asks givesUp whenever the process has been slow to stop.
func stopUnless(pid int, parking *trace.Parking, givesUp func() bool) error {
	const again = 100 * time.Millisecond // since an exec or a SIGCONT undoes the signal
	for range stopPatience / again {
		if err := unix.Kill(pid, unix.SIGSTOP); err != nil && !gone(err) {
			return os.NewSyscallError("kill", err)
		}
		parking.Take(pid).Release() // Those threads meet the signal before their next instruction.
		if _, err := awaitStop(pid, again); !errors.Is(err, errUnstopped) {
			return err
		}
		if givesUp() {
			return fmt.Errorf("%w: it is waiting for a disk", errUnstopped)
		}
	}
	return errUnstopped
}

// awaitStop returns a process's threads once all have stopped, and none has a tracer.
func awaitStop(pid int, patience time.Duration, except ...int) (stopped []int, err error) {
	began, seen := time.Now(), map[int]bool{}
	for _, tid := range except {
		seen[tid] = true
	}
	for {
		tids, err := threadsOf(pid)
		if tids = slices.DeleteFunc(tids, func(tid int) bool { return seen[tid] }); err != nil || len(tids) == 0 {
			return stopped, err
		}
		more, err := spread(tids, func(share []int) (stopped []int, err error) {
			for len(share) > 0 {
				switch s, err := readStatus(share[0]); {
				case err != nil:
					return nil, err
				case s.ended, s.headless:
					share = share[1:]
				case s.stopped && s.tracer == 0:
					stopped, share = append(stopped, share[0]), share[1:]
				case time.Since(began) > patience:
					return nil, errUnstopped
				default:
					doze(min(time.Since(began)/8, time.Millisecond))
				}
			}
			return stopped, nil
		})
		if stopped = append(stopped, more...); err != nil {
			return nil, err
		}
		for _, tid := range tids {
			seen[tid] = true
		}
	}
}

func (b *brake) save(pid int, s status) error {
	saved := &trace.Saved{PID: pid}
	tids, err := awaitStop(pid, stopPatience)
	if err != nil {
		return err
	}
	if err := atOnce(saved.SaveAreas, func() (err error) {
		saved.Threads, err = spread(tids, trace.SaveThreads)
		return err
	}); err != nil {
		return err
	}
	stops, waiting, err := findStops(s.ownID, saved.Threads)
	if err != nil {
		return err
	}
	saved.ChooseTripwire(s.caught | s.pending | waiting)
	if err := b.note(brakeNote{PID: pid, Saved: saved, Stops: stops}); err != nil {
		return err
	}
	return saved.Arm(func(old trace.Action) error { return b.note(brakeNote{PID: pid, Trap: &old}) })
}

// noteDescriptors follows settleDescriptors.
func (b *brake) noteDescriptors(tree Tree) error {
	const most = 2 * dumpsDescriptors
	for _, p := range tree.still {
		free := freeNumbers(p.descriptors, most)
		if err := b.note(brakeNote{PID: p.pid, Free: free}); err != nil {
			return err
		}
		if err := b.makeRoom(p.pid, slices.Max(free)); err != nil {
			return fmt.Errorf("raise the limit on the descriptors of process %q: %w", p.name, err)
		}
	}
	return nil
}

// noteSockets does so for those that CRIU is shown.
func (b *brake) noteSockets(tree Tree) error {
	for _, p := range tree.still {
		sockets := slices.DeleteFunc(slices.Clone(p.descriptors), func(d descriptor) bool { return !d.isSocket() })
		used, err := borrowEach(sockets, func(d descriptor, fd int, all []usedSocket) ([]usedSocket, error) {
			offset, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF) // which most kinds lack
			reuse, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR)
			return append(all, usedSocket{d.number, offset, reuse, d.name}), err
		})
		if err != nil {
			return err
		}
		if err := b.note(brakeNote{PID: p.pid, Sockets: used}); err != nil {
			return err
		}
	}
	return nil
}

// restorePeekOffset is for a socket that has been dumped, since CRIU's own peek at a TCP queue advances that. fd is a copy of d.
func (b *brake) restorePeekOffset(d descriptor, fd int) error {
	offset, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF) // which most kinds lack
	if offset <= 0 || b == nil || b.noted(d.pid) == nil {
		return nil
	}
	for _, s := range b.noted(d.pid).Sockets {
		if s.FD == d.number && s.Name == d.name && s.PeekOffset != offset {
			return os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, s.PeekOffset))
		}
	}
	return nil
}

// seized is for when CRIU holds every thread. It fails if any may have run since apply. It returns the function that would
// carry on each one's wait, which a dump makes the kernel forget.
func (b *brake) seized(tree Tree) (map[int]string, error) {
	threads, err := hiddenThreads(tree.Root)
	if err != nil {
		return nil, err
	}
	restarts := map[int]string{}
	for tid, t := range threads {
		restarts[tid] = t.Restart
	}
	for i := range tree.still {
		p := &tree.still[i]
		if t, found := threads[p.pid]; found && !t.Stopped {
			return nil, fmt.Errorf("hold process %q: %w", p.name, trace.ErrContinued)
		}
		if err := b.note(brakeNote{PID: p.pid, Restart: restarts[p.pid]}); err != nil {
			return nil, err
		}
		if err := unix.Tgkill(p.pid, p.pid, b.noted(p.pid).Saved.Tripwire); err != nil {
			return nil, os.NewSyscallError("tgkill", err)
		}
	}
	return restarts, nil
}

// hide takes what the brake has changed out of a dump's images.
func (b *brake) hide(tree Tree, images Images) error {
	return tree.eachProcess(func(pid int, s status) error {
		var entry core.CoreEntry
		magic, err := readImage(images.core(s.ownID), &entry)
		if err != nil {
			return err
		} else if len(entry.GetTc().GetSigactions()) < int(unix.SIGTRAP) || entry.GetThreadCore().GetSignalsP() == nil {
			return errors.New("CRIU's images lack a process's signals")
		}
		n := b.noted(pid)
		if err := n.Limit.hideIn(&entry); err != nil {
			return err
		}
		if a, old := entry.Tc.Sigactions[unix.SIGTRAP-1], n.Trap; old != nil {
			*entry.Tc.BlkSigset |= n.Saved.Unblocked
			a.Sigaction, a.Flags, a.Restorer, a.Mask = &old.Handler, &old.Flags, &old.Restorer, &old.Mask
		}
		waiting, ours := entry.ThreadCore.SignalsP, binary.NativeEndian.AppendUint32(nil, uint32(n.Saved.Tripwire))
		waiting.Signals = slices.DeleteFunc(waiting.Signals, func(e *siginfo.SiginfoEntry) bool { return bytes.HasPrefix(e.Siginfo, ours) })
		return writeImage(images.core(s.ownID), magic, &entry)
	})
}

// mend undoes all but the stop, once CRIU has ended and the tree is thawed. It returns the sleeps that the kernel may no
// longer carry on. A failure is only reported, since the task would be lost for certain if it were not continued.
func (b *brake) mend(ctx context.Context, root int) []sleep {
	if b.notes == nil {
		return nil
	}
	threads, unread := hiddenThreads(root)
	restarts, failures := map[int]string{}, []error{unread}
	unlisted := eachProcess(root, func(pid int, s status) error {
		if n := b.notes[pid]; n != nil && n.Saved != nil {
			t, found := threads[pid]
			if err := n.mend(root, found && !t.Stopped); err != nil && !isEnding(pid) {
				failures = append(failures, fmt.Errorf("process %q: %w", s.name, err))
			}
			for _, c := range n.Saved.Threads {
				if c.MustRepeatWait() {
					restarts[c.Thread] = ""
				}
			}
			restarts[pid], n.Saved = n.Restart, nil
		}
		return nil
	})
	sleeps, err := readSleeps(Tree{Root: root}, restarts)
	if err := errors.Join(append(failures, unlisted, err)...); err != nil && !isEnding(root) {
		mover.Warn(ctx, "its dump could not be wholly undone: "+err.Error())
	}
	return sleeps
}

// isEnding reports whether a process has ended, or been killed.
func isEnding(pid int) bool {
	s, err := readStatus(pid)
	return err == nil && (s.ended || s.awaits(unix.SIGKILL))
}

func (n *brakeNote) mend(root int, continued bool) (err error) {
	if continued {
		err = n.rescue()
	} else {
		err = n.restore(root)
	}
	err = errors.Join(err, n.Limit.lower(n.PID))
	if err != nil || n.Trap == nil {
		return err
	}
	return n.Saved.Disarm(*n.Trap)
}

// rescue is for a process that somebody has continued. It undoes only what is CRIU's beyond doubt, since the note is out of date.
func (n *brakeNote) rescue() error {
	n.Running = true
	if err := stopProcess(n.PID); err != nil {
		return err
	}
	tids, err := threadsOf(n.PID)
	diverted, unrescued := spread(slices.DeleteFunc(n.Saved.Threads, func(c trace.Context) bool { return !slices.Contains(tids, c.Thread) }), n.Saved.RescueThreads)
	if err := errors.Join(err, unrescued, endRepairs(Tree{still: []process{{pid: n.PID}}})); err != nil {
		return err
	} else if armed, err := n.Saved.IsArmed(); !armed {
		return err
	}
	return errors.Join(n.Saved.Clean(n.Free, false, len(diverted) > 0), n.restoreSockets())
}

func (n *brakeNote) restoreSockets() (err error) {
	for _, s := range n.Sockets {
		if name, _ := nameOf(descriptor{pid: n.PID, number: s.FD}.link()); name != cmp.Or(s.Name, name) {
			continue
		}
		err = errors.Join(err, borrow(n.PID, s.FD, func(fd int) error {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, s.PeekOffset)
			return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, s.ReuseAddress)
		}))
	}
	return err
}

func (n *brakeNote) restore(root int) error {
	if _, err := awaitStop(n.PID, stopPatience); err != nil {
		return err
	}
	diverted, err := spread(n.Saved.Threads, trace.RestoreThreads)
	if err != nil {
		return err
	}
	serving := slices.Contains(diverted, n.PID) // the first thread, which alone opens files and areas for CRIU
	if err := n.Saved.Clean(n.Free, serving, len(diverted) > 0); err != nil {
		return err
	}
	err = errors.Join(endRepairs(Tree{still: []process{{pid: n.PID}}}), n.restoreSockets())
	for _, p := range n.Places {
		err = errors.Join(err, borrow(n.PID, p.FD, func(fd int) error {
			_, err := unix.Seek(fd, p.Place, io.SeekStart)
			return err
		}))
	}
	for _, news := range n.LinkNews {
		err = errors.Join(err, borrow(n.PID, news.FD, news.putBackIfTaken))
	}
	for _, s := range n.Services {
		_ = borrow(n.PID, s.FD, func(fd int) error { return connectIn(Tree{Root: root, Container: true}, fd, s.Path) }) // or it has gone
	}
	return errors.Join(err, typeEOFs(subject{descriptor{pid: n.PID}, &hiddenView{tree: Tree{Root: root}}, nil}, n.EOFs))
}

// lift is release for a tree that has only been stopped, and so gets no mend.
func (b *brake) lift(tree Tree) error {
	return errors.Join(tree.eachProcess(b.noteStops), repeatWaits(tree), b.release(tree.Root))
}

// release continues the processes that were running.
func (b *brake) release(root int) error {
	if b.notes == nil {
		return nil
	}
	b.finishTransfers(root)
	if err := continueTree(root, b.holds, b.wasContinued); err != nil {
		return err
	}
	repeatStops(root, b.stops())
	return b.forget()
}

func (b *brake) stops() (all []waitingStop) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range b.notes {
		all = append(all, n.Stops...)
	}
	return all
}

func (b *brake) forget() error {
	_ = b.file.Close()
	b.file, b.notes = nil, nil
	return os.RemoveAll(b.path)
}
