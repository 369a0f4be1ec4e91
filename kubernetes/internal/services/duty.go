package services

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/pod"
)

// dutyTimeout is how long perch-services may miss its rounds before the standby takes it to be paused. It is below
// routeLease, so that the standby's routes are in force by the time that its own lapse.
const dutyTimeout = 250 * time.Millisecond

// A duty says whether anyone excuses probes by their pods' specs. That process has a shared lock on the sandboxes'
// directory, which ends with it. Since the lock outlasts a pause, it also touches its will in every round.
type duty struct {
	dir      *os.File
	willPath string

	written []byte    // the holder's last will
	touched time.Time // the will's time as the standby last read it
	seen    time.Time // when that changed, by the standby's own clock
}

// A will tells the standby how to excuse the node's pods.
type will struct {
	// Covered has the pods that it speaks for, which are those that had addresses.
	Covered []netip.Addr `json:"covered"`
	// Ports are to be diverted if the agent is away too, and Failing has the host and subject of each probe that must fail there.
	Ports   []netip.AddrPort `json:"ports"`
	Failing [][2]string      `json:"failing"`
	// Unready has, for each pod with an unready container, the ports to divert if the pod is frozen or has yet to arrive.
	// UnreadyProbes is Failing for those ports. A perch-services of 0.7 writes neither.
	Unready       map[netip.Addr][]uint16 `json:"unready,omitempty"`
	UnreadyProbes [][2]string             `json:"unreadyProbes,omitempty"`
}

func openDuty(s pod.Sandboxes) (*duty, error) {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(string(s))
	if err != nil {
		return nil, err
	}
	return &duty{dir: dir, willPath: string(s) + ".will"}, nil
}

func (d *duty) Close() error { return d.dir.Close() }

func (d *duty) lock(how int) error {
	return os.NewSyscallError("flock", unix.Flock(int(d.dir.Fd()), how|unix.LOCK_NB))
}

// take must be repeated in every round.
func (d *duty) take(w will) error {
	if err := d.lock(unix.LOCK_SH); err != nil && !errors.Is(err, unix.EWOULDBLOCK) { // It gives way to isTaken.
		return err
	}
	text, err := json.Marshal(w)
	if err != nil {
		return err
	}
	if bytes.Equal(text, d.written) && os.Chtimes(d.willPath, time.Time{}, time.Now()) == nil { // or else it is written anew
		return nil
	}
	if err := os.WriteFile(d.willPath+".new", text, 0o600); err != nil {
		return err
	}
	if err := os.Rename(d.willPath+".new", d.willPath); err != nil {
		return err
	}
	d.written = text
	return nil
}

// isTaken must be asked in every round.
func (d *duty) isTaken() (bool, error) {
	err := d.lock(unix.LOCK_EX)
	if err == nil {
		return false, d.lock(unix.LOCK_UN)
	}
	if !errors.Is(err, unix.EWOULDBLOCK) {
		return false, err
	}
	info, err := os.Stat(d.willPath)
	if errors.Is(err, fs.ErrNotExist) { // A perch-services of 0.6 leaves none, and both then excuse probes.
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if !info.ModTime().Equal(d.touched) {
		d.touched, d.seen = info.ModTime(), time.Now()
	}
	return time.Since(d.seen) < dutyTimeout, nil
}

// readWill returns one that covers no pod if there is none.
func (d *duty) readWill() (w will, _ error) {
	text, err := os.ReadFile(d.willPath)
	if errors.Is(err, fs.ErrNotExist) {
		return w, nil
	}
	if err != nil {
		return w, err
	}
	err = json.Unmarshal(text, &w)
	return w, err
}
