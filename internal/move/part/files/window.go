package files

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// windowLength is less than a machine takes to boot.
const windowLength = 8 * time.Second

// A window is a time in which an arrival may change a region before its journal's steps are on disk, since a sync for each
// would take too long. The window itself is synced first, and tells after a power cut which files may be the arrival's.
type window struct {
	path   string
	prefix string // of the names that it makes, if the directory is not the task's own
	end    time.Time
	boot   string
}

// thisBoot differs after any start of the machine. It is a variable so that tests can reboot.
var thisBoot = func() string {
	id, _ := bootID()
	run, _ := stat("/run") // a machine that is itself a container keeps its kernel
	return fmt.Sprint(id, run.inode, run.born)
}

func timeOf(t unix.Timespec) time.Time { return time.Unix(t.Unix()) }

func (w window) message() message {
	times := attrs{mtime: unix.NsecToTimespec(w.end.UnixNano())}
	return message{op: opWindow, path: w.path, other: w.prefix, names: []string{w.boot}, attrs: times}
}

// hasWindow reports whether a recovery looks at a name.
func (p *place) hasWindow(rel string) bool {
	return filepath.IsLocal(rel) && (!p.flags.has(flagPartial) || isHidden(rel))
}

// openWindow comes before each change to a place.
func (r *Receiver) openWindow(p *place) error {
	if p.disk == nil || !p.journalled() || p.written && time.Until(r.windowEnd) > windowLength/2 {
		return nil
	}
	p.written, r.windowEnd = true, coarseNow().Add(windowLength)
	for _, p := range r.places { // all at once, so that the freeze waits for one sync at most
		if !p.written {
			continue
		}
		w := window{path: p.path, end: r.windowEnd, boot: thisBoot()}
		if p.flags.has(flagPartial) {
			w.prefix = hiddenPrefix
		}
		if err := r.journal.add(w.message()); err != nil {
			return err
		}
	}
	return r.journal.sync()
}

// lostWindows returns the last of each region, if the machine has stopped since. Otherwise the journal has every step.
func lostWindows(steps []message) map[string]window {
	all, boot := map[string]window{}, thisBoot()
	for _, m := range steps {
		if m.op == opWindow && strings.Join(m.names, "") != boot {
			all[m.path] = window{path: m.path, prefix: m.other, end: timeOf(m.mtime)}
		}
	}
	return all
}

func (w window) has(t unix.Timespec) bool {
	return !timeOf(t).After(w.end) && !timeOf(t).Before(w.end.Add(-windowLength))
}

// addLost adds the files whose steps did not reach the disk. Each has a seal, or a name that only a move gives.
func (w window) addLost(steps []message, made map[string]message) error {
	// known has the files that the arrival created, unlike those to which it only gave another name.
	known, creating := map[stamp]bool{}, map[string]bool{}
	latest := map[stamp]message{}
	for _, m := range steps {
		if file := m.stamp().identity(); m.op == opMade {
			known[file] = known[file] || creating[m.path]
			creating[m.path], latest[file] = file.ino == 0, m
		}
	}
	r := &region{root: root{path: w.path}, flags: flagPrivate} // so that a move's own names are listed
	if w.prefix != "" {
		all, err := os.ReadDir(w.path)
		if r.flags = flagPartial; err != nil {
			return unlessDisplaced(err)
		}
		for _, e := range all {
			if strings.HasPrefix(e.Name(), w.prefix) {
				r.names = append(r.names, e.Name())
			}
		}
	}
	entries, err := r.scan()
	for _, e := range entries {
		file, listed := stampOf(e.status), made[e.path]
		aside := isAside(e.path) || isAside(filepath.Dir(e.path))
		if listed.stamp().identity() == file.identity() || aside {
			continue
		}
		var has seal
		if err := r.at(e.rel, func(s spot) (err error) { has, err = s.seal(e.kind()); return err }); unlessDisplaced(err) != nil {
			return err
		}
		if known[file.identity()] {
			made[e.path] = latest[file.identity()]
		} else if w.has(e.born) && (has.Ino != 0 || isMoves(filepath.Base(e.rel))) {
			made[e.path] = file.message(opMade, e.path)
		}
	}
	return unlessDisplaced(err)
}
