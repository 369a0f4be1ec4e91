package pod

import (
	"os"
	"time"
)

// Only perch-services can see that kubelet is probing a pod over the network, and only the mover throttles that pod.
// This file has the note by which the first tells the second.

const (
	probedName = "probed"
	// probedLease outlasts a few of the writer's looks. A note must lapse, since its writer may die.
	probedLease = 200 * time.Millisecond
)

// NoteProbe says that a probe is waiting for a sandbox's pod. It must be repeated for as long as that is so.
func (s Sandboxes) NoteProbe(sandbox string) error {
	if err := os.MkdirAll(s.path(sandbox, probedName), 0o700); err != nil {
		return err
	}
	now := time.Now()
	return os.Chtimes(s.path(sandbox, probedName), now, now)
}

// IsProbed reports whether NoteProbe has just been called.
func (s Sandboxes) IsProbed(sandbox string) bool {
	info, err := os.Stat(s.path(sandbox, probedName))
	return err == nil && time.Since(info.ModTime()).Abs() < probedLease
}
