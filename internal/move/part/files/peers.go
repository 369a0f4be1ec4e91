package files

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A machine's recorders tell each other what their programs use, since a file that is closed is still somebody's.

const peerPatience = 10 * time.Second

// allBelow follows the path of a directory that is a program's own, any of whose files its program may yet read.
const allBelow = "/"

type peerUse struct {
	task string
	use  use
}

// withSockets gives f a path to the directory of the machine's recorders that is short enough for their sockets.
func withSockets(machine string, f func(dir string) error) error {
	path := filepath.Join(machine, "files")
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f(fdPath(int(dir.Fd()))), dir.Close())
}

func (r *Recorder) serve() error {
	return withSockets(r.dir, func(dir string) (err error) {
		// It gets its name once it listens, so one that refuses a call is dead.
		early := filepath.Join(dir, "."+r.socket)
		if r.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: early}); err != nil {
			return err
		}
		r.listener.SetUnlinkOnClose(false)
		go func() {
			for conn, err := r.listener.Accept(); !errors.Is(err, net.ErrClosed); conn, err = r.listener.Accept() {
				if err == nil {
					go r.answer(conn)
				} else {
					time.Sleep(nap)
				}
			}
		}()
		return os.Rename(early, filepath.Join(dir, r.socket))
	})
}

// Close says that the program uses no file here any more.
func (r *Recorder) Close() {
	if r != nil {
		_ = r.listener.Close()
		_ = os.Remove(filepath.Join(r.dir, "files", r.socket)) // or the next to ask does
	}
}

func (r *Recorder) answer(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	_ = r.lend(func(h history) { // what it has found before a failure is still true
		_ = conn.SetWriteDeadline(time.Now().Add(peerPatience)) // by which the asker has given up
		r.tell(newEncoder(conn), h)
	})
}

func (r *Recorder) tell(out *encoder, h history) {
	for dir, d := range h.dirs {
		for name, u := range d.names {
			out.put(message{op: opNote, path: filepath.Join(dir, name), other: r.task, offset: uint64(u)})
		}
	}
	volumes, _ := h.volumes.locate()
	for _, dir := range append(volumes, h.madeDirs()...) {
		out.put(message{op: opNote, path: dir + allBelow, other: r.task, offset: uint64(read)})
	}
	_ = out.flush() // the asker has gone
}

// askPeers adds what a machine's other programs have done to files.
func (u *users) askPeers(machine, task string, due func(socket string) bool) error {
	if machine == "" {
		return nil
	}
	return eachPeersNote(machine, due, func(m message) {
		if m.other != task && !u.peers[m.path].use.has(changed) { // its own copy that has left may not have ended yet
			u.peers[m.path] = peerUse{m.other, use(m.offset)}
		}
	})
}

func eachPeersNote(machine string, due func(socket string) bool, visit func(message)) error {
	return withSockets(machine, func(dir string) error {
		entries, err := os.ReadDir(dir)
		for _, e := range entries {
			if e.Name()[0] == '.' || !due(e.Name()) {
				continue
			}
			notes, err := askPeer(filepath.Join(dir, e.Name()))
			if err != nil {
				return fmt.Errorf("ask another task's supervisor which files it uses: %w", err)
			}
			for _, m := range notes {
				visit(m)
			}
		}
		return err
	})
}

func askPeer(socket string) ([]message, error) {
	conn, err := net.DialTimeout("unix", socket, peerPatience)
	if errors.Is(err, unix.ECONNREFUSED) || absent(err) {
		return nil, os.RemoveAll(socket)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(peerPatience)); err != nil {
		return nil, err
	}
	notes, err := readAll(conn)
	if errors.Is(err, unix.ECONNRESET) { // it has just ended
		return nil, nil
	}
	return notes, err
}
