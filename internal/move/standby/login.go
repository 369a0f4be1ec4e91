//go:build amd64

package standby

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// loginKind carries the user whose login a task descends from, which auditing records. Whatever is started by hand has one,
// and a standby starts with none. Only a thread can set its own, and only once, so this comes before the other threads.
type loginKind struct{ isDone bool }

// readLogin returns the empty text on a kernel without auditing.
func readLogin(pid int) (string, error) {
	user, err := os.ReadFile(procPath(pid, "loginuid"))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(user), err
}

func (k *loginKind) send(s *Source) error {
	if k.isDone {
		return nil
	}
	k.isDone = true
	user, err := readLogin(s.pid)
	if err != nil {
		return err
	}
	return s.put(user)
}

func (k *loginKind) receive(t *Standby) error {
	if k.isDone {
		return nil
	}
	k.isDone = true
	var wanted string
	if err := t.get(&wanted); err != nil {
		return err
	}
	has, err := readLogin(t.pid)
	if err != nil || has == wanted || has == "" || wanted == "" { // The witness judges the last two.
		return err
	}
	fd, err := t.stub.call(t.pid, unix.SYS_OPEN, t.stub.place([]byte("/proc/self/loginuid")), unix.O_WRONLY)
	if err != nil {
		return err
	}
	t.stub.add(unix.SYS_WRITE, fd, t.stub.place([]byte(wanted)), uint64(len(wanted)))
	t.stub.add(unix.SYS_CLOSE, fd)
	return t.stub.run(t.pid)
}
