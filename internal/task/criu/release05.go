package criu

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"

	"perch.example/perch/internal/task/criu/sqlite"
	"perch.example/perch/mover"
)

// This file does from outside what a supervisor of 0.5 leaves undone.

// Below returns the processes under a program's supervisor, and whether any has detached itself from the first.
func Below(supervisor int) (all []int, detached bool, err error) {
	children, err := childrenOf(supervisor)
	for _, child := range children {
		below, unlisted := tree(child)
		all, err = append(all, below...), cmp.Or(err, unlisted)
	}
	return all, len(children) > 1, err
}

// CheckInheritedLocks fails if a process under a supervisor has an fcntl lock that CRIU would not read, since it may meet
// the open file in another process first. It is exact for a program that is stopped.
func CheckInheritedLocks(supervisor int) error {
	var locked []descriptor
	byName := map[string][]descriptor{}
	unlisted := eachDescriptor(Tree{Root: supervisor}, func(d descriptor) error {
		locks, err := readLocks(subject{descriptor: d})
		if slices.ContainsFunc(locks, func(l lock) bool { return l.Kind == "POSIX" }) {
			locked = append(locked, d)
		}
		byName[d.name] = append(byName[d.name], d)
		return err
	})
	for _, d := range locked {
		for _, other := range byName[d.name] {
			if other.pid == d.pid || !d.isTwin(other) {
				continue
			} else if later, err := tree(d.pid); err != nil {
				return err
			} else if !slices.Contains(later, other.pid) {
				return d.blame(mover.Obstacle{Reason: "a worker would lose the lock on " + d.name + " that it took through an inherited descriptor", Remedy: "give up the lock, or move it cold"})
			}
		}
	}
	return unlisted
}

// ForeseeLocks is that for a running program. It passes over locks that are held only briefly.
func ForeseeLocks(supervisor int) (all []mover.Obstacle) {
	for range 5 {
		o, is := errors.AsType[mover.Obstacle](CheckInheritedLocks(supervisor))
		if !is { // the freeze meets any other failure
			return nil
		}
		all = []mover.Obstacle{o}
		time.Sleep(20 * time.Millisecond)
	}
	return all
}

// ForeseeDatabases returns those of running processes for which a target would refuse them,
// and whether they have any that a target of 0.5 would damage.
func ForeseeDatabases(pids []int) (all []mover.Obstacle, changeable bool) {
	for _, pid := range pids {
		s, err := readStatus(pid)
		if p := (process{pid: pid, status: s}); err == nil && !s.ended {
			var found databases
			if !found.foresee(p) {
				err = checkDatabases(Tree{still: []process{p}})
			}
			changeable = changeable || found.changeable
		}
		if o, is := errors.AsType[mover.Obstacle](err); is { // the target meets any other failure
			all = append(all, o)
		}
	}
	return all, changeable
}

// foresee reports whether each database has a record, if only with the numbers of a host that 0.5 moved it from.
func (d *databases) foresee(p process) bool {
	var survey sqlite.Survey
	suspects, files, err := listSuspects(p)
	if err = cmp.Or(err, survey.Recover(p.pid, files, nil)); err == nil {
		err = d.add(p.ownID, suspects, &survey)
	}
	if err != nil { // so any of them may have a connection
		d.changeable = slices.ContainsFunc(suspects, func(s suspect) bool { return s.changeable })
	}
	return err == nil || errors.Is(err, sqlite.ErrBusy)
}

func (o *omitted) isProgramOf05(tree Tree) bool { return o.Inventory == nil && !tree.Container }

// recoverGhosts comes before the restore, once the program's directories have arrived.
func (o *omitted) recoverGhosts(tree Tree, images Images) (err error) {
	if o.isProgramOf05(tree) {
		o.Ghosts, err = renameGhosts(tree, images)
	}
	return err
}

// recoverDatabases finds in a restored program the records that its source has not sent. That source stopped it anywhere,
// so the move fails if that was while SQLite had a file's numbers in hand.
func (o *omitted) recoverDatabases(tree Tree, images Images) error {
	if !o.isProgramOf05(tree) {
		return nil
	}
	return tree.eachProcess(func(pid int, state status) error {
		suspects, files, err := listSuspects(process{pid: pid, status: state})
		if err != nil || len(suspects) == 0 {
			return err
		}
		var survey sqlite.Survey
		threads, err := dumpedThreads(pid, images)
		if err == nil {
			err = survey.Recover(pid, files, threads)
		}
		if errors.Is(err, sqlite.ErrBusy) {
			err = withRemedy(err, "try again")
		}
		if err != nil {
			return fmt.Errorf("process %q: %w", state.name, err)
		}
		return o.Databases.add(state.ownID, suspects, &survey)
	})
}

// dumpedThreads returns a restored process's as they were at the source, since a restore takes each out of its system call.
func dumpedThreads(pid int, images Images) (all []sqlite.Thread, _ error) {
	tids, err := threadsOf(pid)
	for _, tid := range tids {
		s, err := readStatus(tid)
		if err != nil {
			return nil, err
		}
		var thread core.CoreEntry
		if _, err := readImage(images.core(s.ownID), &thread); err != nil {
			return nil, err
		}
		r := thread.GetThreadInfo().GetGpregs()
		all = append(all, sqlite.Thread{
			Call: int64(r.GetOrigAx()), Args: [6]uint64{r.GetDi(), r.GetSi(), r.GetDx(), r.GetR10(), r.GetR8(), r.GetR9()}, Stack: r.GetSp(), PC: r.GetIp(),
		})
	}
	return all, err
}
