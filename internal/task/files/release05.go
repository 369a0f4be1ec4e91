package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A program keeps the recorder and the sender of the release that started it. This file applies today's rules to one of 0.5,
// from another process. See journal/bugs/programs-of-0-5-kept-its-losses.md.

const (
	remedyRestart = "start it again with this release"
	remedyRebind  = "move it cold, or start it again with this release"
)

// An Audit is a look at such a program. The caller has a copy of its supervisor's mounts with the machine's /proc, and
// that supervisor's standard files.
type Audit struct {
	// Machine and Name are as in a [Task].
	Machine, Name string
	Supervisor    int
	Processes     []int
	Cold          bool
	// Copied says that the rounds before the stop have ended. They have opened every file, so the audit may too.
	Copied bool
	// Strays says that some of the processes are unknown to the sender, and will be stopped.
	Strays bool
}

// Run returns what the move would lose. It takes the target to share only remote storage.
func (a Audit) Run(ctx context.Context) (all []*Obstacle, err error) {
	h, err := a.askHistory()
	dir, unresolved := filepath.EvalSymlinks(a.Machine)
	if err := cmp.Or(err, unresolved); err != nil {
		return nil, err
	}
	s := NewSender(Task{
		Recorder: &Recorder{dir: dir, task: a.Name, told: &h}, Cold: a.Cold,
		Processes: func() ([]int, error) { return a.Processes, nil },
	})
	s.history = []string{} // so it needs no ledger
	p, regions, err := s.begin(ctx, newEncoder(io.Discard), false)
	if err != nil {
		return nil, err
	}
	volumes, _ := h.volumes.locate()
	for _, r := range regions {
		top, err := lstat(r.path)
		if err == nil && r.refusal == nil && !isRemote(p.mounts.of(top)) { // or only a target that shares it will do
			err = a.look(p, r)
			if err == nil && !r.flags.has(flagPartial) && !withinAny(r.path, volumes) && isCommon(r.path) {
				err = h.checkAllUsed(r.path)
			}
		}
		if o, is := errors.AsType[*Obstacle](err); is {
			if o.Remedy == remedyUnwatch { // 0.5 copies ahead of a cold move too
				o.Remedy = remedyRestart
			}
			all = append(all, o)
		} else if err := unlessDisplaced(err); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// askHistory rebuilds a program's from what its recorder tells its peers.
func (a Audit) askHistory() (history, error) {
	h := history{dirs: map[string]usedDir{}}
	err := eachPeersNote(a.Machine, a.mayBeOwn, func(m message) {
		if m.other != a.Name {
			return
		}
		u := use(m.offset)
		if volume, is := strings.CutSuffix(m.path, allBelow); is && volume != "" {
			h.volumes = append(h.volumes, volume)
		} else if s, _ := lstat(m.path); s.isDir() && !u.has(made) {
			h.add(m.path, ".", u)
		} else {
			h.add(filepath.Dir(m.path), filepath.Base(m.path), u)
		}
	})
	return h, err
}

// mayBeOwn is false for a recorder that is certainly another supervisor's, which may be paused.
func (a Audit) mayBeOwn(socket string) bool {
	var owner *unix.Ucred
	err := withSockets(a.Machine, func(dir string) error {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		if err = unix.Connect(fd, &unix.SockaddrUnix{Name: filepath.Join(dir, socket)}); err == nil {
			owner, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		}
		return cmp.Or(err, unix.Close(fd))
	})
	return err != nil || int(owner.Pid) == a.Supervisor
}

// checkAllUsed is for a directory that the program has made, and that 0.5 takes for a common one.
func (h history) checkAllUsed(dir string) error {
	entries, err := os.ReadDir(dir)
	names := h.dirs[dir].names
	if err == nil && (len(names) == 0 || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return names[e.Name()] == 0 })) {
		return obstacle(remedyRestart, "the program has made %s, which would not move whole", dir)
	}
	return err
}

func (a Audit) look(p *pass, r *region) error {
	c := &channel{region: r}
	if c.listeners = p.listeners; a.Cold && c.listeners != nil { // list would put a watched region off until the stop
		if _, err := c.scan(); err != nil {
			return err
		}
	}
	names, err := p.list(c)
	for i := 0; i < len(names) && err == nil; i++ {
		if n := names[i]; r.flags.letWrite(n.mine) {
			err = unlessDisplaced(r.at(n.rel, func(s spot) error { return a.lookAt(n, s) }))
		}
	}
	return err
}

func (a Audit) lookAt(n *name, s spot) error {
	if n.kind() == unix.S_IFSOCK && !a.Cold {
		return s.pinned(unix.S_IFSOCK, func(socket pin, _ status) error {
			all, err := socket.xattrs()
			if slices.ContainsFunc(all, func(x xattr) bool { return x.name == "system.posix_acl_access" }) {
				return obstacle(remedyRebind, "the socket %s would lose its ACL", n.path)
			}
			return err
		})
	} else if !a.Copied || !n.isRegular() && !n.isDir() {
		return nil
	}
	f, err := s.open(unix.O_RDONLY)
	if err != nil {
		return err
	}
	if _, err = flagsToSend(f); err == nil && a.Strays && n.mine && n.isRegular() {
		// A stray's writes through a mapping may change no time. A new ctime has the last round read the file again.
		err = os.NewSyscallError("utimensat", unix.UtimesNano(fdPath(int(f.Fd())), []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}}))
	}
	return cmp.Or(err, f.Close())
}
