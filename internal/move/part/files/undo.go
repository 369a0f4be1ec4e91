package files

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// originSuffix names the symbolic link that says where a file which is set aside belongs. It is made first and in the same
// directory, so it outlasts a power cut that the journal's step does not.
const originSuffix = ".from"

// undo leaves whatever another has written to the arrival's files, or has put in their place or beside them. It goes on
// after a failure, since no step replaces a file or removes a directory that is not empty.
func undo(steps []message) (failed error) {
	keepFirst := func(err error) { failed = cmp.Or(failed, err) } // a broken disk would give one for each file
	made, windows := lastMade(steps), lostWindows(steps)
	for _, m := range steps {
		if hidden, ok := made[m.path]; ok && m.op == opHidden && made[m.other].op == 0 && hidden.stamp().ino != 0 { // it may have its name by now
			made[m.other] = hidden
		}
	}
	for _, w := range windows {
		keepFirst(w.addLost(steps, made))
	}
	var states map[seal]bool
	if len(windows) > 0 {
		states = map[seal]bool{}
		for _, m := range steps {
			if m.op == opMade {
				states[sealOf(m.stamp(), true)] = true
			}
		}
	}
	changed := sortedKeys(made)
	for _, path := range slices.Backward(changed) {
		if !isAside(path) {
			keepFirst(unmake(path, made[path], states))
		}
	}
	for _, m := range slices.Backward(steps) {
		if m.op == opSetAway {
			keepFirst(putBack(m.other, m.path))
			changed = append(changed, m.path)
		} else if m.op == opMade && isAside(m.path) {
			origins, err := emptyAside(m.path)
			changed = append(changed, origins...)
			if err == nil {
				err = unmake(m.path, made[m.path], states)
			}
			keepFirst(err)
		}
	}
	for _, m := range slices.Backward(steps) {
		if m.op == opAdopted {
			keepFirst(giveBack(m))
			changed = append(changed, m.path)
		}
	}
	return errors.Join(failed, syncPaths(changed)) // before the journal goes
}

// giveBack restores the attributes of an adopted directory. It spares another that has its path by now, as the root of a
// share that has been mounted there does. A journal of release 0.6 names no inode.
func giveBack(adopted message) error {
	return unlessDisplaced(atPath(adopted.path, func(s spot) error {
		now, err := s.stat()
		if err != nil || adopted.offset != 0 && adopted.offset != now.ino {
			return err
		}
		return s.setAttrs(adopted.attrs)
	}))
}

func putBack(aside, path string) error {
	if err := rename(aside, path); !errors.Is(err, unix.EEXIST) {
		return unlessDisplaced(err)
	}
	return nil
}

// emptyAside puts back what no step has told of, and returns where that belongs. A file whose name has been taken stays,
// and so does its link.
func emptyAside(dir string) (origins []string, err error) {
	asides := map[string]string{} // by origin
	err = atPath(dir, func(s spot) error {
		return s.each(func(link spot) error {
			aside, is := strings.CutSuffix(link.path, originSuffix)
			if !is {
				return nil
			}
			origin, err := link.readlink()
			asides[origin] = aside
			return err
		})
	})
	if err != nil {
		return nil, unlessDisplaced(err)
	}
	origins = sortedKeys(asides)
	for _, origin := range origins {
		if err := putBack(asides[origin], origin); err != nil {
			return origins, err
		}
		if _, missing := lstat(asides[origin]); !absent(missing) {
			continue
		}
		if err := atPath(asides[origin]+originSuffix, removeAll); err != nil {
			return origins, unlessDisplaced(err)
		}
	}
	return origins, nil
}

// staysInUse tells a resident's socket from one that the restore has bound in the place of the arrival's file. The copy has been
// killed, but may take a moment to close its own.
func staysInUse(path string) bool {
	const closingTimeout, nap = 2 * time.Second, 5 * time.Millisecond
	for end := time.Now().Add(closingTimeout); time.Now().Before(end); time.Sleep(nap) {
		if used, _ := sockets.InUse(path); !used { // Its removal meets any failure.
			return false
		}
	}
	return true
}

// unmake removes a file if it is still the arrival's alone. After a power cut, states has each in which the journal has a
// file, since either may be behind the other.
func unmake(path string, step message, states map[seal]bool) error {
	return unlessDisplaced(atPath(path, func(s spot) error {
		now, err := s.stat()
		sealed, unread := s.seal(now.kind())
		if err := cmp.Or(err, unread); err != nil {
			return err
		}
		was, is := step.stamp(), sealOf(stampOf(now), true)
		ours := stampOf(now).identity() == was.identity() || now.isSocket() && !staysInUse(path) || was.ino == 0 && (now.size == 0 || isHidden(path))
		last := sealOf(was, step.flags.has(flagFinal))
		if states != nil && sealed.Ino != 0 {
			last = sealed
		} else if states != nil { // a file is written only while it is hidden
			last.Final = true
		}
		last.Final = last.Final && (states == nil || !isHidden(path))
		if written := now.isRegular() && last.Final && is != last && !states[is]; !ours || now.kind() != was.mode&unix.S_IFMT || written {
			if !ours || sealed.Ino == 0 {
				return nil
			}
			return s.pinned(now.kind(), func(file pin, _ status) error { return file.unseal() })
		}
		if err := s.remove(now.isDir()); !errors.Is(err, unix.ENOTEMPTY) {
			return err
		}
		return nil
	}))
}
