// Package table holds every task's mapping in memory, for replicas and routers.
//
// Identifiers are dense but for a few gaps, and never reused, so the table is an array cut into
// chunks. Entries take 24 bytes and hold no pointers, which keeps them out of
// the garbage collector's scans, and a clone shares chunks until one is written.
//
// A table is a function of the sequence of calls that built it, encoding and
// decoding included, so equal histories give equal digests.
package table

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// Errors of Put and Delete. The table is unchanged when one is returned.
var (
	ErrNotDense = errors.New("identifier is neither issued nor the next one")
	ErrDeleted  = errors.New("identifier was deleted")
	ErrOlder    = errors.New("version does not rise")
)

// Status says what the table knows of an identifier.
type Status uint8

const (
	// Unissued identifiers are 0 and those above Last.
	Unissued Status = iota
	// Present tasks exist. A lost one has locator 0.
	Present
	// Deleted is final, but for Find.
	Deleted
)

// A Table maps identifiers to mappings. The zero value is empty. Reads may run
// concurrently with each other, but not with Put, Delete or Clone.
type Table struct {
	chunks  []chunk
	gaps    []gap
	last    addr.ID
	floor   addr.Revision // no version reads as lower; see RaiseVersions
	present int
	digest  uint64 // wrapping sum of the chunks' digests
}

// Last returns the highest identifier issued, or 0.
func (t *Table) Last() addr.ID { return t.last }

// Len returns the number of tasks that exist, lost ones included.
func (t *Table) Len() int { return t.present }

// Digest returns a checksum of the contents in constant time. It exposes
// accidental divergence and is not cryptographic.
func (t *Table) Digest() uint64 { return t.digest + uint64(t.floor) }

// Get returns id's mapping. An unissued identifier has version 0. A deleted one
// has locator 0, and a version and epoch no lower than its deletion's: they rise
// to those of a neighbour's later deletion when its memory is reclaimed.
func (t *Table) Get(id addr.ID) (addr.Mapping, Status) {
	if id == 0 || id > t.last {
		return addr.Mapping{ID: id}, Unissued
	}
	index, slot := split(id)
	c := t.chunk(index)
	e := &c.tombstone
	if i, ok := c.find(slot); ok {
		e = &c.entries[i]
	}
	if e.deleted {
		return e.mapping(id, t.floor), Deleted
	}
	return e.mapping(id, t.floor), Present
}

// Put creates the task Last()+1, or replaces the mapping of one that exists.
func (t *Table) Put(m addr.Mapping) error {
	e := entry{locator: m.Locator, version: m.Version, epoch: m.Epoch}
	if m.ID != t.last+1 {
		return t.replace(m.ID, e)
	}
	if m.Version == 0 {
		return fmt.Errorf("table: create %v at version 0: %w", m.ID, ErrOlder)
	}
	index, slot := split(m.ID)
	if slot == 0 {
		t.chunks = append(t.chunks, chunk{})
	}
	e.slot = slot
	c := t.chunk(index)
	c.own()
	c.entries = append(c.entries, e)
	t.last++
	t.present++
	t.digest += e.digest(index)
	t.reclaim(index)
	return nil
}

// Delete removes a task for good, as of the given version and epoch.
func (t *Table) Delete(id addr.ID, version addr.Revision, epoch uint32) error {
	return t.replace(id, entry{version: version, epoch: epoch, deleted: true})
}

func (t *Table) replace(id addr.ID, e entry) error {
	switch old, status := t.Get(id); {
	case status == Unissued:
		return fmt.Errorf("table: %v: %w", id, ErrNotDense)
	case status == Deleted:
		return fmt.Errorf("table: %v: %w", id, ErrDeleted)
	case e.version <= old.Version:
		return fmt.Errorf("table: %v from %d to %d: %w", id, old.Version, e.version, ErrOlder)
	}
	index, slot := split(id)
	e.slot = slot
	c := t.chunk(index)
	c.own()
	i, _ := c.find(slot)
	t.digest += e.digest(index) - c.entries[i].digest(index)
	c.entries[i] = e
	if e.deleted {
		c.deleted++
		t.present--
		t.reclaim(index)
	}
	return nil
}

// reclaim compacts a fully issued chunk once half its entries are deletions,
// which bounds it at twice the size of its surviving tasks. One with missing
// identifiers is left alone, or they could not be told from the deleted.
func (t *Table) reclaim(index int) {
	c := t.chunk(index)
	if t.issued(index) < chunkSize || 2*int(c.deleted) < len(c.entries) || c.hasMissing() {
		return
	}
	t.digest -= c.digest(index)
	c.compact()
	t.digest += c.digest(index)
}

// issued returns how many of a chunk's identifiers have been issued.
func (t *Table) issued(index int) int {
	return int(min(uint64(t.last)-uint64(index)*chunkSize, chunkSize))
}

// From yields the tasks that exist, in order, starting at identifier first.
func (t *Table) From(first addr.ID) iter.Seq[addr.Mapping] {
	return func(yield func(addr.Mapping) bool) {
		if first > t.last {
			return
		}
		index, slot := split(max(first, 1))
		for index < t.indexes() {
			place, next := t.locate(index)
			c := &t.chunks[place]
			start, _ := c.find(slot)
			for _, e := range c.entries[start:] {
				if !e.deleted && !yield(e.mapping(join(index, e.slot), t.floor)) {
					return
				}
			}
			index, slot = next, 0
		}
	}
}

// Clone returns an independent copy, in time proportional to the number of
// chunks. It counts as a write to t. The two may then be used concurrently.
func (t *Table) Clone() *Table {
	for i := range t.chunks {
		t.chunks[i].owned = false
	}
	clone := *t
	clone.chunks, clone.gaps = slices.Clone(t.chunks), slices.Clone(t.gaps)
	return &clone
}
