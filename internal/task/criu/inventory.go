package criu

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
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
}

// A trait is something that subjects of one kind may have.
type trait struct {
	// name is sent to the target, and completes "its ...".
	name string
	// read returns nil for the usual value.
	read func(subject) (json.RawMessage, error)
	give func(subject, json.RawMessage) error
}

// newTrait takes a read that returns zero for the usual value. give is nil if the trait can only be compared.
func newTrait[T any](name string, read func(subject) (T, error), give func(subject, T) error) trait {
	return trait{name, func(s subject) (json.RawMessage, error) {
		value, err := read(s)
		if err != nil || reflect.ValueOf(value).IsZero() {
			return nil, err
		}
		return json.Marshal(value)
	}, func(s subject, text json.RawMessage) error {
		var value T
		if err := json.Unmarshal(text, &value); err != nil || give == nil {
			return err
		}
		return give(s, value)
	}}
}

var descriptorTraits = []trait{
	newTrait("locks", readLocks, takeLocks),
}

func readInventory(tree Tree) (all inventory, err error) {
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
	err = eachDescriptor(tree, func(d descriptor) error { return note(descriptorTraits, subject{d}, d.process.ownID) })
	return all, err
}

// impose takes the caller's id for each thread of the restored tree.
func (all inventory) impose(ids map[int]int) error {
	traits := descriptorTraits
	for _, giving := range []bool{true, false} { // since giving one thing could undo another
		for _, f := range all {
			at := slices.IndexFunc(traits, func(t trait) bool { return t.name == f.Trait })
			if at < 0 {
				return fmt.Errorf("this release cannot carry %s", f)
			}
			s := subject{descriptor{pid: ids[f.Thread], number: f.FD}}
			s.name, _ = nameOf(s.link()) // which only a descriptor's traits use
			has, err := traits[at].read(s)
			switch {
			case err != nil || bytes.Equal(has, f.Value):
			case giving:
				err = traits[at].give(s, f.Value)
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
