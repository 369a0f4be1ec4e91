package wrapper

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// recordsDir has a directory for each container. Like runc's own state, it ends with the boot.
const recordsDir = "/run/perch-runc/containers"

// Beside these, a record's directory has the container's configuration, and so is a bundle.
const (
	recordName   = "record.json"
	waitingName  = "waiting"  // exists until a container that has arrived may run
	standbyName  = "standby"  // exists if it arrives as a standby, which runc knows long before it is whole
	deletingName = "deleting" // exists once its runtime has asked for that
	standInName  = "stand-in" // which that process locks
	ordersName   = "orders"   // its socket
	rootName     = "pid"      // of the first process, where the runtime's pid file does not tell

	stopDueName, stopSentName = "stop-due", "stop-sent"

	deletableName  = "deletable"   // exists once the agent is removing a copy that has left
	restartDueName = "restart-due" // exists from a cold move's stop until an abort is about to start the container
)

// A Record is what the wrapper knows of a container, from its creation to its deletion.
type Record struct {
	transit.Ref
	Runtime runc.Runtime `json:"runtime"`
	Bundle  string       `json:"bundle"`  // the runtime's
	PidFile string       `json:"pidFile"` // likewise
	// Began is when it was created, by the machine's monotonic clock.
	Began int64 `json:"began"`
	// Arrived says that the container began as a stand-in.
	Arrived bool `json:"arrived,omitempty"`
	// Pod is nil unless the container is a Kubernetes pod's.
	Pod *pod.Member `json:"pod,omitempty"`
	// SalvageLayer is the writable layer of a containerd container that an abort has started, and empty for any other.
	SalvageLayer string `json:"salvageLayer,omitempty"`
}

// Dir is a bundle with the configuration that the container began with.
func (r *Record) Dir() string {
	sum := sha256.Sum256([]byte(r.Runtime.Root + "\x00" + r.ID)) // short enough for a socket's path
	return fmt.Sprintf("%s/%x", recordsDir, sum[:12])
}

func (r *Record) path(name string) string { return filepath.Join(r.Dir(), name) }

func (r *Record) has(name string) bool {
	_, err := os.Lstat(r.path(name))
	return err == nil
}

// Config returns the configuration that the container began with, whatever has become of its bundle.
func (r *Record) Config() (*specs.Spec, error) { return runc.ReadConfig(r.Dir()) }

func load(dir string) (*Record, error) {
	text, err := os.ReadFile(filepath.Join(dir, recordName))
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, json.Unmarshal(text, r)
}

// save replaces whatever an earlier container with the id has left.
func (r *Record) save(config *specs.Spec) error {
	r.Began = monotonic().Nanoseconds()
	text, err := json.Marshal(r)
	if err := errors.Join(err, r.remove(), os.MkdirAll(r.Dir(), 0o700), runc.WriteConfig(r.Dir(), config)); err != nil {
		return err
	}
	if r.Arrived {
		err = os.WriteFile(r.path(waitingName), nil, 0o600)
	}
	if err != nil {
		return err
	}
	return r.replace(recordName, text)
}

// replace lets no reader see half a file.
func (r *Record) replace(name string, text []byte) error {
	if err := os.WriteFile(r.path(name+".new"), text, 0o600); err != nil {
		return err
	}
	return os.Rename(r.path(name+".new"), r.path(name))
}

func monotonic() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // that clock cannot fail
	return time.Duration(now.Nano())
}

func (r *Record) remove() error {
	return errors.Join(os.RemoveAll(r.path(recordName)), os.RemoveAll(r.Dir()))
}

// InNetwork returns the records of the engines' containers that run or wait in a network namespace. They are in the order of their starts, so each follows those that it depends on.
func InNetwork(file *os.File) (found []*Record, err error) {
	if file == nil {
		return nil, nil
	}
	namespace, err := file.Stat()
	if err != nil {
		return nil, err
	}
	all, err := Records()
	for _, r := range all {
		has, err := os.Stat(fmt.Sprintf("/proc/%d/ns/net", cmp.Or(r.Root(), r.StandIn())))
		if err == nil && r.Engine != "" && os.SameFile(has, namespace) {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b *Record) int { return cmp.Compare(a.Began, b.Began) })
	return found, err
}

// InNetworkAt is InNetwork for the namespace at a path, if there is one.
func InNetworkAt(path string) ([]*Record, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return InNetwork(file)
}

// Exists reports whether the container has a stand-in, or runc has it.
func (r *Record) Exists(ctx context.Context) bool {
	_, err := r.Runtime.Client().State(context.WithoutCancel(ctx), r.ID)
	return err == nil || r.StandIn() != 0
}

// Root returns the id that the container's first process has or had, or zero if it has yet to arrive.
func (r *Record) Root() int {
	path := r.PidFile
	if r.Arrived {
		path = r.path(rootName)
	}
	text, _ := os.ReadFile(path)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// StandIn returns the id of the container's stand-in, or zero if none lives.
func (r *Record) StandIn() int {
	file, err := os.Open(r.path(standInName))
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}

// Orphaned reports whether the container may have outlived its stand-in.
func (r *Record) Orphaned() bool {
	root := r.Root()
	return r.Arrived && root != 0 && r.StandIn() == 0 && unix.Kill(root, 0) == nil
}

// Deleting reports whether the container's runtime has begun to delete it.
func (r *Record) Deleting() bool { return r.has(deletingName) }

// Waiting reports whether the container's move has yet to end here.
func (r *Record) Waiting() bool { return r.has(waitingName) }

// Release says that it has.
func (r *Record) Release() error { return os.RemoveAll(r.path(waitingName)) }

// End kills the container, be it running, paused or yet to arrive. Its runtime sees it exit.
func (r *Record) End(ctx context.Context) error {
	r.killStandIn() // first, so that it restores nothing more
	return r.Runtime.Delete(ctx, r.ID)
}

func (r *Record) killStandIn() {
	if pid := r.StandIn(); pid > 0 {
		_ = unix.Kill(pid, unix.SIGKILL) // fails if it has just ended
	}
}

// Withdraw moves a stand-in to its parent's cgroups, where neither a pause nor CRIU takes it for part of the container.
func (r *Record) Withdraw() error {
	pid := r.StandIn()
	if pid == 0 {
		return nil
	}
	parent, err := parentOf(pid)
	if err != nil {
		return err
	}
	return follow(pid, parent)
}

// processLimiter and memoryLimiter are the controllers that would count a stand-in as part of its container.
const processLimiter, memoryLimiter = "pids", "memory"

// Mingle moves a stand-in to its container's cgroups, for a runtime that finds them by its process id. Under version 1 it stays
// out of those with limits. Version 2 has only one, so there the stand-in is kept from being the OOM killer's choice.
func (r *Record) Mingle() error {
	pid := r.StandIn()
	if pid == 0 {
		return nil
	}
	// It starts nothing more, so no container inherits the score. Without CAP_SYS_RESOURCE the kernel refuses it.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("-1000"), 0)
	return follow(pid, r.Root(), processLimiter, memoryLimiter)
}
