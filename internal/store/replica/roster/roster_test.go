package roster

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"perch.example/perch/addr"
)

// The roster is kept beside Raft's own configuration, so the two must never differ.
func TestRosterAgreesWithRaft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		r := Roster{{ID: 1, Address: 1, Voter: true}, {ID: 2, Address: 2, Voter: true}}
		changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
		var err error
		changer.Tracker.Config, changer.Tracker.Progress, err = confchange.Restore(changer, r.ConfState())
		check(err)
		for id := uint64(3); id < 20; id++ {
			m := rapid.SampledFrom(r).Draw(t, "member")
			next := r.With(Member{ID: id, Address: addr.Locator(id), Replaces: m.Address})
			switch other := rapid.Bool().Draw(t, "other"); {
			case r.Joint():
				next = r.Settled()
			case !m.Voter && other:
				next = r.Without(m.ID)
			case !m.Voter:
				next = r.Swap(m.ID, m.Replaces)
			case other && len(r.Seats()) > 1:
				next = r.Swap(0, m.Address)
			}
			data, err := proto.Marshal(r.ChangeTo(next))
			check(err)
			cc, carried, err := ParseChange(data)
			if check(err); !slices.Equal(carried, next) {
				t.Fatalf("the change carries %v, want %v", carried, next)
			}
			trk := &changer.Tracker
			if autoLeave, joint := cc.EnterJoint(); cc.LeaveJoint() {
				trk.Config, trk.Progress, err = changer.LeaveJoint()
			} else if joint {
				trk.Config, trk.Progress, err = changer.EnterJoint(autoLeave, cc.Changes...)
			} else {
				trk.Config, trk.Progress, err = changer.Simple(cc.Changes...)
			}
			check(err)
			r = next
			check(trk.ConfState().Equivalent(r.ConfState()))

			votes := map[uint64]bool{}
			for _, m := range r {
				votes[m.ID] = rapid.Bool().Draw(t, "vote")
			}
			if got := r.Majority(func(m Member) bool { return votes[m.ID] }); got != (trk.Voters.VoteResult(votes) == quorum.VoteWon) {
				t.Fatalf("Majority is %t for %v in %v", got, votes, r)
			}
		}
	})
}

func FuzzParseChange(f *testing.F) {
	r := Roster{{ID: 1, Address: 1, Voter: true}}
	data, _ := proto.Marshal(r.ChangeTo(r.With(Member{ID: 2, Address: 2})))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, r, err := ParseChange(data)
		if err != nil {
			return
		}
		data, _ = proto.Marshal(Roster{}.ChangeTo(r))
		if _, again, err := ParseChange(data); err != nil || !slices.Equal(again, r) {
			t.Fatalf("%v comes back as %v, %v", r, again, err)
		}
	})
}
