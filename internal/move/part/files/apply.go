package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// These make and remove names at the target. In a private tree, whatever is in the way is removed. Among the machine's
// files, only what this arrival made is removed, what the task left is set aside, and the rest is borrowed or refused.

// isLeftover reports whether a file is as the task left it, and nobody else has taken it up.
func (r *Receiver) isLeftover(p *place, s spot, now status) (bool, error) {
	was, ok := r.left[s.path]
	if !ok || was.stamp != stampOf(now) || p.inUse || p.doubt != nil {
		return false, nil
	}
	if err := r.checkUnused(s, now, s.isLocked(now)); err != nil {
		return true, err
	}
	if a := r.arrived[s.path]; a != nil && a.leftover {
		return true, nil
	}
	has, err := r.digest(s, now)
	return has == was.digest, err
}

// isLocked reports whether anybody has a lock on a regular file.
func (s spot) isLocked(now status) bool {
	if !now.isRegular() {
		return false
	}
	f, err := s.open(unix.O_RDONLY)
	if err != nil {
		return true
	}
	defer func() { _ = f.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK ||
		unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil || unix.Flock(int(f.Fd()), unix.LOCK_UN) != nil
}

// checkUnused fails if another writes to a file, or another program has read it. With anyHolder, none may have it open.
func (r *Receiver) checkUnused(s spot, now status, anyHolder bool) error {
	u, err := r.users()
	if err != nil {
		return err
	}
	who := u.rival(s.path, now, true)
	if who == "" && anyHolder {
		who = u.holder(now)
	}
	if who != "" {
		return taken(who, s.path)
	}
	return u.unsearched
}

func taken(who, path string) error {
	return obstacle("choose another host, or stop the other", "%s uses %s on the target", who, path)
}

// changing notes that a name is about to come or go.
func (r *Receiver) changing(p *place, s spot) {
	path := filepath.Dir(s.path)
	if dir := r.arrived[path]; dir != nil && dir.borrowed == nil {
		r.touched[path] = dir
	} else {
		r.unsynced.addPath(p.disk, path)
	}
}

func (r *Receiver) remove(p *place, s spot, _ message) error { return r.clear(p, s) }

// clear removes a name, and all below it.
func (r *Receiver) clear(p *place, s spot) error {
	now, err := s.stat()
	if err != nil {
		return unlessDisplaced(err)
	}
	a := r.arrived[s.path]
	r.changing(p, s)
	defer func() {
		delete(r.arrived, s.path)
		delete(r.touched, s.path)
		delete(r.unchecked, s.path)
	}()
	if p.flags.has(flagPrivate) {
		if s.path == p.path {
			return errors.New("the source would replace the root of " + p.path)
		} else if a != nil && a.made && !now.isDir() {
			return r.unlink(a, s, now)
		}
		return removeAll(s)
	}
	leftover, err := r.isLeftover(p, s, now)
	made := a != nil && a.made
	switch {
	case err != nil && !made:
		return err
	case !made && !leftover && now.isSocket(): // which holds nothing, and which a restore judges
		return nil
	case !made && !leftover:
		return inTheWay(s.path)
	case now.isDir():
		if err := s.each(func(child spot) error { return r.clear(p, child) }); err != nil {
			return err
		}
	}
	if !made {
		return r.setAside(p, s, now)
	}
	return r.unlink(a, s, now)
}

// unlink removes a name that the arrival made.
func (r *Receiver) unlink(a *arrived, s spot, now status) error {
	if !now.isDir() {
		if err := r.checkIntact(s.path, a); err != nil {
			return err
		}
	}
	if err := s.pinned(now.kind(), func(file pin, _ status) error {
		err := s.remove(now.isDir())
		if after, unknown := statAt(file.dir, "", unix.AT_EMPTY_PATH); unknown == nil && a.own != nil { // for its other names
			a.own.ctime = after.ctime
		}
		return err
	}); err != nil {
		return err
	}
	return r.journal.add(message{op: opRemove, path: s.path})
}

// clearExtra deals with a name in a directory that must hold only what the source's does.
func (r *Receiver) clearExtra(p *place, s spot) error {
	if r.arrived[s.path] != nil {
		return nil
	}
	now, err := s.stat()
	dir, dirErr := statAt(s.dir, "", unix.AT_EMPTY_PATH)
	if err := cmp.Or(err, dirErr); err != nil || now.mount != dir.mount {
		return unlessDisplaced(err)
	}
	if p.flags.has(flagPrivate) {
		return r.clear(p, s)
	}
	for _, other := range r.places { // where the source has a mount
		if other.path == s.path {
			return nil
		}
	}
	if _, left := r.left[s.path]; s.isNoTasks() || isNobodys(p, s) && !left {
		return nil
	}
	return r.clear(p, s)
}

// isNobodys reports whether a name that only the target has may stay in the task's directory.
func isNobodys(p *place, s spot) bool {
	return s.name == "lost+found" || p.flags.has(flagProgram) && s.name == cacheDir || isCompiled(p, s)
}

// isCompiled reports whether a name is that of code which Python would make again.
func isCompiled(p *place, s spot) bool {
	return p.flags.has(flagProgram) && filepath.Ext(s.name) == ".pyc" && filepath.Base(filepath.Dir(s.path)) == cacheDir
}

// setAside keeps an earlier state of the task's until the move has ended. That is beside its region, if the mount allows.
func (r *Receiver) setAside(p *place, s spot, now status) error {
	if err := p.checkProved(); err != nil {
		return err
	}
	r.changing(p, s)
	dir := r.asides[now.mount]
	if dir == "" {
		dir = filepath.Dir(p.path)
		if outer, err := lstat(dir); err != nil || outer.mount != now.mount || p.flags.has(flagPartial) {
			dir = p.path
		}
		dir = filepath.Join(dir, asidePrefix+rand.Text())
		if err := atPath(dir, func(s spot) error { return r.record(s, stamp{mode: unix.S_IFDIR}, r.durably(p, mkdir)) }); err != nil {
			return err
		}
		r.asides[now.mount] = dir
	}
	aside := filepath.Join(dir, rand.Text())
	if err := r.journal.add(message{op: opSetAway, path: s.path, other: aside}); err != nil {
		return err
	}
	if err := os.Symlink(s.path, aside+originSuffix); err != nil {
		if err := r.journal.sync(); err != nil { // which does as well, but slowly
			return err
		}
	}
	return rename(s.path, aside)
}

func mkdir(s spot) error { return s.failed("mkdir", unix.Mkdirat(s.dir, s.name, 0o700)) }

// record makes one of the machine's files, in the journal. expected has its kind, and its inode if that is known beforehand.
func (r *Receiver) record(s spot, expected stamp, create func(spot) error) error {
	if err := r.journal.add(expected.message(opMade, s.path)); err != nil {
		return err
	}
	if err := create(s); err != nil {
		return errors.Join(err, r.journal.add(message{op: opRemove, path: s.path}))
	}
	return r.restamp(s, 0)
}

// recordUnseen is record for a file that has no contents to tell it from another's. It gets its name after prove has
// made sure that a recovery will know it.
func (r *Receiver) recordUnseen(s spot, kind uint32, create, prove func(spot) error) error {
	hidden := s.beside()
	if err := r.record(hidden, stamp{mode: kind}, create); err != nil {
		return err
	}
	now, err := hidden.stat()
	if err != nil {
		return err
	}
	err = r.record(s, stampOf(now), func(s spot) error {
		if err := prove(hidden); err != nil {
			return err
		}
		return hidden.rename(s)
	})
	if err != nil {
		if left := unlessDisplaced(hidden.remove(now.isDir())); left != nil {
			return left
		}
	}
	return cmp.Or(r.journal.add(message{op: opRemove, path: hidden.path}), err)
}

// recordDurably is recordUnseen for a name that no window has.
func (r *Receiver) recordDurably(p *place, s spot, kind uint32, create func(spot) error) error {
	return r.recordUnseen(s, kind, r.durably(p, create), r.durably(p, func(spot) error { return nil }))
}

// durably is for a name that no window has.
func (r *Receiver) durably(p *place, create func(spot) error) func(spot) error {
	return func(s spot) error {
		if p.disk != nil {
			if err := r.journal.sync(); err != nil {
				return err
			}
		}
		return create(s)
	}
}

// restamp notes a file as it is now. With flagFinal, any later change is another's.
func (r *Receiver) restamp(s spot, f flags) error {
	now, err := s.stat()
	if err != nil {
		return err
	}
	file, step := likeness{stamp: stampOf(now)}, opMade
	file.digest, err = s.accessDigest(now.kind())
	if a := r.arrived[s.path]; a != nil && a.own != nil {
		file.digest += a.own.contents
		if a.own.loan = (loan{file, now.ctime, true}); !a.made {
			step = opLeft
		}
	}
	m := file.message(step, s.path)
	m.flags = f
	return errors.Join(err, r.journal.add(m))
}

// checkMayAdd fails in a directory of the machine's that the task only reads, and in a place that is in doubt.
func (r *Receiver) checkMayAdd(p *place, s spot) error {
	if dir := r.arrived[filepath.Dir(s.path)]; dir != nil && dir.borrowed != nil && p.flags.has(flagReadOnly) {
		return obstacle(remedyInstall, "the target lacks %s, which the task reads", s.path)
	}
	return p.checkProved()
}

// create makes a name where there is none.
func (r *Receiver) create(p *place, s spot, m message, expected stamp, create func(spot) error) (*arrived, error) {
	if err := r.checkMayAdd(p, s); err != nil {
		return nil, err
	}
	if err := r.openWindow(p); err != nil {
		return nil, err
	}
	isLink := expected.ino != 0
	if p.flags.has(flagPartial) && m.isRegular() && !isHidden(s.name) {
		if err := r.hide(&s, &m); err != nil {
			return nil, err
		}
	}
	r.changing(p, s)
	a := &arrived{place: p, rel: m.path, attrs: m.attrs, made: p.journalled()}
	if r.arrived[s.path] = a; !a.made {
		return a, create(s)
	}
	a.own, expected.mode = &product{names: []*arrived{a}}, m.kind()
	switch unseen := !m.isRegular() && !isLink; {
	case unseen && p.hasWindow(m.path):
		return a, r.recordUnseen(s, m.kind(), create, func(hidden spot) error { return r.seal(a, hidden) })
	case unseen:
		return a, r.recordDurably(p, s, m.kind(), create)
	case !p.hasWindow(m.path):
		create = r.durably(p, create)
	}
	return a, r.record(s, expected, create)
}

// borrow takes the machine's file for one that would have been copied. Whoever wrote it may not have synced it.
func (r *Receiver) borrow(p *place, s spot, m message, now status) (*arrived, error) {
	a, err := r.rely(p, s, m, now)
	if err == nil && (p.flags.letWrite(m.flags.has(flagMine)) || time.Since(timeOf(now.ctime)) < writtenBack) {
		r.unsynced.add(p.disk, s.path, a.at)
		r.unsynced.addPath(p.disk, filepath.Dir(s.path))
	}
	return a, err
}

// writtenBack is an age by which the kernel has long written a file. A mount of all of /usr is not synced for each move.
const writtenBack = 10 * time.Minute

// rely notes a file of the machine's that must stay as it is.
func (r *Receiver) rely(p *place, s spot, m message, now status) (a *arrived, err error) {
	was := &loan{likeness: likeness{stamp: stampOf(now)}, ctime: now.ctime}
	if old := time.Unix(now.ctime.Unix()).Before(r.began.Add(-coarsest)); old && now.isRegular() && !inMemory(s.path) {
		u, err := r.users()
		if err != nil {
			return nil, err
		}
		was.settled = u.rival(s.path, now, false) == ""
	}
	a = &arrived{place: p, rel: m.path, attrs: m.attrs, borrowed: was}
	r.arrived[s.path] = a
	was.digest, err = r.digest(s, now)
	return a, err
}

// vacate frees a name if it may, or else returns the machine's file that has it.
func (r *Receiver) vacate(p *place, s spot) (occupant *status, err error) {
	now, err := s.stat()
	if err != nil {
		return nil, unlessDisplaced(err)
	}
	a := r.arrived[s.path]
	if p.flags.has(flagPrivate) || a != nil && a.made {
		return nil, r.clear(p, s)
	}
	leftover, err := r.isLeftover(p, s, now)
	if err != nil || !leftover {
		return &now, err
	}
	if a == nil && now.isRegular() { // which clear would read again
		return nil, r.setAside(p, s, now)
	}
	return nil, r.clear(p, s)
}

func (r *Receiver) makeAncestor(p *place, m message) error {
	if p.flags.has(flagPrivate) || !isAbsolute(m.path) || !within(p.given, m.path) || !m.isDir() {
		return malformed(m)
	}
	if _, err := stat(m.path); !absent(err) {
		return err
	}
	if err := p.checkProved(); err != nil {
		return err
	}
	path := m.path
	if !p.flags.has(flagProgram) {
		path, _ = resolve(path)
	}
	return atPath(path, func(s spot) error {
		r.changing(p, s)
		if err := r.recordDurably(p, s, unix.S_IFDIR, mkdir); errors.Is(err, unix.EEXIST) { // another arrival needs it too
			return nil
		} else if err != nil {
			return err
		}
		if err := s.setAttrs(m.attrs); err != nil {
			return err
		}
		return r.restamp(s, flagFinal)
	})
}

func (r *Receiver) makeDir(p *place, s spot, m message) (err error) {
	if !m.isDir() {
		return malformed(m)
	}
	a, exact := r.arrived[s.path], m.flags.has(flagExact)
	now, missing := s.stat()
	switch {
	case missing == nil && m.path != "" && s.isMountPoint(now):
		return onlyMountedHere(s.path)
	case a != nil && a.own != nil && a.attrs.isDir() && stampOf(now) != a.own.stamp:
		return changedMeanwhile(s.path)
	case missing != nil || !now.isDir():
		if occupant, err := r.vacate(p, s); err != nil || occupant != nil {
			return cmp.Or(err, inTheWay(s.path))
		}
		a, err = r.create(p, s, m, stamp{}, mkdir)
		m.flags &^= flagExact
	case a == nil && p.flags.has(flagPrivate):
		a = &arrived{place: p, rel: m.path}
		r.arrived[s.path] = a
	case a == nil:
		a, err = r.joinDir(p, s, m, now)
	}
	if err != nil {
		return err
	}
	if a.attrs, a.exact = m.attrs, exact; m.flags.has(flagExact) {
		r.unchecked[s.path] = a
	}
	if a.borrowed == nil {
		r.touched[s.path] = a
	} else if !now.sameAccess(m.attrs) {
		return otherAccess(s.path)
	}
	return nil
}

// isMountPoint reports whether a name leads to another mount than its directory's.
func (s spot) isMountPoint(now status) bool {
	dir, err := statAt(s.dir, "", unix.AT_EMPTY_PATH)
	return err != nil || dir.mount != now.mount
}

func otherAccess(path string) error {
	return obstacle(remedyEqual, "%s has another owner or mode on the target", path)
}

// joinDir takes up a directory that the machine has. It gets the task's attributes, unless it is the machine's and is only read.
func (r *Receiver) joinDir(p *place, s spot, m message, now status) (*arrived, error) {
	leftover, err := r.isLeftover(p, s, now)
	if err != nil {
		return nil, err
	}
	inhabited := s.each(func(child spot) error {
		if child.isNoTasks() || isNobodys(p, child) || r.arrived[child.path] != nil && r.arrived[child.path].made {
			return nil
		}
		return errFound
	})
	if edited := !leftover && !p.inUse && p.doubt == nil && r.left[s.path].stamp == stampOf(now); edited {
		has, err := s.dirXattrs()
		if err != nil {
			return nil, err
		}
		if !now.sameAccess(m.attrs) || !sameXattrs(has, m.xattrs) {
			return nil, obstacle(remedyEqual, "%s has been given another owner, mode or attribute on the target", s.path)
		}
	} else if !leftover && p.flags.has(flagReadOnly) {
		return r.borrow(p, s, m, now)
	} else if !leftover && inhabited != nil && !now.sameAccess(m.attrs) {
		return nil, otherAccess(s.path)
	}
	if err := p.checkProved(); err != nil {
		return nil, err
	}
	if m.path == "" {
		r.unsynced.addWayTo(p.disk, s.path)
	}
	if now.xattrs, err = s.dirXattrs(); err != nil {
		return nil, err
	} else if now.chattr, err = s.dirFlags(); err != nil {
		return nil, err
	}
	r.arrived[s.path] = &arrived{place: p, rel: m.path, leftover: leftover, own: &product{loan: loan{likeness: likeness{stamp: stampOf(now)}}}}
	r.adopted = true
	return r.arrived[s.path], r.journal.add(message{op: opAdopted, path: s.path, offset: now.ino, attrs: now.attrs})
}

// known returns the file that a message updates.
func (r *Receiver) known(s spot, m message) (*arrived, error) {
	a := r.arrived[s.path]
	if a == nil || a.attrs.kind() != m.kind() {
		return nil, malformed(m)
	} else if a.borrowed != nil {
		return nil, inTheWay(s.path)
	}
	a.attrs = m.attrs
	if err := r.checkIntact(s.path, a); err != nil {
		return a, err
	}
	return a, r.openWindow(a.place)
}

// finish gives a file its attributes.
func (r *Receiver) finish(a *arrived, s spot) error {
	err := s.setAttrs(a.attrs)
	if err != nil && a.own != nil && a.own.sealed {
		if err := r.makeRoom(a, s); err != nil {
			return err
		}
		err = s.setAttrs(a.attrs)
	}
	if err != nil || a.own == nil {
		return err
	}
	return r.restamp(s, flagFinal)
}

func (r *Receiver) makeNode(p *place, s spot, m message) error {
	if m.isDir() || m.isRegular() || m.kind() == 0 {
		return malformed(m)
	}
	if !m.flags.has(flagFresh) {
		a, err := r.known(s, m)
		if was := r.arrived[s.path]; was != nil && was.borrowed != nil && was.attrs.sameAccess(m.attrs) { // a pipe's time changes with its use
			return nil
		} else if err != nil {
			return err
		}
		return r.finish(a, s)
	}
	occupant, err := r.vacate(p, s)
	if err != nil {
		return err
	} else if occupant != nil {
		if target, _ := s.readlink(); occupant.kind() != m.kind() || occupant.rdev != m.rdev || target != m.other {
			return inTheWay(s.path)
		} else if p.flags.letWrite(false) && m.kind() != unix.S_IFLNK && !m.isSocket() && !occupant.sameAccess(m.attrs) {
			return otherAccess(s.path)
		} else if m.isPipe() {
			if err := r.checkUnused(s, *occupant, true); err != nil {
				return err
			}
		}
		_, err := r.borrow(p, s, m, *occupant)
		return err
	}
	a, err := r.create(p, s, m, stamp{}, func(s spot) error {
		if m.kind() == unix.S_IFLNK {
			return s.failed("symlink", unix.Symlinkat(m.other, s.dir, s.name))
		}
		return s.failed("mknod", unix.Mknodat(s.dir, s.name, m.kind()|0o600, int(m.rdev)))
	})
	if err != nil {
		return err
	}
	return r.finish(a, s)
}

func (r *Receiver) makeLink(p *place, s spot, m message) error {
	if m.offset >= uint64(len(r.places)) || !isRelative(m.other) {
		return malformed(m)
	}
	first := r.arrived[filepath.Join(r.places[m.offset].path, r.nameOf(r.places[m.offset], m.other))]
	if first == nil || first.attrs.isDir() || first.place.flags.has(flagPrivate) != p.flags.has(flagPrivate) {
		return obstacle("remove the link", "%s is a hard link to a file that does not move with it", s.path)
	}
	m.attrs = first.attrs
	occupant, err := r.vacate(p, s)
	if err != nil {
		return err
	}
	return first.at(func(from spot) error {
		file, err := from.stat()
		if err == nil && first.own != nil {
			err = r.checkIntact(from.path, first)
		}
		if err != nil {
			return err
		}
		if occupant != nil && first.writable { // for which an equal file is not the same
			if !occupant.isRegular() || occupant.size > 0 && (!occupant.sameAccess(file.attrs) || !sameContents(from, s)) {
				return inTheWay(s.path)
			} else if err := r.checkUnused(s, *occupant, true); err != nil {
				return err
			} else if err := r.setAside(p, s, *occupant); err != nil {
				return err
			}
		} else if occupant != nil {
			_, err := r.borrow(p, s, m, *occupant)
			if first.borrowed == nil || occupant.inode != file.inode && !sameContents(from, s) {
				return inTheWay(s.path)
			}
			return err
		}
		link := func(s spot) error { return s.failed("link", unix.Linkat(from.dir, from.name, s.dir, s.name, 0)) }
		if first.borrowed != nil { // only the journal will tell this name from the machine's
			link = r.durably(p, link)
		}
		a, err := r.create(p, s, m, stampOf(file), link)
		if err != nil {
			return err
		}
		if a.borrowed, a.own, a.writable, a.replaces = first.borrowed, first.own, first.writable, occupant != nil; !a.made {
			return nil
		} else if a.own != nil {
			a.own.names = append(a.own.names, a)
		}
		return a.at(func(s spot) error { return r.restamp(s, flagFinal) })
	})
}

func sameContents(spots ...spot) bool {
	var sums [][]byte
	for _, s := range spots {
		if now, err := s.stat(); err != nil || !now.isRegular() {
			return false
		}
		f, err := s.open(unix.O_RDONLY)
		if err != nil {
			return false
		}
		sum, err := hashOf(context.Background(), f)
		if sums = append(sums, sum); errors.Join(err, f.Close()) != nil || !bytes.Equal(sum, sums[0]) {
			return false
		}
	}
	return true
}
