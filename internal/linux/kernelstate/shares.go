package kernelstate

import "fmt"

// A snapshot is of one process, so it cannot show what that has in common with another. It lists those objects instead. Two trees of
// processes are equal if their snapshots are, and the same names lead to one object in both.

// A Share is an object that another process may have too.
type Share struct {
	// Address is in this kernel. Name is the same in every equal process.
	Address, Name uint64
}

// Shares returns them in no order, if [Options.NotesShares] was set. A snapshot that has been decoded has none.
func (s *Snapshot) Shares() []Share { return s.shares }

// ownedMembers lead from a task to what clone can share, and to its cgroups.
var ownedMembers = [...]string{"mm", "files", "fs", "sighand", "cgroups"}

// The top bits of a name say what it is of. An identity's name has any bits.
const shareClassShift, ofMember, ofDescriptor, ofArea = 48, 1, 2, 3

func (s Share) String() string {
	switch number := s.Name & (1<<shareClassShift - 1); s.Name >> shareClassShift {
	case ofMember:
		return "its " + ownedMembers[number%uint64(len(ownedMembers))]
	case ofDescriptor:
		return fmt.Sprint("descriptor ", number)
	case ofArea:
		return fmt.Sprintf("the memory at %#x", number)
	}
	return "a namespace, a pipe or a socket's peer"
}

// noteShares follows the entries.
func (p *plan) noteShares(w *walker) {
	add := func(address, name uint64) { w.out.shares = append(w.out.shares, Share{address, name}) }
	for i, member := range p.task.owned {
		add(member.in(w.leader.raw), ofMember<<shareClassShift|uint64(i))
	}
	for _, f := range w.out.files {
		if f.Original == f.FD {
			add(f.Address, ofDescriptor<<shareClassShift|uint64(f.FD))
		}
	}
	for address, name := range w.identities {
		add(address, name)
	}
}

// noteSharedArea names a file that is mapped as shared after its first area.
func (p *plan) noteSharedArea(w *walker, area uint64) {
	const mayShare = 0x80 // This is VM_MAYSHARE.
	if w.value(area, p.vma.flags)&mayShare == 0 {
		return
	}
	inode := w.value(w.value(area, p.vma.file), p.file.inode)
	w.once("shared area", inode, func() []byte {
		w.out.shares = append(w.out.shares, Share{inode, ofArea<<shareClassShift | w.value(area, p.vma.start)})
		return nil
	})
}
