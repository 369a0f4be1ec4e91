package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Past these, requests are refused with ErrBusy.
const (
	maxRequests     = 1 << 16
	maxRequestBytes = 4 * MaxCommand
)

// A request is a command, or a read if it has none.
type request struct {
	command []byte
	done    func(now time.Time, result any, err error)
	// unchecked commands need no check for a majority, and wait only to keep their order.
	unchecked bool
	round     uint64        // the check that it waits for
	since     time.Duration // when it began to wait for that, or for its commit
	index     uint64        // what a read waits to see applied
	err       error
}

// requests holds the open calls. Each list is in the order of arrival.
type requests struct {
	checking []request // until a majority answers a heartbeat sent after the call
	proposed []request
	reading  []request
	ended    []request // with an error, which the caller has yet to hear

	round   uint64 // the last one started
	unasked bool   // some request waits for the next
	bytes   int
}

func (r *requests) hasWork() bool { return r.unasked || len(r.ended) > 0 || r.passes(0) }

// passes reports whether the first request that waits for a check needs no later one than round.
func (r *requests) passes(round uint64) bool {
	return len(r.checking) > 0 && r.checking[0].round <= round
}

// Propose replicates a command, which must not be changed afterwards, and calls
// done, if not nil, with what Apply returned. Commands are applied in the order of
// the calls. An error is ErrUnknown, or wraps ErrRefused.
func (c *Core) Propose(now time.Time, command []byte, done func(now time.Time, result any, err error)) {
	c.admitCommand(now, request{command: command, done: done})
}

// ProposeAtOnce is Propose without the round trip that first checks for a majority. It is for commands
// that nobody needs to have refused: where Propose would say ErrNoMajority, it says ErrUnknown.
func (c *Core) ProposeAtOnce(now time.Time, command []byte, done func(now time.Time, result any, err error)) {
	c.admitCommand(now, request{command: command, done: done, unchecked: true})
}

func (c *Core) admitCommand(now time.Time, r request) {
	if len(r.command) == 0 || len(r.command) > MaxCommand {
		c.end(r, fmt.Errorf("%w: a command must have 1 to %d bytes, not %d", ErrRefused, MaxCommand, len(r.command)))
		return
	}
	c.admit(now, r)
}

// Read calls done once the state machine holds every command that was committed
// before the call. Only the leader can; an error wraps ErrRefused.
func (c *Core) Read(now time.Time, done func(now time.Time, err error)) {
	c.admit(now, request{done: func(now time.Time, _ any, err error) { done(now, err) }})
}

func (c *Core) admit(now time.Time, r request) {
	c.advance(now)
	q := &c.requests
	switch {
	case !c.serving || !c.established():
		c.end(r, ErrNotLeader)
	case len(q.checking)+len(q.proposed)+len(q.reading) >= maxRequests || q.bytes+len(r.command) > maxRequestBytes:
		c.end(r, ErrBusy)
	default:
		if r.since = c.clock; !r.unchecked {
			r.round, q.unasked = q.round+1, true
		}
		q.checking = append(q.checking, r)
		q.bytes += len(r.command)
	}
}

func (c *Core) end(r request, err error) {
	if r.done != nil {
		c.requests.ended = append(c.requests.ended, request{done: r.done, err: err})
	}
}

// checkMajority starts one round of heartbeats for all the new requests. A leader
// that gets no answers steps down, which refuses them.
func (c *Core) checkMajority() {
	if q := &c.requests; q.unasked {
		q.round, q.unasked = q.round+1, false
		if c.stillLeads() { // or Raft would pass the question to the new leader
			c.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.round))
		}
	}
	c.pass(0, 0)
}

func (c *Core) majorityAnswered(rounds []raft.ReadState) {
	for _, answered := range rounds {
		c.pass(binary.LittleEndian.Uint64(answered.RequestCtx), answered.Index)
	}
}

// pass lets through the requests that waited for a round, which found the log committed up to index.
func (c *Core) pass(round, index uint64) {
	q := &c.requests
	var commands []request
	var entries []*pb.Entry
	for q.passes(round) {
		if r := pop(&q.checking); r.command == nil {
			r.index = index
			q.reading = append(q.reading, r)
		} else {
			r.since = c.clock
			commands, entries = append(commands, r), append(entries, &pb.Entry{Data: r.command})
		}
	}
	if len(entries) == 0 {
		return
	}
	if c.stillLeads() && c.node.BasicStatus().GetTerm() == c.saved.Term && c.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(c.saved.ID), Entries: entries}) == nil {
		q.proposed = append(q.proposed, commands...)
		return
	}
	for _, r := range commands { // the lead is lost or being handed over, and nothing was appended
		q.bytes -= len(r.command)
		c.end(r, ErrNotLeader)
	}
}

// commandApplied answers a proposer. Proposals begin once earlier terms are applied
// and are abandoned with the term, so the next command is always the oldest of them.
func (c *Core) commandApplied(result any) {
	q := &c.requests
	if len(q.proposed) == 0 {
		return
	}
	r := pop(&q.proposed)
	q.bytes -= len(r.command)
	if r.done != nil {
		r.done(c.now, result, nil)
	}
}

func (c *Core) answerRequests() {
	q := &c.requests
	for len(q.reading) > 0 && q.reading[0].index <= c.applied {
		pop(&q.reading).done(c.now, nil, nil)
	}
	ended := q.ended
	q.ended = nil
	for _, r := range ended {
		r.done(c.now, nil, r.err)
	}
}

// abandonRequests ends every open call when the lead is lost.
func (c *Core) abandonRequests(refusal error) {
	q := &c.requests
	for _, r := range q.proposed {
		c.end(r, ErrUnknown)
	}
	for _, r := range append(q.reading, q.checking...) {
		c.end(r, refusal)
	}
	*q = requests{ended: q.ended, round: q.round}
	c.abandonChange(refusal)
}

// disownRequests ends every open call at a replica that may go on leading, and so applying what it has proposed.
func (c *Core) disownRequests() {
	proposed := len(c.requests.proposed)
	c.abandonRequests(ErrNoMajority)
	c.requests.proposed = make([]request, proposed)
}

func pop(queue *[]request) request {
	r := (*queue)[0]
	(*queue)[0] = request{}
	*queue = (*queue)[1:]
	return r
}
