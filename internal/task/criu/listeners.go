package criu

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// CRIU restores an accepted Unix connection as a pair with no name. Only a listener can give it its own again.

// findListeners gives each accepted end the listener that has its old name, if both of its ends are open.
func findListeners(ends map[string]*unixEnd, look func(*unixEnd) error) (err error) {
	type address struct {
		name string
		kind int
	}
	listeners, accepted := map[address]*unixEnd{}, map[*unixEnd]address{}
	for _, e := range ends {
		if e.oldName == "" || err != nil {
			continue
		}
		err = cmp.Or(look(e), e.borrow(func(fd int) error {
			kind, unasked := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
			flags, unread := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
			_, listens, err := changed(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN, 0)
			if listens && flags&unix.O_ASYNC == 0 { // or our connection would raise a signal
				listeners[address{e.oldName, kind}] = e
			} else if ends[socketName(e.Peer)] != nil {
				accepted[e] = address{e.oldName, kind}
			}
			return cmp.Or(unasked, unread, err)
		}))
	}
	for e, at := range accepted {
		e.listener = listeners[at]
	}
	return err
}

// admit makes a connection through a listener. It makes none if another waits there, or the client may not reach it.
func (e *unixEnd) admit(ids map[int]int, server, client identity, kind int, made *[2]int) error {
	return e.borrow(func(listener int) error {
		listen := func(as identity, backlog int) error {
			return as.act(ids, listener, func(a actor) error { return a.listen(listener, backlog) })
		}
		file, err := openSocketFile(listener)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if err := besideSocket(listener, func() (err error) {
			made[0], err = unix.Socket(unix.AF_UNIX, kind|unix.SOCK_NONBLOCK, 0)
			return err
		}); err != nil {
			return err
		} else if err := listen(server, 0); err != nil { // with room for one connection, so no stranger's can be taken for ours
			return err
		}
		err = client.act(ids, listener, func(a actor) error { return a.connect(made[0], file, e.oldName) })
		switch errno, _ := errors.AsType[unix.Errno](err); {
		case err == nil:
			if events, err := poll(listener, unix.POLLIN); events&unix.POLLIN == 0 { // the task may have put anything at /proc
				return cmp.Or(err, errors.New("its connection has reached another listener"))
			}
			made[1], _, err = unix.Accept4(listener, unix.SOCK_CLOEXEC)
		case errno == unix.EAGAIN, errno == unix.EACCES, errno == unix.EPERM, errno == unix.ENOENT, errno == unix.ECONNREFUSED:
			err, made[0] = unix.Close(made[0]), -1
		}
		return cmp.Or(err, listen(e.wants, e.Backlog))
	})
}

func socketName(inode uint64) string { return fmt.Sprintf("socket:[%d]", inode) }
