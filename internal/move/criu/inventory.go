package criu

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// An inventory has the facts about a tree that CRIU may not restore. They are read from the frozen source, and again from the
// stopped copy. The copy is given those that it lacks, and the move aborts unless the two then agree.
type inventory []fact

// A fact is the value of a trait, where that is not the usual one.
type fact struct {
	Trait string
	// Thread is an id in the tree's own PID namespace: that of the process, unless the trait is a thread's.
	Thread int
	FD     int `json:",omitempty"`
	Value  json.RawMessage
}

// A subject is a thread, a process or a descriptor. For a thread, pid is its id.
type subject struct {
	descriptor
	view  *hiddenView
	noted *brakeNote // for a process at the source
}

func (s subject) hidden() hidden.Thread { return s.view.of(s.pid) }

func (s subject) file() hidden.File { return s.hidden().File(s.number) }

func (s subject) mappings() ([]precopy.Mapping, error) {
	memory, err := s.hidden().AddressSpace()
	all, unlisted := precopy.Mappings(s.pid, memory)
	return all, cmp.Or(err, unlisted)
}

func (s subject) writeProc(name, text string) error {
	return os.WriteFile(procPath(s.pid, name), []byte(text), 0)
}

// call has it make a system call.
func (s subject) call(number uint64, args ...uint64) error {
	return trace.Visit(s.pid, func(g trace.Guest) error {
		_, err := g.Call(number, args...)
		return err
	})
}

// A trait is something that subjects of one kind may have.
type trait struct {
	// name is sent to the target, and so must not change.
	name string
	// read returns nil for the usual value.
	read func(subject) (json.RawMessage, error)
	give func(subject, json.RawMessage) error
	// needless, if it is set, reports whether a copy has what the trait is for, whatever value it reads.
	needless func(subject) bool
	// suffices, if it is set, reports whether a copy's value is as near to the source's as its host allows.
	suffices func(has, wanted json.RawMessage) bool
}

// suffices makes a trait's function of that name.
func suffices[T any](compare func(has, wanted T) bool) func(has, wanted json.RawMessage) bool {
	return func(hasText, wantedText json.RawMessage) bool {
		var has, wanted T
		return json.Unmarshal(hasText, &has) == nil && json.Unmarshal(wantedText, &wanted) == nil && compare(has, wanted)
	}
}

// newTrait takes a read that returns zero for the usual value.
func newTrait[T any](name string, read func(subject) (T, error), give func(subject, T) error) trait {
	return trait{name: name, read: func(s subject) (json.RawMessage, error) {
		value, err := read(s)
		if err != nil || reflect.ValueOf(value).IsZero() {
			return nil, err
		}
		return json.Marshal(value)
	}, give: func(s subject, text json.RawMessage) error {
		var value T
		if err := json.Unmarshal(text, &value); err != nil || reflect.ValueOf(value).IsZero() {
			return err
		}
		return give(s, value)
	}}
}

func readInventory(tree Tree, view *hiddenView) (all inventory, err error) {
	all = inventory{} // not nil, which marks a source that is too old
	note := func(traits []trait, s subject, ownID int) error {
		for _, t := range traits {
			if value, err := t.read(s); err != nil {
				return fmt.Errorf("read its %s: %w", t.name, err)
			} else if value != nil {
				all = append(all, fact{t.name, ownID, s.number, value})
			}
		}
		return nil
	}
	err = tree.eachProcess(func(pid int, s status) error {
		tids, err := threadsOf(pid)
		for _, tid := range tids {
			err = cmp.Or(err, note(threadTraits, subject{descriptor{pid: tid}, view, nil}, view.of(tid).OwnID))
		}
		return cmp.Or(err, note(processTraits, subject{descriptor{pid: pid}, view, tree.brake.noted(pid)}, s.ownID))
	})
	unread := eachDescriptor(tree, func(d descriptor) error { return note(descriptorTraits, subject{d, view, nil}, d.process.ownID) })
	return all, cmp.Or(view.err, err, unread)
}

// impose takes the caller's id for each process of the restored tree.
func (all inventory) impose(tree Tree, ids map[int]int) (err error) {
	if slices.ContainsFunc(all, func(f fact) bool { return ids[f.Thread] == 0 }) {
		if ids, err = tree.ids(true); err != nil {
			return err
		}
	}
	traits := slices.Concat(threadTraits, processTraits, descriptorTraits)
	for _, giving := range []bool{true, false} { // since giving one thing could undo another
		view := &hiddenView{tree: tree}
		for _, f := range all {
			at := slices.IndexFunc(traits, func(t trait) bool { return t.name == f.Trait })
			if at < 0 || ids[f.Thread] == 0 {
				return fmt.Errorf("this release cannot carry %s", f)
			}
			s := subject{descriptor{pid: ids[f.Thread], number: f.FD}, view, nil}
			s.name, _ = nameOf(s.link()) // which only a descriptor's traits use
			has, err := traits[at].read(s)
			switch err = cmp.Or(view.err, err); {
			case err != nil || bytes.Equal(has, f.Value):
			case traits[at].needless != nil && traits[at].needless(s):
			case giving:
				err = traits[at].give(s, f.Value)
			case traits[at].suffices != nil && traits[at].suffices(has, f.Value):
			default:
				err = fmt.Errorf("the source has %.80s, which the copy lacks", f.Value)
			}
			if err != nil {
				return fmt.Errorf("restore %s: %w", f, err)
			}
		}
	}
	return nil
}

func (f fact) String() string { return fmt.Sprintf("the %s of process %d", f.Trait, f.Thread) }

// loadProbes builds what impose reads with, which would take tens of milliseconds of the freeze. That meets any failure too.
var loadProbes = sync.OnceFunc(func() {
	own := subject{descriptor{pid: os.Getpid()}, &hiddenView{tree: Tree{Root: os.Getpid()}}, nil}
	if own.hidden().ProtectionKeys != 0 { // so the processor has them
		_, _ = own.mappings()
	}
})
