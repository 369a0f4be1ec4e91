package wrapper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	gorunc "github.com/containerd/go-runc"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
)

// A container that has had a cold move's signal is of no more use, though it may run for a while yet. Its record says
// so, since the agent may not live to see its end. Its next start replaces the record.

const (
	// exitEvery is how often FinishStop looks.
	exitEvery = 5 * time.Millisecond
	// killPatience is how long a container may take to die.
	killPatience = time.Minute
)

// A stop is in the file stopDueName until its signal has been sent, and then in stopSentName.
type stop struct {
	Signal unix.Signal   `json:"signal"`
	Grace  time.Duration `json:"grace"`
	Began  time.Duration `json:"began"` // by the machine's monotonic clock
	// Pid and Started name the first process.
	Pid     int    `json:"pid"`
	Started uint64 `json:"started"`
}

// BeginStop signals the container, unless it has ended, as it may of another's signal. It fails only if it has sent nothing.
func (r *Record) BeginStop(signal unix.Signal, grace time.Duration) (err error) {
	s := stop{Signal: signal, Grace: grace, Pid: r.Root()}
	if s.Pid == 0 {
		return errors.New("the container's first process is not known")
	} else if s.Started, err = startTime(s.Pid); err != nil && !hasEnded(err) {
		return err
	}
	return r.send(&s)
}

func (r *Record) send(s *stop) error {
	s.Began = monotonic()
	text, err := json.Marshal(s)
	if err != nil {
		return err
	} else if err := r.replace(stopDueName, text); err != nil {
		return err
	} else if _, err := s.kill(s.Signal); err != nil {
		return errors.Join(err, os.Remove(r.path(stopDueName)))
	}
	_ = os.Rename(r.path(stopDueName), r.path(stopSentName)) // at worst the signal is repeated
	return nil
}

// Stopping reports whether BeginStop was called since the container last started.
func (r *Record) Stopping() bool { return r.has(stopDueName) || r.has(stopSentName) }

// OutlivesSignal reports whether a container that is Stopping is known to run yet.
func (r *Record) OutlivesSignal() bool {
	for _, name := range []string{stopDueName, stopSentName} {
		if s, _ := r.loadStop(name); s != nil { // FinishStop meets any failure again
			runs, _ := s.kill(0)
			return runs
		}
	}
	return false
}

// FinishStop sees a container that is Stopping to its end, and kills it once its time is up. Any process may call it, again and again.
func (r *Record) FinishStop(ctx context.Context) error {
	s, err := r.loadStop(stopDueName)
	if s != nil {
		err = r.send(s)
	} else if err == nil {
		s, err = r.loadStop(stopSentName)
	}
	if s == nil || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, s.Grace+killPatience, fmt.Errorf("container %s does not die", r.ID))
	defer cancel()
	for killed := false; ; {
		if runs, err := s.kill(0); !runs {
			return err
		} else if !killed && monotonic()-s.Began >= s.Grace { // runc thaws it too
			killed = r.Runtime.Client().Kill(ctx, r.ID, int(unix.SIGKILL), &gorunc.KillOpts{All: true}) == nil
		}
		if !wait.For(ctx, exitEvery) {
			return context.Cause(ctx)
		}
	}
}

func (r *Record) loadStop(name string) (*stop, error) {
	s := new(stop)
	text, err := os.ReadFile(r.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err := cmp.Or(err, json.Unmarshal(text, s)); err != nil {
		return nil, err
	}
	return s, nil
}

// kill signals the first process if that still runs, and never another that has its id since.
func (s *stop) kill(signal unix.Signal) (runs bool, err error) {
	defer func() {
		if hasEnded(err) {
			err = nil
		}
	}()
	process, unopened := unix.PidfdOpen(s.Pid, 0)
	if unopened == nil {
		defer func() { _ = unix.Close(process) }()
	}
	if started, err := startTime(s.Pid); err != nil || started != s.Started {
		return false, err
	} else if unopened != nil {
		return false, os.NewSyscallError("pidfd_open", unopened)
	}
	if ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, 0); ended > 0 { // or the next look tells
		return false, nil
	}
	err = os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(process, signal, nil, 0))
	return err == nil, err
}

func hasEnded(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
