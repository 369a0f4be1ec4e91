package files

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Nothing on a disk tells another's write from an arrival's. So a file has a hidden name whenever it is being made or
// written. Nobody can claim a common directory, so there it gets its own only in the last round.

const hiddenPrefix = movePrefix + "new-"

func isHidden(path string) bool {
	name := filepath.Base(path)
	return strings.HasPrefix(name, hiddenPrefix) && isMoves(name)
}

// beside returns a hidden name in the same directory.
func (s spot) beside() spot {
	name := hiddenPrefix + rand.Text()
	return spot{s.dir, name, filepath.Join(filepath.Dir(s.path), name)}
}

// nameOf returns the path that a file has in a place for now. It may have come by way of another place.
func (r *Receiver) nameOf(p *place, rel string) string {
	if hidden, ok := below(r.hidden[filepath.Join(p.path, rel)], p.path); ok {
		return hidden
	}
	return rel
}

// hide turns a message and its spot to a hidden name.
func (r *Receiver) hide(s *spot, m *message) error {
	path := s.path
	*s = s.beside()
	r.hidden[path], m.path = s.path, filepath.Join(m.path, "..", s.name)
	return r.journal.add(message{op: opHidden, path: s.path, other: path})
}

// withdraw hides every name of a file that is to be written again.
func (r *Receiver) withdraw(in *incoming) error {
	for _, a := range in.own.names {
		if r.arrived[a.path()] != a || isHidden(a.rel) {
			continue
		}
		if dir := filepath.Dir(a.path()); r.arrived[dir] != nil && r.arrived[dir].own != nil && r.touched[dir] == nil { // it will get its attributes again
			if err := r.checkIntact(dir, r.arrived[dir]); err != nil {
				return err
			}
		}
		if err := a.at(func(s spot) error {
			hidden, m := s, message{path: a.rel}
			if err := r.openWindow(a.place); err != nil {
				return err
			}
			if err := r.checkUnwritten(s.path); err != nil {
				return err
			}
			if err := r.hide(&hidden, &m); err != nil {
				return err
			}
			if err := r.rename(a, s, hidden, m.path); err != nil {
				return err
			}
			in.withheld = append(in.withheld, s.path)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// rename keeps the journal ahead of a file.
func (r *Receiver) rename(a *arrived, from, to spot, rel string) error {
	step := a.own.message(opMade, to.path)
	step.flags = flagFinal
	move := from.rename
	if !a.place.hasWindow(rel) {
		move = r.durably(a.place, move)
	}
	if err := r.journal.add(step); err != nil {
		return err
	} else if err := move(to); err != nil {
		return err
	}
	delete(r.arrived, from.path)
	r.arrived[to.path], a.rel = a, rel
	return nil
}

func (r *Receiver) publishAll() error {
	if !r.final {
		return nil
	}
	for _, hidden := range r.hidden {
		if a := r.arrived[hidden]; a != nil && a.place.disk != nil { // no window has its name
			if err := r.journal.sync(); err != nil {
				return err
			}
		}
	}
	for _, path := range sortedKeys(r.hidden) {
		if err := atPath(path, r.publish); err != nil {
			return err
		}
	}
	return nil
}

// publish gives a hidden file its name.
func (r *Receiver) publish(s spot) error {
	hidden := spot{s.dir, filepath.Base(r.hidden[s.path]), r.hidden[s.path]}
	a := r.arrived[hidden.path]
	if a == nil {
		return changedMeanwhile(s.path)
	} else if err := r.checkIntact(hidden.path, a); err != nil {
		return err
	}
	delete(r.hidden, s.path)
	rel, _ := below(s.path, a.place.path)
	if err := hidden.rename(s); errors.Is(err, unix.EEXIST) {
		return r.giveWay(a, hidden, s, rel)
	} else if err != nil {
		return err
	}
	delete(r.arrived, hidden.path)
	r.arrived[s.path], a.rel = a, rel
	r.changing(a.place, s)
	if err := r.restamp(s, flagFinal); err != nil {
		return err // and an undo finds the file by its hidden name's step
	}
	return r.journal.add(message{op: opRemove, path: hidden.path})
}

// giveWay borrows a file that has taken a hidden one's name, if it is equal and the task only reads it.
func (r *Receiver) giveWay(a *arrived, hidden, s spot, rel string) error {
	now, err := s.stat()
	if err != nil {
		return err
	} else if a.writable || !now.sameAccess(a.attrs) {
		return mismatch(s.path, a.writable)
	}
	if _, err := r.borrow(a.place, s, message{path: rel, attrs: a.attrs}, now); err != nil {
		return err
	} else if !sameContents(hidden, s) {
		return differs(s.path)
	}
	return r.clear(a.place, hidden)
}

// displace sets the machine's file aside, unless that has changed since it was found.
func (r *Receiver) displace(p *place, rel string, found status) error {
	return p.at(rel, func(s spot) error {
		if now, err := s.stat(); err != nil || stampOf(now) != stampOf(found) || now.ctime != found.ctime {
			return changedMeanwhile(s.path)
		}
		if p.flags.has(flagPartial) { // as in publishAll
			if err := r.journal.sync(); err != nil {
				return err
			}
		}
		return r.setAside(p, s, found)
	})
}
