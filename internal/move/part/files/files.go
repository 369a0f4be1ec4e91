// Package files lets a task that moves see exactly its own files. It knows nothing of processes' checkpoints, or of any runtime.
//
// A [Sender] mirrors the files in rounds while the task runs, and once more when it has stopped. A [Receiver] applies
// each round, and syncs it. The stream has one direction, so whatever depends on both machines is decided at the target.
//
// Files are of two sorts. A private tree, such as a container's layer, has a fresh place at the target, which is made to
// match. The rest lie among the machine's own files, and keep their paths. Those are left alone if both machines prove
// to share them, and only compared if nothing is proved. Otherwise they may only fill free places, match what is there, or replace what this task left behind.
// All of that is journalled, so that it can be undone by any process.
package files

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A Kind says whose a tree is.
type Kind uint8

const (
	// Own is a tree that the runtime keeps for this task, such as /etc/hosts or /dev/shm.
	Own Kind = iota + 1
	// Layer is a mounted overlay. Only what differs from its image is sent, and the target writes through its own mount.
	Layer
	// Volume is like Own, but cannot move while another uses it.
	Volume
	// Bind is a path of the machine's, which is the same at the target. It is never deleted.
	Bind
	// Shared is storage that each machine mounts at a path of its own, as for a pod's claim. It is never copied: the move is
	// refused unless both prove that they have the same.
	Shared
)

// A Tree is a directory, or one file, that a container sees.
type Tree struct {
	// Key names it on both machines. A Bind needs none.
	Key string
	// Path is where this machine has it, and may pass through symbolic links.
	Path string
	// Top is set instead for an Own tree that is mounted nowhere.
	Top *os.File
	// Upper is a Layer's upper directory. Only the source needs it.
	Upper    string
	Kind     Kind
	ReadOnly bool
	// Allocate gives pages to a part of a file that is arriving in a tmpfs, before that is written. It may be nil.
	Allocate func(f *os.File, start, length int64) error
}

// A Task says where one task's files are, on this machine.
type Task struct {
	// Ledger is where its records on this machine are kept.
	Ledger Ledger
	// Trees returns a container's trees. A target calls it once, when every Bind is in place.
	Trees func(Mounts) ([]Tree, error)
	// Recorder is set instead for a program, which sees all the machine's files.
	Recorder *Recorder
	// Machine is the directory of a container's machine, in which programs tell what they use.
	// Name is the task's among those.
	Machine, Name string
	// Processes returns the ids of the task's processes. Only the source needs it.
	Processes func() ([]int, error)
	// Strays returns the others that have the mounts of those, such as a daemon or a runtime's exec. It may be nil.
	Strays func(processes []int) ([]int, error)
	// Pause returns the process that holds a pod's namespaces, and any standbys. They may have its volumes mounted too. It may be nil.
	Pause func() []int
	// Cold says that all will have ended by the last round.
	Cold bool
	// StartDir is the directory in which a program that moves cold starts afresh. It may be empty.
	StartDir string
}

// A Size is the room that files take.
type Size struct {
	Disk uint64
	// Memory is for those in a tmpfs.
	Memory uint64
}

// An Obstacle is why a task's files cannot move.
type Obstacle struct{ Reason, Remedy string }

func (o *Obstacle) Error() string { return o.Reason + "; " + o.Remedy }

// EvenCold reports whether it outlasts the task's processes.
func (o *Obstacle) EvenCold() bool {
	return o.Remedy != remedyUnwatch && o.Remedy != remedyUnlock && o.Remedy != remedyReload && o.Remedy != remedySync
}

func obstacle(remedy, format string, args ...any) *Obstacle {
	return &Obstacle{Reason: fmt.Sprintf(format, args...), Remedy: remedy}
}

const (
	remedyClear   = "move that away on the target, or choose another host"
	remedyInstall = "give the target the same files, or choose another host"
	remedyMount   = "mount the same storage there on both hosts"
	remedyShare   = "stop the other, or keep the files on storage that the hosts share"
	remedyEqual   = "make them equal, or choose another host"
	remedyChattr  = "clear that with chattr"
	remedyRetry   = "try again"
)

// movePrefix begins the names that a move gives to its own files. They belong to no task.
const movePrefix = ".perch-move-"

var movesName = regexp.MustCompile(`^` + regexp.QuoteMeta(movePrefix) + `(old-|new-)?[A-Z2-7]{26,}$`)

// isMoves reports whether a move has given a name.
func isMoves(name string) bool {
	return strings.HasPrefix(name, movePrefix) && movesName.MatchString(name)
}

// machinesState has what Podman and Perch keep in /dev/shm, which many containers mount.
var machinesState = []string{"/dev/shm/libpod_lock", "/dev/shm/libpod_rootless_lock_*", "/dev/shm/perch-[0-9]*"}

// isNoTasks reports whether a name among the machine's files is neither sent nor in a task's way, since each machine has its own.
func (s spot) isNoTasks() bool {
	return isMoves(s.name) || strings.HasPrefix(s.path, "/dev/shm/") && matchesAny(machinesState, s.path)
}

// below returns the rest of a clean path that is dir or lies in it.
func below(path, dir string) (rest string, ok bool) {
	if path == dir {
		return "", true
	}
	if rest, ok = strings.CutPrefix(path, strings.TrimSuffix(dir, "/")); ok {
		rest, ok = strings.CutPrefix(rest, "/")
	}
	if !ok {
		return path, false
	}
	return rest, true
}

func within(path, dir string) bool {
	_, ok := below(path, dir)
	return ok
}

func withinAny(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return within(path, dir) })
}

// ancestors returns the directories above a clean, absolute path, outermost first, without the root.
func ancestors(path string) []string {
	if dir := filepath.Dir(path); dir != "/" {
		return append(ancestors(dir), dir)
	}
	return nil
}
