package criu

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// A move stops and continues a tree by job control, of which Linux tells each parent. Some act on that: script stops itself.
// This file takes the news back before the parent runs.

// A child is a live process, as its parent knows it.
type child struct {
	ownID int
	// held says that it was the move which stopped it, and continued that it has been let go.
	held, continued bool
	// hadNews says that it had been continued before the move too, of which its parent has yet to hear.
	hadNews bool
}

// eachFamily visits the processes of a stopped tree, each after its children. Siblings are visited side by side.
func eachFamily(root int, visit func(pid int, s status, children []child) (child, error)) error {
	type result struct {
		child child
		done  chan struct{}
	}
	var jobs errgroup.Group
	jobs.SetLimit(processWorkers) // Children are listed first, so no job waits for one that has yet to start.
	begun := map[int][]*result{}
	unlisted := eachProcess(root, func(pid int, listed status) error {
		own, ofChildren := &result{done: make(chan struct{})}, begun[pid]
		begun[listed.parent] = append(begun[listed.parent], own)
		jobs.Go(func() (err error) {
			defer close(own.done)
			var children []child
			for _, r := range ofChildren {
				<-r.done
				children = append(children, r.child)
			}
			s := listed
			if children != nil { // Those that have been continued may have sent it signals.
				if s, err = readStatus(pid); err != nil || s.ended {
					return err
				}
			}
			own.child, err = visit(pid, s, children)
			return err
		})
		return nil
	})
	return cmp.Or(jobs.Wait(), unlisted)
}

// A zombie has ended, and its parent has yet to collect it.
type zombie struct{ parent, ownID int }

func listZombies(root int) ([]zombie, error) { return zombiesAmong(tree(root)) }

func zombiesAmong(pids []int, err error) (all []zombie, _ error) {
	for _, pid := range pids {
		s, unread := readStatus(pid)
		if err = cmp.Or(err, unread); s.ended {
			all = append(all, zombie{s.parent, s.ownID})
		}
	}
	return all, err
}

// hideRestoredStops is for a tree that has just been restored, with any signal that waited at the source.
func hideRestoredStops(root int, held func(pid int) bool) error {
	told, err := listZombies(root)
	if err != nil {
		return err
	}
	return hideStops(root, held, told)
}

// hideStops is for a tree that has just been stopped. told has its zombies from before that, whose signals no stop can have hidden.
func hideStops(root int, held func(pid int) bool, told []zombie) error {
	return eachFamily(root, func(pid int, s status, children []child) (c child, err error) {
		if pid != root {
			var tids []int
			tids, err = awaitStop(pid, stopPatience)
			for i := 0; i < len(tids) && err == nil; i++ {
				_, err = callOf(tids[i]) // which waits until the thread has told the parent, and left its processor
			}
		}
		if err == nil {
			err = takeNews(pid, s.ownID, children, told)
		}
		return child{ownID: s.ownID, held: held(pid)}, err
	})
}

// continueTree continues those processes of a stopped tree that the move holds.
func continueTree(root int, held, hadNews func(pid int) bool) error {
	told, _ := listZombies(root) // or a parent hears of one again, which is better than to stay stopped
	return eachFamily(root, func(pid int, s status, children []child) (child, error) {
		c := child{s.ownID, held(pid), held(pid), hadNews(pid)}
		if _ = takeNews(pid, s.ownID, children, told); !c.held { // or it hears of them, which is better than to stay stopped
			return c, nil
		}
		awaitsDisk := !s.stopped && slices.Contains(trace.DiskSleepers(pid), pid) // and so would trace.Continue
		if pid == root || awaitsDisk || trace.Continue(pid) != nil {
			if err := unix.Kill(pid, unix.SIGCONT); err != nil && !gone(err) {
				return c, os.NewSyscallError("kill", err)
			}
		}
		for _, discarded := range discardedSignals {
			if s.awaits(discarded) {
				_ = unix.Kill(pid, discarded) // or it has ended
			}
		}
		return c, nil
	})
}

// allBut takes the processes that were stopped before their move.
func allBut(stopped []int) (held func(pid int) bool) {
	return func(pid int) bool { return !slices.Contains(stopped, pid) }
}

// resumingNotice comes when CRIU has sent each restored process SIGSTOP, and is about to let go of it.
const resumingNotice = "pre-resume"

// stopParentsFirst is for that moment. A parent that was slow to wake would take its child's SIGCHLD ahead of its own SIGSTOP,
// but a thread's own signals come before its process's.
func stopParentsFirst(root int) error {
	return eachFamily(root, func(pid int, _ status, children []child) (c child, err error) {
		if children == nil {
			return c, nil
		}
		tids, err := threadsOf(pid)
		for _, tid := range tids {
			err = errors.Join(err, unix.Tgkill(pid, tid, unix.SIGSTOP))
		}
		return c, err
	})
}

// A childInfo is the kernel's siginfo, for SIGCHLD.
type childInfo struct {
	Signal, Errno, Code, Padding, Child int32
	Rest                                [27]int32
}

// takeNews takes from a stopped process what it has been told of the children that the move has held.
func takeNews(pid, ownID int, children []child, told []zombie) error {
	if !slices.ContainsFunc(children, func(c child) bool { return c.held }) {
		return nil
	}
	err := trace.Visit(pid, func(g trace.Guest) error {
		for _, c := range children {
			if c.continued && !c.hadNews {
				_, _ = g.Call(unix.SYS_WAITID, unix.P_PID, uint64(c.ownID), 0, unix.WCONTINUED|unix.WNOHANG|unix.WALL) // or it has ended
			}
		}
		const setAt, timeoutAt, stopped, continued = 128, 136, 5, 6 // the last are CLD_ codes
		taken := struct {
			Info childInfo
			Set  uint64
			_    unix.Timespec
		}{Set: 1 << (unix.SIGCHLD - 1)}
		_, err := g.CallWith(&taken, unix.SYS_RT_SIGTIMEDWAIT, trace.Data+setAt, trace.Data, trace.Data+timeoutAt, 8)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		info := taken.Info
		if (info.Code == stopped || info.Code == continued) && slices.ContainsFunc(children, func(c child) bool { return c.held && c.ownID == int(info.Child) }) {
			info = otherNews(g, pid, children, told) // since one waiting signal stands for all that follow it
		}
		if info.Signal != 0 {
			_, err = g.CallWith(&info, unix.SYS_RT_SIGQUEUEINFO, uint64(ownID), uint64(unix.SIGCHLD), trace.Data)
		}
		return err
	})
	if errors.Is(err, trace.ErrUnfit) {
		return nil
	}
	return err
}

// otherNews returns a child's end or stop that the move has not caused, and that its parent has yet to collect.
func otherNews(parent trace.Guest, pid int, children []child, told []zombie) (info childInfo) {
	ask := func(kind, id, what uint64) {
		if info.Signal == 0 {
			_, _ = parent.CallWith(&info, unix.SYS_WAITID, kind, id, trace.Data, what|unix.WNOHANG|unix.WNOWAIT|unix.WALL) // or there is no such child
		}
	}
	ask(unix.P_ALL, 0, unix.WEXITED)
	if info.Signal != 0 && slices.Contains(told, zombie{pid, int(info.Child)}) {
		if now, err := listZombies(pid); err == nil { // or a signal too many is better than one too few
			info = childInfo{}
			for _, z := range now {
				if z.parent == pid && !slices.Contains(told, z) {
					ask(unix.P_PID, uint64(z.ownID), unix.WEXITED)
				}
			}
		}
	}
	for _, c := range children {
		if c.continued || !c.held {
			ask(unix.P_PID, uint64(c.ownID), unix.WSTOPPED)
		}
	}
	return info
}
