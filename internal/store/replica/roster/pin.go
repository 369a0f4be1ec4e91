package roster

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A Pin says that every commit is on the disks of one bare majority. The zero Pin says nothing.
type Pin struct {
	// Number is above that of every pin which the witnesses had recorded as broken.
	Number uint64
	Phase  PinPhase
	// Members and Witnesses are in order of address.
	Members   []addr.Locator
	Witnesses []Witness
}

// A PinPhase is entered by a log entry, once all of the pin's members have saved the one before.
type PinPhase uint8

// Commits need all of the members in each phase but Unpinned. Only a Sealed pin lets them found an era.
const (
	Unpinned PinPhase = iota
	Proposed
	Sealed
	Ending
)

// A Witness is one process of a router. It keeps its record in memory, so one that has restarted is another witness.
type Witness struct {
	Address addr.Locator
	Process uint64
}

// In returns the pin in another phase.
func (p Pin) In(phase PinPhase) Pin {
	p.Phase = phase
	return p
}

// Names reports whether two pins have the same members and witnesses.
func (p Pin) Names(o Pin) bool {
	return slices.Equal(p.Members, o.Members) && slices.Equal(p.Witnesses, o.Witnesses)
}

// Is reports whether two pins differ at most in their phase.
func (p Pin) Is(o Pin) bool { return p.Number == o.Number && p.Names(o) }

// Has reports whether an address is a member's.
func (p Pin) Has(address addr.Locator) bool { return slices.Contains(p.Members, address) }

// ToBreak is how many witnesses must record that the pin is broken, before anything commits without a member.
// Half will do, since a store that had no pin would go on.
func (p Pin) ToBreak() int { return (len(p.Witnesses) + 1) / 2 }

// ToUse is how many must say that they have no such record. They include two of any that could have broken it, since
// one may have been reverted with its memory. Under three witnesses one alone can break it, so all of them must do.
func (p Pin) ToUse() int { return min(len(p.Witnesses)-p.ToBreak()+2, len(p.Witnesses)) }

// Change returns the log entry that makes p the pin. To Raft it is a change of members that names nobody.
func (p Pin) Change() pb.ConfChangeI { return &pb.ConfChange{Context: p.Append(nil)} }

// ParsePin reads the data of a log entry that Change made.
func ParsePin(data []byte) (Pin, error) {
	change := new(pb.ConfChange)
	if err := proto.Unmarshal(data, change); err != nil {
		return Pin{}, err
	}
	in := packed.NewReader(change.GetContext())
	p := ReadPin(in)
	return p, in.Finish()
}

// Append appends the pin's encoding to b. That of the zero Pin is empty, so a pin comes last in what holds it.
func (p Pin) Append(b []byte) []byte {
	if p.Phase == Unpinned {
		return b
	}
	b = packed.AppendUints(b, p.Number, uint64(p.Phase), uint64(len(p.Members)), uint64(len(p.Witnesses)))
	for _, address := range p.Members {
		b = packed.AppendUints(b, uint64(address))
	}
	for _, w := range p.Witnesses {
		b = packed.AppendUints(b, uint64(w.Address), w.Process)
	}
	return b
}

// ReadPin is the inverse of Append.
func ReadPin(in *packed.Reader) Pin {
	if in.Len() == 0 {
		return Pin{}
	}
	p := Pin{Number: in.Uint(), Phase: PinPhase(in.UpTo(uint64(Ending)))}
	members, witnesses := in.UpTo(maxMembers), in.UpTo(maxMembers)
	for range members {
		p.Members = append(p.Members, addr.Locator(in.Uint()))
	}
	for range witnesses {
		p.Witnesses = append(p.Witnesses, Witness{addr.Locator(in.Uint()), in.Uint()})
	}
	if p.Phase == Unpinned || members == 0 || witnesses == 0 {
		in.Failf("a pin lacks its phase, members or witnesses")
	}
	return p
}
