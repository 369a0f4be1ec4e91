package criu

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
)

// A freezer pauses a container's cgroup as runc does, which reads the state back from there. runc itself would take 20 ms.
type freezer struct {
	dir string
	// control is written with frozen or thawed. state has done in it once every thread has stopped.
	control, frozen, thawed, state, done string
}

const freezePatience = 10 * time.Second

func newFreezer(dir string) (freezer, error) {
	if dir == "" {
		return freezer{}, errors.New("the container has no cgroup that can be frozen")
	} else if _, err := os.Stat(filepath.Join(dir, "freezer.state")); err == nil {
		return freezer{dir, "freezer.state", "FROZEN", "THAWED", "freezer.state", "FROZEN"}, nil
	}
	return freezer{dir, "cgroup.freeze", "1", "0", "cgroup.events", "frozen 1"}, nil
}

func (f freezer) set(word string) error {
	return os.WriteFile(filepath.Join(f.dir, f.control), []byte(word), 0)
}

func (f freezer) thaw() error { return f.set(f.thawed) }

// checkThawed fails if the container's owner has paused it, which a move would undo.
func (f freezer) checkThawed() error {
	state, err := os.ReadFile(filepath.Join(f.dir, f.control))
	if err == nil && string(bytes.TrimSpace(state)) != f.thawed {
		return errors.New("the container has been paused")
	}
	return err
}

// freeze leaves the cgroup to be thawed, even if it fails.
func (f freezer) freeze() error {
	began, again := time.Now(), 50*time.Millisecond
	for waited := time.Duration(0); waited < freezePatience; waited = time.Since(began) {
		if version1 := f.control == f.state; version1 && waited > again { // which can stick until it starts afresh
			if err := f.thaw(); err != nil {
				return err
			}
			again *= 2
		}
		if err := f.set(f.frozen); err != nil {
			return err
		}
		doze(waited / 8)
		if state, err := os.ReadFile(filepath.Join(f.dir, f.state)); err != nil || bytes.Contains(state, []byte(f.done)) {
			return err
		}
	}
	return errors.New("some of the container's threads do not freeze")
}

// doze is for less than the millisecond that time.Sleep takes.
func doze(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }

// processes lists those of the cgroup, and of all below it.
func (f freezer) processes() ([]int, error) { return cgroup.ProcessesBelow(f.dir) }
