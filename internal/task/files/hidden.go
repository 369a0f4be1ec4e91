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

// nameOf returns the path that a file has for now.
func (p *place) nameOf(rel string) string { return cmp.Or(p.hidden[rel], rel) }

// hide turns a message and its spot to a hidden name.
func (r *Receiver) hide(p *place, s *spot, m *message) error {
	name, path := hiddenPrefix+rand.Text(), s.path
	p.hidden[m.path] = filepath.Join(filepath.Dir(m.path), name)
	m.path, s.name, s.path = p.hidden[m.path], name, filepath.Join(filepath.Dir(path), name)
	return r.journal.add(message{op: opHidden, path: s.path, other: path})
}

func (r *Receiver) publishAll() error {
	synced := false
	for _, p := range r.places {
		for _, rel := range sortedKeys(p.hidden) {
			if p.disk != nil && !synced { // no window has those names
				if err := r.journal.sync(); err != nil {
					return err
				}
				synced = true
			}
			if err := p.at(rel, func(s spot) error { return r.publish(p, s, rel) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// publish gives a hidden file its name.
func (r *Receiver) publish(p *place, s spot, rel string) error {
	hidden := spot{s.dir, filepath.Base(p.hidden[rel]), filepath.Join(p.path, p.hidden[rel])}
	a := r.arrived[hidden.path]
	if a == nil {
		return changedMeanwhile(s.path)
	} else if err := r.checkIntact(hidden.path, a); err != nil {
		return err
	}
	delete(p.hidden, rel)
	if err := rename(hidden.path, s.path); errors.Is(err, unix.EEXIST) {
		return r.giveWay(a, hidden, s, rel)
	} else if err != nil {
		return err
	}
	delete(r.arrived, hidden.path)
	r.arrived[s.path], a.rel = a, rel
	r.changing(p, s)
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
		return r.publish(p, s, rel)
	})
}
