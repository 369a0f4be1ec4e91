// Package roster owns the list of a store's members: which member id sits at which
// address, and which ids make a majority.
package roster

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A Member is one Raft id. An address has two while a learner catches up to take
// over the seat of the id that it had before.
type Member struct {
	ID      uint64
	Address addr.Locator
	// Voter and WasVoter are the new and the old half of a joint change; outside
	// one, WasVoter is false for all. A member with neither is a learner.
	Voter, WasVoter bool
	// Replaces is the address whose seat a learner will take, or 0 for a new seat.
	Replaces addr.Locator
}

// Seated reports whether the member's vote counts.
func (m Member) Seated() bool { return m.Voter || m.WasVoter }

// A Roster is never changed in place.
type Roster []Member

// Find returns the member with an id.
func (r Roster) Find(id uint64) (Member, bool) {
	return r.First(func(m Member) bool { return m.ID == id })
}

// First returns the first member that matches.
func (r Roster) First(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(r, match); i >= 0 {
		return r[i], true
	}
	return Member{}, false
}

// Lists reports whether any member, a learner included, is at an address.
func (r Roster) Lists(address addr.Locator) bool {
	return slices.ContainsFunc(r, func(m Member) bool { return m.Address == address })
}

// Seated reports whether the vote of an id counts.
func (r Roster) Seated(id uint64) bool {
	m, _ := r.Find(id)
	return m.Seated()
}

// Joint reports whether a change of voters is half done.
func (r Roster) Joint() bool {
	return slices.ContainsFunc(r, func(m Member) bool { return m.WasVoter })
}

// Promoted returns the member that a joint change gives a seat to.
func (r Roster) Promoted() (Member, bool) {
	return r.First(func(m Member) bool { return m.Voter && !m.WasVoter && r.Joint() })
}

// Voters returns how many vote, or will once a joint change is over.
func (r Roster) Voters() (n int) {
	for _, m := range r {
		if m.Voter {
			n++
		}
	}
	return n
}

// Seats returns the addresses of those who vote, in order.
func (r Roster) Seats() []addr.Locator {
	var seats []addr.Locator
	for _, m := range r {
		if m.Seated() {
			seats = append(seats, m.Address)
		}
	}
	slices.Sort(seats)
	return slices.Compact(seats)
}

// Majority reports whether the members that match could commit by themselves.
func (r Roster) Majority(match func(Member) bool) bool {
	var lead, oldLead int
	for _, m := range r {
		vote := -1
		if match(m) {
			vote = 1
		}
		if m.Voter {
			lead += vote
		}
		if m.WasVoter {
			oldLead += vote
		}
	}
	return lead > 0 && (oldLead > 0 || !r.Joint())
}

// With returns the roster with one more member.
func (r Roster) With(m Member) Roster { return append(slices.Clone(r), m) }

// Without returns the roster less one id.
func (r Roster) Without(id uint64) Roster {
	return slices.DeleteFunc(slices.Clone(r), func(m Member) bool { return m.ID == id })
}

// Swap returns the joint roster in which a learner votes, and whoever votes at an
// address does not. Either may be 0.
func (r Roster) Swap(learner uint64, leaving addr.Locator) Roster {
	next := slices.Clone(r)
	for i, m := range next {
		next[i] = Member{ID: m.ID, Address: m.Address, Replaces: m.Replaces, WasVoter: m.Voter,
			Voter: m.ID == learner || m.Voter && m.Address != leaving}
	}
	return next
}

// Settled returns the roster that ends a joint change.
func (r Roster) Settled() Roster {
	var next Roster
	for _, m := range r {
		if m.Voter {
			next = append(next, Member{ID: m.ID, Address: m.Address, Voter: true})
		} else if !m.WasVoter {
			next = append(next, m)
		}
	}
	return next
}

// ConfState returns the roster in Raft's terms.
func (r Roster) ConfState() *pb.ConfState {
	cs := &pb.ConfState{AutoLeave: new(false)}
	for _, m := range r {
		if m.Voter {
			cs.Voters = append(cs.Voters, m.ID)
		}
		if m.WasVoter {
			cs.VotersOutgoing = append(cs.VotersOutgoing, m.ID)
		}
		if !m.Seated() {
			cs.Learners = append(cs.Learners, m.ID)
		}
	}
	return cs
}

// ChangeTo returns the change that leads to next, which must come from one call
// of With, Without, Swap or Settled. It carries all of next, so that the roster at
// any point of a log can be read without Raft.
func (r Roster) ChangeTo(next Roster) *pb.ConfChangeV2 {
	cc := &pb.ConfChangeV2{Context: next.Append(nil)}
	if r.Joint() {
		return cc
	}
	if next.Joint() {
		cc.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	add := func(kind pb.ConfChangeType, id uint64) {
		cc.Changes = append(cc.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
	}
	for _, m := range next {
		if old, known := r.Find(m.ID); !known {
			add(pb.ConfChangeAddLearnerNode, m.ID)
		} else if m.Voter && !old.Voter {
			add(pb.ConfChangeAddNode, m.ID)
		}
	}
	for _, old := range r {
		if m, kept := next.Find(old.ID); !kept || old.Voter && !m.Voter {
			add(pb.ConfChangeRemoveNode, old.ID)
		}
	}
	return cc
}

// ParseChange reads the data of a log entry that ChangeTo made.
func ParseChange(data []byte) (*pb.ConfChangeV2, Roster, error) {
	cc := new(pb.ConfChangeV2)
	if err := proto.Unmarshal(data, cc); err != nil {
		return nil, nil, err
	}
	in := packed.NewReader(cc.GetContext())
	next := Read(in)
	return cc, next, in.Finish()
}

// Append appends the roster's encoding to b.
func (r Roster) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(r)))
	for _, m := range r {
		b = packed.AppendUints(b, m.ID, uint64(m.Address), uint64(m.Replaces))
		b = packed.AppendBools(b, m.Voter, m.WasVoter)
	}
	return b
}

// Read is the inverse of Append.
func Read(in *packed.Reader) Roster {
	var r Roster
	for range in.UpTo(maxMembers) {
		m := Member{ID: in.Uint(), Address: addr.Locator(in.Uint()), Replaces: addr.Locator(in.Uint()),
			Voter: in.Bool(), WasVoter: in.Bool()}
		if _, twice := r.Find(m.ID); twice || m.ID == raft.None || raft.IsLocalMsgTarget(m.ID) {
			in.Failf("bad member id %x", m.ID)
			return nil
		}
		r = append(r, m)
	}
	return r
}

const maxMembers = 64
