//go:build amd64

package standby

import (
	"errors"
	"fmt"

	"perch.example/perch/internal/base/stamp"
)

// A kind is a kind of state. A move has one value of each at either end, which remembers the earlier rounds.
type kind interface {
	// send reads the source, and writes what the target needs. It returns a Refusal for what it does not carry. Unless the
	// source is frozen, what it reads may be torn or gone, and the next round must mend that.
	send(*Source) error
	// receive reads what send wrote, and brings the standby into line. It returns a Refusal if the standby cannot be equal.
	receive(*Standby) error
}

type namedKind struct {
	name string
	kind
}

// newKinds returns the kinds in the order of a round.
func newKinds() []namedKind {
	return []namedKind{
		{"kernel state", new(observerKind)}, // It only starts a snapshot, which takes a while.
		{"survey", new(surveyKind)},
		{"clocks", new(leadKind)},
		{"process", new(processKind)},  // It is early, since the others use its record.
		{"handlers", new(handlerKind)}, // They come before any signal is queued, since SIG_IGN discards those.
		{"threads", new(endedKind)},
		{"files", new(fileKind)}, // They come before the pages, which a change to a mapped file could drop.
		{"areas", new(areaKind)},
		{"pages", new(pageKind)},
		{"merging of areas", new(mergingKind)}, // An area's first page settles what it can merge with.
		{"threads", new(threadKind)},           // The first gives up its privileges here.
		{"descriptors", new(descriptorKind)},
		{"locks of mapped files", new(mappedLockKind)},
		{"protection keys", new(keyKind)},
		{"limits", new(limitKind)}, // They follow descriptors, which may lie above a limit that was lowered.
		{"first thread", new(leaderKind)},
		{"pending signals", new(signalKind)}, // They count against the user that the threads now are.
		{"alarms", new(alarmKind)},
		{"registers", new(registerKind)}, // This takes the stub away, so no later kind can make calls.
		{"clocks", new(clockKind)},
		{"kernel state", new(witnessKind)}, // It is last, since it compares the finished standby.
	}
}

// eachKind runs one end's half of a round. end names that for the time line of a freeze, and is otherwise empty.
func eachKind(kinds []namedKind, end string, f func(kind) error) error {
	for _, k := range kinds {
		if err := f(k.kind); err != nil {
			return inKind(k.name, err)
		}
		if end != "" {
			stamp.Detail(end + ": " + k.name)
		}
	}
	return nil
}

func ifFrozen(frozen bool, end string) string {
	if frozen {
		return end
	}
	return ""
}

// inKind says in which kind an error arose.
func inKind(name string, err error) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		refusal.Kind = name
		return err
	}
	return fmt.Errorf("carry the task's %s: %w", name, err)
}
