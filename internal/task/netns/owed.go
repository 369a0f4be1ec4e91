package netns

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
)

// A mover knows a copy by its address or its container's id, which a restarted copy shares. So an earlier copy's
// discard comes before a later copy is attached, or not at all.

// EndingNotes is the kind of an agent's notes of what it owes its mover.
const EndingNotes = "endings"

const (
	// discardLock is the file whose byte number ID is held during that task's discard.
	discardLock = "discarding"
	// discardPatience is how long a later copy waits for an earlier one's discard.
	discardPatience = 25 * time.Second
)

var (
	// ErrDiscardOwed says that a namespace cannot be attached yet.
	ErrDiscardOwed = errors.New("the mover has yet to discard the task's earlier copy on this machine; start the mover and its agent if they are down")
	// ErrSuperseded says that a discard was not given, since it could end a later copy.
	ErrSuperseded = errors.New("a later copy of the task, or another container with its id, has been attached")
)

// A debt is the part of an ending's note that says which copy it is for.
type debt struct {
	Epoch      uint32      `json:"epoch"`
	Attachment *Attachment `json:"attachment"`
}

// needless reports whether the copy ends without its mover: a runtime has given its container's id to the next, or
// its `perch run` stops it.
func (d debt) needless(next Attachment) bool {
	old := d.Attachment
	return old != nil && !old.Disposable && (old.Network == "" || old.Container == next.Container)
}

// Discarding runs the discard of a task's copy with an epoch, and keeps later copies from being claimed meanwhile.
// Without running it, it may return ErrSuperseded, or a reason to try again. old is the copy's attachment, if it had one.
func (m *Machine) Discarding(id addr.ID, epoch uint32, old *Attachment, discard func()) error {
	unlock, err := m.lock(discardLock, id, unix.F_OFD_SETLK)
	if err == nil {
		defer unlock()
	} else if errors.Is(err, unix.EAGAIN) { // after another failure it goes ahead, as when the directory has gone
		return err
	}
	switch a, err := m.Find(id); {
	case err == nil && max(a.Epoch, a.LeastEpoch) > epoch:
		return ErrSuperseded
	case err == nil && a.Epoch == epoch && (old == nil || a.Token != old.Token): // it has come back, or by another try
		return ErrSuperseded
	case err != nil && !errors.Is(err, ErrNotAttached) && !errors.Is(err, ErrCorrupt):
		return err
	case old != nil && m.replaced(*old):
		return ErrSuperseded
	}
	discard()
	return nil
}

// replaced reports whether a runtime has given a container's id to one with another task. A record that cannot be read
// holds back no discard but its own task's.
func (m *Machine) replaced(old Attachment) bool {
	if old.Owner() == 0 {
		return false
	}
	successor := func(a Attachment) bool {
		return a.Owner() == old.Owner() && a.ID != old.ID && a.Token != old.Token && !a.Detached && (a.ID == 0 || a.exists())
	}
	intended, _ := m.Intents() // first, since an intent becomes a record
	attached, _ := m.Attachments()
	return slices.ContainsFunc(append(intended, attached...), successor)
}

// attachAfterDiscards is Attach for the copy with an epoch. hosts are the agents that answer.
func (m *Machine) attachAfterDiscards(ctx context.Context, a Attachment, epoch uint32, hosts []Host) (Attachment, error) {
	ctx, cancel := context.WithTimeout(ctx, discardPatience)
	defer cancel()
	for {
		debts, err := m.debts(a.ID, epoch, hosts)
		if err != nil {
			return a, fmt.Errorf("look for an earlier copy of %v: %w", a.ID, err)
		} else if len(debts) == 0 {
			return m.Attach(a)
		}
		if !slices.ContainsFunc(debts, func(d debt) bool { return !d.needless(a) }) {
			if unlock, err := m.lock(discardLock, a.ID, unix.F_OFD_SETLK); err == nil {
				defer unlock()
				return m.Attach(a)
			}
		}
		if !wait.For(ctx, 20*time.Millisecond) {
			return a, fmt.Errorf("attach %v: %w", a.ID, ErrDiscardOwed)
		}
	}
}

// debts returns what is owed for a task's copies before an epoch. While some agents answer, the others may have gone for
// good, and are passed over.
func (m *Machine) debts(id addr.ID, epoch uint32, hosts []Host) (debts []debt, err error) {
	var agents []addr.Locator
	for _, h := range hosts {
		agents = append(agents, h.Agent)
	}
	if len(agents) == 0 {
		if agents, err = m.Agents(); err != nil {
			return nil, err
		}
	}
	for _, agent := range agents {
		notes, err := NotesOf[debt](m, agent, EndingNotes).LoadSome(EndingPrefix(id))
		if err != nil {
			return nil, err
		}
		for _, d := range notes {
			if d.Epoch < epoch {
				debts = append(debts, *d)
			}
		}
	}
	return debts, nil
}

// EndingPrefix begins the names of a task's notes among EndingNotes.
func EndingPrefix(id addr.ID) string { return fmt.Sprintf("%x-", uint64(id)) }
