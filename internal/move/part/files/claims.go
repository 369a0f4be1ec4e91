package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/mover"
)

// Every task on a machine owns some paths. A container's mounts tell which, a program's recorder does, and an arrival
// lists them in a locked file until its task runs. An arrival makes its own known before it looks at the others', and so
// does a program that starts. So of two that overlap, at least one sees the other.

const (
	claimSuffix = ".claim"
	// fillPatience is how long an arrival waits for another that is bringing files which both only read.
	fillPatience = 2 * time.Minute
	// startPatience outlasts the claim of a task that has just resumed.
	startPatience = 2 * time.Second
)

func overlap(a, b string) bool { return within(a, b) || within(b, a) }

// othersClaims returns the regions of other tasks' live arrivals. One that is read-only has flagFresh if it is being filled.
func (l Ledger) othersClaims() (all []message, err error) {
	others, err := ledgersIn(l.dir(), claimSuffix)
	for _, other := range others {
		f, err := os.Open(string(other) + claimSuffix)
		if absent(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		dead, err := lockJournal(f, unix.LOCK_NB)
		if dead {
			err = os.RemoveAll(f.Name())
		} else if err == nil && !strings.HasPrefix(string(other), string(l)+".") {
			var regions []message
			regions, err = readAll(f)
			all = append(all, regions...)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
	}
	return all, err
}

// withClaims keeps others from claiming anything while f runs.
func (l Ledger) withClaims(f func(others []message) error) error {
	dir, err := os.Open(l.dir())
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = os.NewSyscallError("flock", unix.Flock(int(dir.Fd()), unix.LOCK_EX))
	}
	if err != nil {
		return err
	}
	others, err := l.othersClaims()
	if err != nil {
		return err
	}
	return f(others)
}

// CheckUnclaimed fails if another task's files are arriving in a program's volumes. Its recorder must have declared them.
func (l Ledger) CheckUnclaimed(v Volumes) error {
	dirs, _ := v.locate()
	if len(dirs) == 0 {
		return nil
	}
	err := l.awaitUnclaimed(func(claim message) bool {
		return slices.ContainsFunc(dirs, func(dir string) bool { return overlap(dir, claim.path) })
	})
	for _, dir := range dirs {
		_, missing := stat(dir) // the abort of an arrival removes it
		err = cmp.Or(err, missing)
	}
	return err
}

// LedgersLink leads from a machine's directory to that of its ledgers.
func LedgersLink(machine string) string { return filepath.Join(machine, "ledgers") }

// CheckMountsUnclaimed fails if a container would share files that a task is bringing to a machine. Sources may have links.
func CheckMountsUnclaimed(machine string, mounts []Mount) error {
	return Ledger(filepath.Join(LedgersLink(machine), "none")).awaitUnclaimed(func(claim message) bool {
		return slices.ContainsFunc(mounts, func(m Mount) bool {
			m.Source, _ = resolve(m.Source)
			if claim.flags.has(flagPrivate) { // as in [users.mounter]
				return within(m.Source, claim.path)
			}
			return m.Reaches(claim.path, true)
		})
	})
}

func (l Ledger) awaitUnclaimed(needs func(claim message) bool) error {
	for end := time.Now().Add(startPatience); ; time.Sleep(nap) {
		err := unlessDisplaced(l.withClaims(func(others []message) error {
			for _, theirs := range others {
				if theirs.flags.has(flagFresh) && needs(theirs) {
					return obstacle("choose another directory", "a task that is moving to this machine has %s", theirs.path)
				}
			}
			return nil
		}))
		if err == nil || time.Now().After(end) {
			return err
		}
	}
}

// isClaimed reports whether a place is all the task's, though it is among the machine's files.
func (p *place) isClaimed() bool {
	return p.volume || !p.shared && !p.flags.has(flagPrivate|flagPartial)
}

// claim takes the places that are new, before any is changed.
func (r *Receiver) claim(ctx context.Context) error {
	fresh := slices.DeleteFunc(slices.Clone(r.places[r.claimed:]), func(p *place) bool { return !p.isClaimed() })
	if r.claimed = len(r.places); len(fresh) == 0 {
		return nil
	} else if err := r.awaitClaims(ctx, func(others []message) error { return r.addClaims(fresh, others) }); err != nil {
		return err
	}
	return r.checkAlone()
}

// awaitClaims is [Ledger.withClaims], but tries again while f says to, unless the task is frozen.
func (r *Receiver) awaitClaims(ctx context.Context, f func(others []message) error) error {
	if err := os.MkdirAll(r.task.Ledger.dir(), 0o700); err != nil {
		return err
	}
	for end := time.Now().Add(fillPatience); ; mover.Progress(ctx) {
		err := r.task.Ledger.withClaims(f)
		if o, is := errors.AsType[*Obstacle](err); !is || o.Remedy != remedyRetry || r.final || time.Now().After(end) || !wait.For(ctx, nap) {
			return err
		}
	}
}

func (r *Receiver) addClaims(places []*place, others []message) error {
	var ours []message
	for _, p := range places {
		_, missing := lstat(p.path)
		_, left := r.left[p.path]
		c := message{op: opRegion, path: p.path, flags: p.flags | flagIf(missing != nil || left || p.volume || !p.flags.has(flagReadOnly), flagFresh)}
		for _, theirs := range others {
			if !overlap(c.path, theirs.path) || !(c.flags | theirs.flags).has(flagFresh) {
				continue
			} else if (c.flags & theirs.flags).has(flagReadOnly) {
				return beingBrought(remedyRetry, theirs.path)
			}
			return beingBrought("choose another host", theirs.path)
		}
		ours = append(ours, c)
	}
	f, err := r.task.Ledger.addClaim(ours)
	if f != nil {
		r.claims = append(r.claims, f)
	}
	return err
}

// addClaim returns a file that must be given to unclaim, even with an error.
func (l Ledger) addClaim(ours []message) (*os.File, error) {
	f, err := l.create("."+rand.Text()+claimSuffix, os.O_EXCL)
	if err != nil {
		return nil, err
	}
	out := newEncoder(f)
	for _, c := range ours {
		out.put(c)
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return f, os.NewSyscallError("flock", err)
	}
	return f, out.flush()
}

func beingBrought(remedy, path string) error {
	return obstacle(remedy, "another task is bringing %s to the target", path)
}

func unclaim(claims *[]*os.File) (err error) {
	for _, f := range *claims {
		err = errors.Join(err, os.RemoveAll(f.Name()), f.Close())
	}
	*claims = nil
	return err
}

// checkAlone fails if the task would join another in one of its places.
func (r *Receiver) checkAlone() error {
	if time.Since(r.lookedAt) > lookLasts {
		if err := r.lookAtOthers(readMounts); err != nil {
			return err
		}
	}
	if r.seen != nil {
		r.seen.outdate()
	}
	for _, p := range r.places[:r.claimed] {
		if !p.isClaimed() {
			continue
		}
		u, err := r.users()
		if err != nil {
			return err
		} else if who := u.sharer(p.path, p.flags); who != "" {
			return taken(who, p.path)
		}
		p.inUse = p.flags.has(flagReadOnly) && u.sharer(p.path, 0) != ""
	}
	return nil
}

// lookLasts is how long a look at the start of the last round serves. The freeze stops nobody else, so no look is exact.
const lookLasts = 100 * time.Millisecond

// lookAtOthers does nothing unless the arrival has had a first look.
func (r *Receiver) lookAtOthers(mounts func() (mountTable, error)) error {
	if r.seen == nil {
		return nil
	}
	table, err := mounts()
	if err != nil {
		return err
	}
	err = r.seen.update(nil, table, r.final && !r.task.Cold)
	r.lookedAt = time.Now()
	return err
}
