package criu

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/mover"
)

// A dump takes a pseudo-terminal's unread data, and writes it back as if it were new. An end-of-file character it only takes.
// script passes one on when its own input ends, and most servers never read it, so one that is alone is typed again.

var errUnreadTerminal = errors.New("a pseudo-terminal has unread data, which cannot be carried")

// noteTerminals fails if any has other unread data. It must come before CRIU looks at them.
func (b *brake) noteTerminals(tree Tree) error {
	return checkTerminals(tree, func(d descriptor) error { return b.note(brakeNote{PID: d.pid, EOFs: []int{d.number}}) })
}

// checkTerminalsGetRead fails for a running tree whose terminals have unread data at every look for half a second.
func checkTerminalsGetRead(tree Tree) error {
	const looks, pause = 50, 10 * time.Millisecond
	for range looks {
		if err := checkTerminals(tree, func(descriptor) error { return nil }); !errors.Is(err, errUnreadTerminal) {
			return nil // Any other failure may be a descriptor's close, and the freeze looks again.
		}
		time.Sleep(pause)
	}
	return mover.Obstacle{Reason: errUnreadTerminal.Error(), Remedy: "have the task read that, or move it cold", Passing: true}
}

// checkTerminals calls hasEOF for each master whose other end has only an end-of-file character.
func checkTerminals(tree Tree, hasEOF func(descriptor) error) error {
	view := &hiddenView{tree: tree}
	var all, carried []hidden.Input
	err := eachDescriptor(tree, func(d descriptor) error {
		master := strings.HasSuffix(d.name, "/ptmx")
		if !master && !strings.Contains(d.name, "/pts/") {
			return nil
		}
		return d.borrow(func(fd int) error {
			if checkNoTerminal(fd) == nil {
				return nil
			}
			_, _ = poll(fd, unix.POLLIN) // which waits for data that is on its way
			both, err := view.of(d.pid).File(d.number).Inputs()
			if err := cmp.Or(view.err, err); err != nil {
				return err
			}
			all = append(all, both[:]...)
			if !master || !both[1].EOF || eofCharacter(fd) == 0 {
				return nil
			}
			carried = append(carried, both[1])
			return hasEOF(d)
		})
	})
	if err == nil && slices.ContainsFunc(all, func(in hidden.Input) bool { return in.Unread && !slices.Contains(carried, in) }) {
		return errUnreadTerminal
	}
	return err
}

// eofCharacter returns zero if a terminal has none in its present mode.
func eofCharacter(fd int) byte {
	modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err != nil || modes.Lflag&(unix.ICANON|unix.EXTPROC) != unix.ICANON {
		return 0
	}
	return modes.Cc[unix.VEOF]
}

// readEOFs returns a process's masters whose other ends have one waiting.
func readEOFs(s subject) (masters []int, _ error) {
	if s.noted != nil { // since the dump has taken them
		return s.noted.EOFs, nil
	}
	all, err := listDescriptors(s.pid, status{})
	for _, d := range all {
		if strings.HasSuffix(d.name, "/ptmx") {
			both, unread := s.hidden().File(d.number).Inputs()
			if err = cmp.Or(err, unread); both[1].EOF {
				masters = append(masters, d.number)
			}
		}
	}
	return masters, err
}

// typeEOFs does so at each master whose other end has no input, and waits until Linux has passed it on.
func typeEOFs(s subject, masters []int) (err error) {
	const patience = 5 * time.Second
	for _, master := range masters {
		err = errors.Join(err, borrow(s.pid, master, func(fd int) error {
			for began, typed := time.Now(), false; time.Since(began) < patience; typed = true {
				if both, err := s.hidden().File(master).Inputs(); cmp.Or(s.view.err, err) != nil || both[1].Unread {
					return cmp.Or(s.view.err, err)
				} else if typed {
					doze(100 * time.Microsecond)
				} else if _, err := unix.Write(fd, []byte{eofCharacter(fd)}); err != nil {
					return os.NewSyscallError("write", err)
				}
			}
			return errors.New("a pseudo-terminal does not take its end-of-file character")
		}))
	}
	return err
}

// readTerminals returns the numbers of a program's. A container has a devpts of its own.
func readTerminals(tree Tree) (all []uint32, err error) {
	err = eachDescriptor(tree, func(d descriptor) error {
		if tree.Container || d.name != "/dev/ptmx" && d.name != "/dev/pts/ptmx" {
			return nil
		}
		return d.borrow(func(fd int) error {
			number, err := unix.IoctlGetUint32(fd, unix.TIOCGPTN)
			all = append(all, number)
			return os.NewSyscallError("ioctl", err)
		})
	})
	return all, err
}

// freeTerminals gives the supervisor's mounts a new devpts if the machine's has given one of those numbers away.
func freeTerminals(all []uint32) error {
	for _, number := range all {
		var taken unix.Stat_t
		if unix.Stat(fmt.Sprint("/dev/pts/", number), &taken) == nil {
			options := fmt.Sprint("ptmxmode=666,mode=600,gid=", taken.Gid)
			return os.NewSyscallError("mount", unix.Mount("devpts", "/dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, options))
		}
	}
	return nil
}
