//go:build amd64

package standby

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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

// A treeKind is a kind of state that lies between processes. A move has one value of it at either end, and no process is at work
// while that is called. It writes to the first process's stream.
type treeKind interface {
	sendAll(*SourceTree) error
	receiveAll(*StandbyTree) error
}

// ofTree puts one in the list of kinds. Every process finishes the kinds before it first.
type ofTree struct {
	kind
	treeKind
}

// together is a treeKind that only does that.
type together struct{}

func (together) sendAll(*SourceTree) error     { return nil }
func (together) receiveAll(*StandbyTree) error { return nil }

// ofRoot is for a kind that is the same in every process, and is carried with the first.
type ofRoot struct{ kind }

func (k ofRoot) send(s *Source) error {
	if s.parent != nil {
		return nil
	}
	return k.kind.send(s)
}

func (k ofRoot) receive(t *Standby) error {
	if t.parent != nil {
		return nil
	}
	return k.kind.receive(t)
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
		{"clocks", ofRoot{new(leadKind)}},
		{"process", new(processKind)}, // It is early, since the others use its record.
		{"login", new(loginKind)},
		{"handlers", new(handlerKind)}, // They come before any signal is queued, since SIG_IGN discards those.
		{"threads", new(endedKind)},
		{"areas", new(areaKind)},
		{"pages", new(pageKind)}, // They do not wait for the files, which are often the last to arrive.
		{"files", new(fileKind)},
		{"pages of files", new(filePageKind)},  // A change to a mapped file could drop them.
		{"merging of areas", new(mergingKind)}, // An area's first page settles what it can merge with.
		{"threads", new(threadKind)},           // The first gives up its privileges here.
		{"asynchronous I/O", new(aioKind)},
		{"children", ofTree{treeKind: new(birthKind)}},
		{"shared memory", ofTree{treeKind: new(sharedMemoryKind)}},
		{"children", ofTree{treeKind: new(kinshipKind)}},
		{"descriptors", ofTree{treeKind: new(holderKind)}},
		{"descriptors", new(descriptorKind)},
		{"descriptors", ofTree{treeKind: together{}}}, // No process binds an address until every other has closed its old sockets.
		{"descriptors", new(fillKind)},
		{"descriptors", ofTree{treeKind: sharedPortKind{}}}, // Every process waits here, since a watch must not see its file being filled.
		{"descriptors", new(watchKind)},
		{"io_uring", new(ringKind)},
		{"locks of mapped files", new(mappedLockKind)},
		{"protection keys", new(keyKind)},
		{"limits", new(limitKind)}, // They follow descriptors, which may lie above a limit that was lowered.
		{"first thread", new(leaderKind)},
		{"ids", ofTree{treeKind: new(nextIDKind)}},
		{"children", new(orphanKind)},
		{"watches on files", ofTree{treeKind: fileWatchKind{}}},
		{"POSIX timers", new(timerKind)},
		{"pending signals", new(signalKind)}, // They count against the user that the threads now are.
		{"alarms", new(alarmKind)},
		{"POSIX timers", new(timerStartKind)}, // New signals of theirs come last, since an earlier one would swallow another sender's.
		{"registers", new(registerKind)},      // This takes the stub away, so no later kind can make calls.
		{"vDSO", new(finisherKind)},
		{"vDSO", new(formerVDSOKind)},
		{"clocks", ofRoot{new(clockKind)}},
		{"kernel state", new(witnessKind)}, // It is last, since it compares the finished standby.
		{"kernel state", ofTree{treeKind: new(relationKind)}},
	}
}

// kindNames returns those of the kinds, in order, and then those of the types of file.
func kindNames() (all []string) {
	for _, k := range newKinds() {
		all = append(all, k.name)
	}
	for _, t := range fileTypes {
		all = append(all, t.name)
	}
	return all
}

// checkKinds refuses a source whose list is not this release's, since each kind reads just what the same kind has written.
func checkKinds(theirs []string) error {
	own := kindNames()
	for _, name := range theirs {
		if !slices.Contains(own, name) {
			return &Refusal{"stream", fmt.Sprintf("this host does not know the kind %q", name)}
		}
	}
	if !slices.Equal(theirs, own) {
		return &Refusal{"stream", "the source lacks some of this host's kinds, or has them in another order"}
	}
	return nil
}

// A stage is kinds that all processes go through at once, and then some of the whole tree's.
type stage struct{ kinds, treeKinds []namedKind }

func newStages() (all []stage) {
	for _, k := range newKinds() {
		_, isOfTree := k.kind.(ofTree)
		if len(all) == 0 || !isOfTree && all[len(all)-1].treeKinds != nil {
			all = append(all, stage{})
		}
		last := &all[len(all)-1]
		if isOfTree {
			last.treeKinds = append(last.treeKinds, k)
		} else {
			last.kinds = append(last.kinds, k)
		}
	}
	return all
}

// finish is eachKind for the tree's kinds.
func (s stage) finish(end string, f func(treeKind) error) error {
	return eachKind(s.treeKinds, end, func(k kind) error { return f(k.(ofTree).treeKind) })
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
		refusal.Kind = cmp.Or(refusal.Kind, name) // A birth runs other kinds.
		return err
	}
	return fmt.Errorf("carry the task's %s: %w", name, err)
}

// inProcess says in which child an error arose.
func inProcess(name string, err error) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return &Refusal{cmp.Or(refusal.Kind, "children"), "in " + name + ", " + refusal.What}
	}
	return fmt.Errorf("%s: %w", name, err)
}
