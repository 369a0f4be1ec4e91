package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Nobody can claim a common directory, so a file arrives there under a hidden name, and gets its own in the last round.
// One that is to replace the machine's is hidden until it is whole.

const hiddenPrefix = movePrefix + "new-"

// nameOf returns the path that a file has in a place for now. It may have come by way of another place.
func (r *Receiver) nameOf(p *place, rel string) string {
	if hidden, ok := below(r.hidden[filepath.Join(p.path, rel)], p.path); ok {
		return hidden
	}
	return rel
}

// hide turns a message and its spot to a hidden name.
func (r *Receiver) hide(p *place, s *spot, m *message) error {
	name, path := hiddenPrefix+rand.Text(), s.path
	r.hidden[path] = filepath.Join(filepath.Dir(path), name)
	m.path, s.name, s.path = r.nameOf(p, m.path), name, r.hidden[path]
	return r.journal.add(message{op: opHidden, path: s.path, other: path})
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
	if err := rename(hidden.path, s.path); errors.Is(err, unix.EEXIST) {
		return r.giveWay(a, hidden, s, rel)
	} else if err != nil {
		return err
	}
	delete(r.arrived, hidden.path)
	r.arrived[s.path], a.rel = a, rel
	r.changing(a.place, s)
	return cmp.Or(r.restamp(s, flagFinal), r.journal.add(message{op: opRemove, path: hidden.path}))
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

// replace puts a hidden file in the place of the machine's, unless that has changed since it was found.
func (r *Receiver) replace(p *place, rel string, found status) error {
	return p.at(rel, func(s spot) error {
		if now, err := s.stat(); err != nil || stampOf(now) != stampOf(found) || now.ctime != found.ctime {
			return changedMeanwhile(s.path)
		}
		if p.flags.has(flagPartial) { // as in publishAll
			if err := r.journal.sync(); err != nil {
				return err
			}
		}
		if err := r.setAside(p, s, found); err != nil {
			return err
		}
		return r.publish(s)
	})
}
