// Package record is what the audit's processes write down, and all that its checks may read.
// Each process appends JSON lines to a file of its own, one write for each event, so a killed
// process leaves everything that it did.
package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// A Kind says what an Event records, and so which of its fields are set.
type Kind string

// What tasks record. Task and Epoch name the writer.
const (
	Restored Kind = "restored" // a copy was made from a checkpoint
	Resumed  Kind = "resumed"  // a copy began to run; Step
	Stopped  Kind = "stopped"  // a copy ended; What is Moved if it went elsewhere
	Sent     Kind = "sent"     // Step, Message; Start is when it was due, unless it is a reply
	Got      Kind = "got"      // Step, Message, Peer as the stream names it; What is Damaged if it was
	Cast     Kind = "cast"     // Sent, of a UDP datagram
	Caught   Kind = "caught"   // Got, of one
	Broken   Kind = "broken"   // a stream ended; Step, Peer, What; Start is when a TCP connection was made
	Routed   Kind = "routed"   // the task's host now has Mapping for Peer, or no entry if that is zero; with no Task, it holds for all on the host
)

// What hosts record.
const (
	Up       Kind = "up"       // the host has registered
	Fenced   Kind = "fenced"   // the host stopped because the store gave it up
	Cached   Kind = "cached"   // Mapping is in the host's cache
	Handled  Kind = "handled"  // the host's mover checkpointed, restored or resumed Task, from Start
	Resolved Kind = "resolved" // a router answered with Mapping, to a question asked at Start
)

// What the scheduler records.
const (
	Called     Kind = "called"     // Call ran from Start to At; a repeat's first try began at First
	Watched    Kind = "watched"    // Change, as it committed; Name is what it gave
	Replayed   Kind = "replayed"   // Change, read again after the last fault
	Listed     Kind = "listed"     // Mapping, in the table after the last fault
	Leads      Kind = "leads"      // What is the leader's address
	Whole      Kind = "whole"      // every replica said, since Start, that it leads, or follows and waits for nothing
	Emptied    Kind = "emptied"    // a drain's last move off host What committed
	Safe       Kind = "safe"       // a drain or a listing called host What safe to switch off
	Uncordoned Kind = "uncordoned" // the scheduler is about to uncordon host What
	Finished   Kind = "finished"   // the scheduler stopped its load at Start, and has read everything back
)

// What is recorded of names and gateways.
const (
	Asked    Kind = "asked"     // a task put a question to its agent
	Answered Kind = "answered"  // DNS paired Name with Peer, for a question asked at Start; What says which was asked, and the other is unset if there is none
	LookedUp Kind = "looked up" // the routers were asked for Name or Peer, from Start; What is Unanswered if it was
	Gateway  Kind = "gateway"   // gateway What is about to start, at Mapping's locator
	Passing  Kind = "passing"   // it has started
)

// What anyone records.
const (
	Starved Kind = "starved" // the writer was due to run at Start, and did not until At
	Faulted Kind = "faulted" // fault What held on Node from Start to At
	Trouble Kind = "trouble" // something that must work did not; What
)

// Values of Event.What.
const (
	Moved      = "moved"
	Damaged    = "damaged"
	Forward    = "forward"
	Reverse    = "reverse"
	Unanswered = "unanswered"
	Opaque     = "opaque" // the agent shows no cache, and its tasks do not see their freezes

	Killed      = "killed"
	PoweredOff  = "powered off"
	Paused      = "paused"
	Slowed      = "slowed"     // given a small share of a core, which excuses nothing
	AgentDown   = "agent down" // the host's tasks outlive it
	CutOff      = "cut off"
	StatedOff   = "stated off"  // the store was told that a host is off, and it is in reach again at At
	NoMajority  = "no majority" // too few replicas that are in reach of each other hold every commit
	NoRouter    = "no router"   // no router is in reach
	OldDisk     = "old disk"
	EmptyDisk   = "empty disk"
	DamagedDisk = "damaged disk"
)

// An Event is one line of the record. Times are nanoseconds of the writer's wall clock.
type Event struct {
	Kind  Kind
	Node  string
	At    int64
	Start int64  `json:",omitzero"`
	First int64  `json:",omitzero"`
	What  string `json:",omitzero"`

	Task  addr.ID `json:",omitzero"`
	Epoch uint32  `json:",omitzero"`
	// Step counts a task's events and travels in its checkpoint, so it orders them without a clock.
	Step    uint64  `json:",omitzero"`
	Peer    addr.ID `json:",omitzero"`
	Message Message `json:",omitzero"`

	Name   string `json:",omitzero"`
	Server string `json:",omitzero"` // the router that was asked, unless a task asked its agent

	Mapping Mapping `json:",omitzero"`
	Change  Change  `json:",omitzero"`
	Call    Call    `json:",omitzero"`
}

// A Message is what its own bytes say of it.
type Message struct {
	From, To addr.ID
	Epoch    uint32 // the sender's
	Stream   uint64 // drawn by the dialer
	Reply    bool   `json:",omitzero"`
	Bulk     bool   `json:",omitzero"` // it is 128 KiB long
	Brief    bool   `json:",omitzero"` // it has a connection to itself
	Seq      uint64 // from 0, in each direction
}

// A Mapping is addr.Mapping in plain numbers, since any of them may be zero.
type Mapping struct {
	ID, Locator, Version uint64
	Epoch                uint32
}

// MappingOf converts a mapping.
func MappingOf(m addr.Mapping) Mapping {
	return Mapping{uint64(m.ID), uint64(m.Locator), uint64(m.Version), m.Epoch}
}

// A Change is an event of the store's watch. Its Version is its revision.
type Change struct {
	Type client.EventType
	Mapping
}

// The operations of a Call.
const (
	Move    = "move"
	Drain   = "drain" // one move of a drain
	Create  = "create"
	Delete  = "delete"
	Restart = "restart"
	Get     = "get"
	Rename  = "rename"
)

// A Call is one request to the store, and its answer.
type Call struct {
	Op      string
	Request string `json:",omitzero"`
	Repeat  bool   `json:",omitzero"` // the request id was sent before
	Task    uint64 `json:",omitzero"`
	Expect  uint64 `json:",omitzero"` // the expected version
	To      string `json:",omitzero"` // the host that was asked for
	Name    string `json:",omitzero"` // to give the task
	Outcome client.Outcome
	Reason  client.Reason `json:",omitzero"`
	MoveID  uint64        `json:",omitzero"`
	Result  Mapping       `json:",omitzero"`
}

var (
	began      = time.Now()
	correction time.Duration
)

// Now reads the clock that events are stamped with. It ignores steps of the machine's clock since the process began.
func Now() int64 { return began.UnixNano() + int64(time.Since(began)-correction) }

// CorrectClock takes a known error off Now. Call it before anything is recorded.
func CorrectClock(ahead time.Duration) { correction = ahead }

// FollowWallClock makes Now follow those steps. Call it before anything is recorded.
func FollowWallClock() { began = began.Round(0) }

// A Writer appends one process's events. It is safe for concurrent use.
type Writer struct {
	node string
	file *os.File
}

// NewWriter starts a new file in dir.
func NewWriter(dir, node string) (*Writer, error) {
	f, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%s-%d.jsonl", node, Now())), os.O_CREATE|os.O_EXCL|os.O_WRONLY|os.O_APPEND, 0o644)
	return &Writer{node, f}, err
}

// Write fills in Node and At if they are unset. It panics on failure, since a record with holes proves nothing.
func (w *Writer) Write(e Event) {
	e.Node, e.At = cmp.Or(e.Node, w.node), cmp.Or(e.At, Now())
	line, err := json.Marshal(e)
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if err != nil {
		panic(fmt.Errorf("cannot record: %w", err))
	}
}

// Troublef records that something that must work did not.
func (w *Writer) Troublef(format string, args ...any) {
	w.Write(Event{Kind: Trouble, What: fmt.Sprintf(format, args...)})
}

// WatchDelay records, for as long as the process lives, each time that it is kept from running.
func (w *Writer) WatchDelay() {
	const nap, notable = 25 * time.Millisecond, 50 * time.Millisecond
	for woke := Now(); ; {
		due := woke + int64(nap)
		time.Sleep(nap)
		if woke = Now(); woke-due > int64(notable) {
			w.Write(Event{Kind: Starved, Start: due, At: woke})
		}
	}
}

// Read returns every event in dir, file by file, each file in the order written.
func Read(dir string) ([]Event, error) { return (&Tail{Dir: dir}).Next("*") }

// A Tail reads a record while it grows.
type Tail struct {
	Dir  string
	read map[string]int64
}

// Next returns the events that nodes matching a pattern have written since the last call.
func (t *Tail) Next(nodes string) ([]Event, error) {
	names, err := filepath.Glob(filepath.Join(t.Dir, nodes+"-*.jsonl"))
	if err != nil {
		return nil, err
	}
	if t.read == nil {
		t.read = map[string]int64{}
	}
	slices.Sort(names)
	var events []Event
	for _, name := range names {
		data, err := readFrom(name, t.read[name])
		if err != nil {
			return nil, err
		}
		data = data[:bytes.LastIndexByte(data, '\n')+1] // the rest is still being written
		t.read[name] += int64(len(data))
		for line := range bytes.Lines(data) {
			var e Event
			if err := json.Unmarshal(line, &e); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			events = append(events, e)
		}
	}
	return events, nil
}

func readFrom(name string, offset int64) ([]byte, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	if _, err := f.Seek(offset, 0); err != nil {
		return nil, err
	}
	var b bytes.Buffer
	_, err = b.ReadFrom(f)
	return b.Bytes(), err
}
