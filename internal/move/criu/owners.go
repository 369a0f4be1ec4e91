package criu

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// CRIU makes every socket and pipe as root. Linux lets only a socket's owner share its port by SO_REUSEPORT, and only a pipe's
// owner open it again by a name such as /dev/stdout. Firewalls match a socket's owner too.

// An ownedFD is a descriptor of a socket or a pipe that is not root's.
type ownedFD struct {
	heldFD
	User, Group uint32
}

func (s *descriptors) addOwner(d descriptor) error {
	if !d.isSocket() && !d.isPipe() {
		return nil
	}
	user, group, err := ownerOf(d.link())
	if user != 0 || group != 0 {
		s.Owners = append(s.Owners, ownedFD{heldFD{Process: d.process.ownID, FD: d.number}, user, group})
	}
	return err
}

func ownerOf(link string) (user, group uint32, _ error) {
	var file unix.Stat_t
	if err := unix.Stat(link, &file); err != nil {
		return 0, 0, &fs.PathError{Op: "stat", Path: link, Err: err}
	}
	return file.Uid, file.Gid, nil
}

// completeOwners gives a restored tree's sockets and pipes their owners, and reads those back.
func (s descriptors) completeOwners(pids map[int]int) error {
	for _, o := range s.Owners {
		link := o.in(pids).link()
		if err := os.Chown(link, int(o.User), int(o.Group)); err != nil {
			return err
		}
		user, group, err := ownerOf(link)
		if err != nil {
			return err
		}
		if user != o.User || group != o.Group {
			return fmt.Errorf("descriptor %d of process %d belongs to %d:%d, and not to %d:%d", o.FD, o.Process, user, group, o.User, o.Group)
		}
	}
	return nil
}
