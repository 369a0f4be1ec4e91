package criu

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// CRIU makes deleted files and those of Unix sockets anew, with little more than their owners and modes.

type attributes struct {
	Mode    uint32
	Changed unix.Timespec `json:",omitzero"`
	// Extended has quoted names, since JSON has only UTF-8.
	Extended map[string][]byte `json:",omitempty"`
}

func attributesOf(path string) (a attributes, err error) {
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return a, os.NewSyscallError("stat", err)
	}
	a, buffer := attributes{s.Mode, s.Mtim, map[string][]byte{}}, make([]byte, 64<<10) // the most that Linux gives
	size, err := unix.Listxattr(path, buffer)
	if errors.Is(err, unix.ENOTSUP) {
		return a, nil
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:max(size, 0)]), func(r rune) bool { return r == 0 }) {
		if strings.HasPrefix(name, "security.") && name != "security.capability" { // a label, which is the machine's
			continue
		} else if size, err = unix.Getxattr(path, name, buffer); err != nil {
			break
		}
		a.Extended[strconv.Quote(name)] = bytes.Clone(buffer[:size])
	}
	return a, os.NewSyscallError("getxattr", err)
}

// giveTo sets all but the time.
func (a attributes) giveTo(path string) error {
	has, err := attributesOf(path)
	if err != nil {
		return err
	}
	for quoted := range has.Extended { // such as its directory's default ACL
		if _, wanted := a.Extended[quoted]; wanted {
			continue
		}
		name, err := strconv.Unquote(quoted)
		if err != nil {
			return err
		}
		if err := unix.Removexattr(path, name); err != nil {
			return err
		}
	}
	for quoted, value := range a.Extended {
		name, err := strconv.Unquote(quoted)
		if err != nil {
			return err
		}
		if err := unix.Setxattr(path, name, value, 0); err != nil {
			return err
		}
	}
	if has.Mode == a.Mode {
		return nil
	}
	return unix.Chmod(path, a.Mode&^unix.S_IFMT)
}

func readDeletedAttributes(s subject) (a attributes, err error) {
	var file unix.Stat_t
	if !strings.HasSuffix(s.name, deletedMark) {
		return a, nil
	} else if err := unix.Stat(s.link(), &file); err != nil || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return a, err
	} else if file.Nlink != 0 { // which may count a name in the image
		if names, err := s.file().Names(); err != nil || names != 0 {
			return a, err
		}
	}
	var system unix.Statfs_t
	if a, err = attributesOf(s.link()); unix.Statfs(s.link(), &system) == nil && system.Flags&unix.ST_RDONLY != 0 {
		a.Changed.Nsec -= a.Changed.Nsec % 1000 // to what CRIU keeps, since nothing can be set there afterwards
	}
	return a, err
}

// setDeletedAttributes sets even a time of zero, which reproducible builds give their files.
func setDeletedAttributes(s subject, a attributes) error {
	if err := a.giveTo(s.link()); err != nil {
		return err
	}
	return unix.UtimesNano(s.link(), []unix.Timespec{{Nsec: unix.UTIME_OMIT}, a.Changed})
}

// withSocketFile calls f with a path to the file by which others reach a socket, if it has one.
func (d descriptor) withSocketFile(f func(path string) error) error {
	if !d.isSocket() {
		return nil
	}
	return d.borrow(func(fd int) error {
		_, unconnected := unix.Getpeername(fd)
		if name := unixName(unix.Getsockname(fd)); name == "" || unconnected == nil {
			return nil
		}
		file, err := openSocketFile(fd)
		if file == nil {
			return err
		}
		var s unix.Stat_t
		if err = unix.Fstat(int(file.Fd()), &s); err == nil && s.Nlink > 0 {
			err = f(ownLink(file))
		}
		return errors.Join(err, file.Close())
	})
}

func readSocketAttributes(s subject) (a attributes, err error) {
	err = s.withSocketFile(func(path string) (err error) {
		a, err = attributesOf(path)
		return err
	})
	a.Changed = unix.Timespec{} // by which a claim knows the target's file from the source's
	return a, err
}

func setSocketAttributes(s subject, a attributes) error { return s.withSocketFile(a.giveTo) }
