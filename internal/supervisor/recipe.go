package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/mover"
)

// Stopping says whether a program may be stopped for a cold move, and how.
type Stopping struct {
	Policy  mover.ColdPolicy `json:"policy,omitempty"`
	Signal  syscall.Signal   `json:"signal,omitempty"`
	Timeout time.Duration    `json:"timeout,omitempty"` // until SIGKILL
	// MaxStall limits its stop for a live move.
	MaxStall time.Duration `json:"maxStall,omitempty"`
}

// A Recipe is how a program was started.
type Recipe struct {
	Stopping
	// These need not be UTF-8. Args and Env have a NUL between their parts.
	Path   []byte                              `json:"path"`
	Dir    []byte                              `json:"dir"`
	Args   []byte                              `json:"args"`
	Env    []byte                              `json:"env"`
	User   *User                               `json:"user,omitempty"`
	Umask  int                                 `json:"umask"`
	Limits [unix.RLIMIT_RTTIME + 1]unix.Rlimit `json:"limits"`
	// Host is read by the source's mover at each move. Release 0.7 leaves it out.
	Host *HostNames `json:"host,omitempty"`
}

// startFirst starts the program for `perch run`, and notes its recipe.
func (s *supervisor) startFirst() error {
	cmd := exec.Command(s.Args[0], s.Args[1:]...)
	// os.Getwd would keep the links in $PWD, which may lead elsewhere on another host. A directory that has been removed
	// fails the recipe's check.
	dir, _ := syscall.Getwd()
	r := &Recipe{
		Stopping: s.Stopping, Path: []byte(cmd.Path), Dir: []byte(dir), User: s.User, Umask: unix.Umask(0o077),
		Args: []byte(strings.Join(s.Args, "\x00")), Env: []byte(strings.Join(os.Environ(), "\x00")),
	}
	unix.Umask(r.Umask)
	if input, err := os.Stdin.Stat(); err == nil && (input.Mode().IsRegular() || input.Mode().Type() == os.ModeNamedPipe) {
		r.Policy = cmp.Or(r.Policy, mover.ForbidCold) // a fresh start would lack that input
	}
	s.recipe = r
	return s.start(func() error {
		err := s.parent.Start(cmd)
		for resource := 0; resource < len(r.Limits) && err == nil; resource++ {
			// The Go runtime raises its own limit on files, and not its children's.
			if resource != unix.RLIMIT_NOFILE || unix.Prlimit(s.root(), resource, nil, &r.Limits[resource]) != nil {
				err = os.NewSyscallError("getrlimit", unix.Getrlimit(resource, &r.Limits[resource]))
			}
		}
		return err
	})
}

// check fails if the program could not be started again on this machine.
func (r *Recipe) check() error {
	dir, err := os.Open(string(r.Dir))
	if err != nil {
		return err
	}
	return errors.Join(unix.Faccessat(int(dir.Fd()), string(r.Path), unix.X_OK, 0), dir.Close())
}

// load runs on a thread of its own.
func (r *Recipe) load(p *criu.LocalParent) error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	unix.Umask(r.Umask)
	cmd := &exec.Cmd{Path: string(r.Path), Dir: string(r.Dir), Args: strings.Split(string(r.Args), "\x00"), Env: strings.Split(string(r.Env), "\x00")}
	if err := p.StartHeld(cmd); err != nil {
		return err
	}
	for resource, limit := range r.Limits {
		if err := unix.Prlimit(p.Root(), resource, &limit, nil); err != nil {
			return fmt.Errorf("set resource limit %d to %d: %w", resource, limit.Max, err)
		}
	}
	return nil
}
