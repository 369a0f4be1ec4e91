//go:build amd64

package standby

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/peek"
)

// An open file that several processes have is made once, by the first of them. The others take it from there in the freeze.
// Files that can only be made together, as the ends of a pipe are, have one maker too. It has those that it lacks as its guests,
// under spare numbers, until they have been taken.

// fileHolders has the maker of each of a tree's open files, by its address. It is nil for a lone process.
type fileHolders map[uint64]madeFile

// A madeFile is a descriptor in a maker's standby.
type madeFile struct {
	maker *Source
	fd    int
}

// A guest is a file that only another process has.
type guest struct {
	holder *Source
	record fileRecord
	fd     int
}

// holderKind chooses the makers, in the rounds that have observations.
type holderKind struct{}

func (holderKind) receiveAll(*StandbyTree) error { return nil }

func (holderKind) sendAll(tree *SourceTree) error {
	earlier := tree.holders
	if tree.holders = nil; len(tree.all) == 1 {
		return nil
	}
	if !tree.observer.isDue {
		tree.holders = earlier
		return nil
	}
	tree.holders = make(fileHolders, len(earlier))
	for address, made := range earlier { // Such a standby keeps its sockets until the next round.
		if made.maker.failure != nil && slices.Contains(tree.all, made.maker) {
			tree.holders[address] = made
		}
	}
	live := slices.DeleteFunc(slices.Clone(tree.all), func(s *Source) bool { return s.failure != nil })
	for _, s := range live { // A given stream cannot be made, so its holder comes first.
		tree.holders.add(s, func(f *kernelstate.File) bool { return s.observation.keeps(f.FD) })
	}
	for i := 0; i < len(live) && tree.frozen; i++ { // A set's watches on signalfds hear the signals of its maker.
		sets, err := tree.engine.probe.ThreadAt(live[i].process.Address).SignalSets()
		if err != nil {
			return err
		}
		tree.holders.add(live[i], func(f *kernelstate.File) bool { return slices.Contains(sets, f.Address) })
	}
	for _, s := range live {
		tree.holders.add(s, func(*kernelstate.File) bool { return true })
	}
	if !tree.frozen {
		return nil
	}
	return tree.holders.gather(live)
}

// add makes a process the maker of some of its files, unless they have one.
func (holders fileHolders) add(s *Source, wanted func(*kernelstate.File) bool) {
	snapshot, _ := s.observation.await() // Its own descriptorKind reports any obstacle.
	files := snapshot.Files()
	for i := range files {
		if f := &files[i]; holders[f.Address].maker == nil && wanted(f) {
			holders[f.Address] = madeFile{s, f.FD}
		}
	}
}

// joins returns what a file has in common with those that it must be made with.
func (r *fileRecord) joins() []uint64 {
	switch {
	case r.isPipe() || claimsNameless(r):
		return []uint64{r.Inode}
	case r.Magic == unix.SOCKFS_MAGIC && r.Socket.Family == unix.AF_UNIX && r.Socket.UnixPeerFile != 0:
		return []uint64{r.Address, r.Socket.UnixPeerFile}
	}
	return nil
}

// isMadeBy reports whether the file is a Unix socket that a process has paired or listened on, as SO_PEERCRED tells. That process
// may have closed it since, as HAProxy's master does.
func (r *fileRecord) isMadeBy(s *Source) bool {
	return claimsUnix(r) && r.Socket.UnixPeerMaker == s.relative.kin.Identity
}

// gather gives each set of joined files to the process that made them, or else to the first that has any. The processes are frozen.
func (holders fileHolders) gather(all []*Source) error {
	makers := map[uint64]*Source{}
	for _, s := range all {
		for _, f := range s.observation.snapshot.Files() {
			if f.IsTCP() || holders[f.Address] != (madeFile{s, f.FD}) || s.observation.keeps(f.FD) {
				continue
			}
			r := fileRecord{FD: uint64(f.FD), Address: f.Address}
			if err := peek.Call(s.engine.oneFile, &r); err != nil {
				return err
			}
			maker := s
			if at := slices.IndexFunc(all, r.isMadeBy); at >= 0 {
				maker = all[at]
			}
			for _, join := range r.joins() {
				maker = cmp.Or(makers[join], maker)
			}
			for _, join := range r.joins() {
				makers[join] = maker
			}
			if maker != s {
				holders[f.Address] = madeFile{maker, maker.addGuest(s, r)}
			}
		}
	}
	return nil
}

// addGuest returns the number that it will have. That is the lowest which is free, since a table that grows waits for RCU.
func (s *Source) addGuest(holder *Source, r fileRecord) int {
	fd := streamCount
	if len(s.guests) > 0 {
		fd = s.guests[len(s.guests)-1].fd + 1
	}
	for _, f := range s.observation.snapshot.Files() {
		if f.FD == fd {
			fd++
		}
	}
	s.guests = append(s.guests, guest{holder, r, fd})
	return fd
}

// treeHas reports whether any process of the frozen tree has an open file.
func (s *Source) treeHas(address uint64) bool {
	if s.tree.holders != nil {
		return s.tree.holders[address].maker != nil
	}
	return slices.ContainsFunc(s.observation.snapshot.Files(), func(f kernelstate.File) bool { return f.Address == address })
}

// othersFile reports whether another process makes a descriptor's file. A standby has its given streams from its parent.
func (s *Source) othersFile(f *kernelstate.File) (made madeFile, isOthers bool) {
	made = s.tree.holders[f.Address]
	isGiven := s.observation.keeps(f.Original)
	return made, made.maker != nil && made.maker != s && !isGiven
}

// A takenDescriptor leads to the file that another process, named by its own id, has as From.
type takenDescriptor struct {
	FD, Maker, From int
	CloseOnExec     bool
}

// take is add for such a descriptor.
func (k *descriptorSender) take(s *Source, f *kernelstate.File, made madeFile) {
	k.close(f.FD)
	k.sent[f.FD] = sentDescriptor{isOpen: true, original: f.Original, isTaken: true}
	if s.frozen {
		k.message.Taken = append(k.message.Taken, takenDescriptor{f.FD, made.maker.relative.id(), made.fd, f.CloseOnExec})
	}
}

// addGuests reads each through its holder.
func (k *descriptorSender) addGuests(s *Source) error {
	for _, g := range s.guests {
		r := &g.record
		file, err := g.holder.claimOrRefuse(r)
		if err == nil {
			err = file.read(g.holder, r)
		}
		if err != nil {
			return inProcess(g.holder.relative.String(), inKind("descriptors", err))
		}
		d := descriptor{FD: g.fd, Original: g.fd, Flags: r.Flags, File: file, Owner: r.owner(file), Opener: r.Opener, SignalOwner: s.signalOwnerOf(r)}
		k.message.Descriptors, k.message.Guests = append(k.message.Descriptors, d), append(k.message.Guests, g.fd)
		if r.FD = uint64(g.fd); r.isPipe() {
			k.pipes = append(k.pipes, *r)
		}
	}
	if len(s.guests) > 0 {
		slices.SortFunc(k.message.Descriptors, func(a, b descriptor) int { return a.FD - b.FD })
	}
	return nil
}

// take gives the standby those descriptors.
func (k *descriptorReceiver) take(t *Standby, all []takenDescriptor) error {
	if len(all) == 0 {
		return nil
	}
	c, err := openChute(t, t.pid)
	if err != nil {
		return err
	}
	defer c.close()
	spare := streamCount
	for k.table.has(spare) || slices.ContainsFunc(all, func(d takenDescriptor) bool { return d.FD == spare }) {
		spare++
	}
	k.table.move(c.fd, spare)
	c.fd = spare
	k.table.mark(spare, true)
	for some := range slices.Chunk(all, chuteRoom) {
		for _, d := range some {
			if err := k.takeOne(t, c, d); err != nil {
				return err
			}
		}
		if err := t.stub.run(t.pid); err != nil {
			return err
		}
	}
	t.stub.add(unix.SYS_CLOSE, uint64(spare))
	k.table.mark(spare, false)
	return nil
}

func (k *descriptorReceiver) takeOne(t *Standby, c *chute, d takenDescriptor) error {
	maker := t.tree.byID[d.Maker]
	if maker == nil {
		return fmt.Errorf("the stream has a file of process %d, which the tree lacks", d.Maker)
	}
	err := borrow(maker.pidfd, d.From, func(own int) error {
		_, err := c.pass(own)
		return err
	})
	if err != nil {
		return err
	}
	k.table.move(k.table.lowest(0), d.FD)
	k.table.mark(d.FD, true)
	t.changed[d.FD] = true
	if d.CloseOnExec {
		t.stub.add(unix.SYS_FCNTL, uint64(d.FD), unix.F_SETFD, unix.FD_CLOEXEC)
	}
	return nil
}
