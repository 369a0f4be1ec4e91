package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// A name is an entry that a round mirrors.
type name struct {
	entry
	channel *channel
	use     use
	mine    bool // the task changes it, or may
	// compared says that it is not copied: the target must have its equal.
	compared bool
	// optional says that it is a log which the program has never opened, so the target may keep its own.
	optional bool
	// kept is the last round that had nothing to do for it.
	kept uint64
}

// A fileKey is the same for all the hard links of a file that a task could have made.
type fileKey struct {
	inode
	mount uint64
	kind  uint32
	// optional makes a file new once the program opens it, since the target may have dropped what was sent.
	optional bool
}

func (n *name) key() fileKey { return fileKey{n.inode, n.mount, n.kind(), n.optional} }

func (n *name) flags(sent *copied) flags {
	return flagIf(sent == nil, flagFresh) | flagIf(n.optional, flagOptional)
}

// keep reports whether a name is as the target has it, and no other can depend on it. Nearly all are.
func (p *pass) keep(n *name) bool {
	if !n.isRegular() || n.links != 1 {
		return false
	}
	old, c := p.names[n.path], p.files[n.key()]
	if old == nil || old.key() != n.key() || c == nil || c.links != 1 || !p.unchanged(c, n.status) {
		return false
	}
	*old = *n
	old.kept, c.kept = p.rounds, p.rounds
	return true
}

// withoutContradictions drops a name that was found absent or no directory, if another look has found a region there.
func withoutContradictions(names []*name) []*name {
	roots := map[string]bool{}
	for _, n := range names {
		if n.rel == "" && n.mode != 0 {
			roots[n.path] = true
		}
	}
	return slices.DeleteFunc(names, func(n *name) bool { return (n.mode == 0 || n.channel.flags.has(flagPartial)) && roots[n.path] })
}

// mirror sends the difference between what the target has and the names of a scan.
func (p *pass) mirror(names []*name) error {
	names = withoutContradictions(slices.DeleteFunc(names, p.keep))
	now, wanted := make(map[string]*name, len(names)), map[fileKey]*name{}
	for _, n := range names {
		now[n.path], wanted[n.key()] = n, n
	}
	// homes has a name that the target keeps for each file.
	homes, stale := map[fileKey]*name{}, map[string]*name{}
	for path, old := range p.names {
		if old.kept == p.rounds && wanted[old.key()] == nil { // a scan may meet a file twice, if that is renamed meanwhile
			continue
		} else if n := now[path]; old.kept == p.rounds || n != nil && (n.key() == old.key() && p.sameLink(n) || n.isDir() && old.isDir()) {
			homes[old.key()] = old
		} else {
			stale[path] = old
		}
	}
	var parked []*name
	for _, old := range stale { // a file that was renamed need not be sent again
		c, key := old.channel, old.key()
		if n := wanted[key]; old.isRegular() && homes[key] == nil && n != nil && n.channel == c && old.rel != "" {
			homes[key] = &name{entry: entry{rel: movePrefix + rand.Text()}, channel: c}
			p.link(homes[key], old)
			parked = append(parked, homes[key])
		}
	}
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(stale))) {
		if old := stale[path]; old.mode != 0 && !old.channel.silent && !old.isRefilledBy(now[path]) {
			p.put(old.channel, message{op: opRemove, flags: flagIf(old.optional, flagOptional), path: old.rel})
		}
		delete(p.names, path)
	}
	maps.DeleteFunc(p.files, func(key fileKey, c *copied) bool { return c.kept != p.rounds && homes[key] == nil })
	for key := range p.mappings {
		if p.files[key] == nil { // or a deleted file would keep its room
			p.unmap(key)
		}
	}
	updated := map[fileKey]bool{}
	for _, n := range names {
		if n.channel.silent {
			continue
		}
		err := p.send(n, homes, updated)
		if displaced(err) && !p.final {
			continue
		}
		if err := p.refuse(n.channel, err); err != nil {
			return err
		}
	}
	for _, n := range parked {
		p.put(n.channel, message{op: opRemove, path: n.rel})
	}
	return nil
}

// isRefilledBy reports whether a private tree that is one file has been replaced by another, as a log is at its greatest size.
// The target's runtime has its own file open, so that stays, and is given the new contents as in the first round.
func (n *name) isRefilledBy(now *name) bool {
	return n.rel == "" && n.channel.flags.has(flagPrivate) && n.isRegular() && now != nil && now.isRegular()
}

// sameLink reports whether a symbolic link or a device is what it was. A new one often gets the old one's inode.
func (p *pass) sameLink(n *name) (same bool) {
	c := p.files[n.key()]
	if c == nil || n.kind() != unix.S_IFLNK || p.unchanged(c, n.status) {
		return c == nil || c.rdev == n.rdev
	}
	_ = n.channel.at(n.rel, func(s spot) error {
		target, err := s.readlink()
		same = err == nil && target == c.target
		return nil
	})
	return same
}

func (p *pass) link(n, to *name) {
	p.put(n.channel, message{op: opLink, path: n.rel, other: to.rel, offset: to.channel.number})
}

// send brings one name up to date.
func (p *pass) send(n *name, homes map[fileKey]*name, updated map[fileKey]bool) error {
	key, old := n.key(), p.names[n.path]
	switch {
	case n.compared && old == nil && n.optional:
		p.put(n.channel, message{op: opExpect, names: []string{n.rel}})
		return nil
	case n.compared && old == nil:
		return p.sendHash(n)
	case n.mode == 0:
		if old == nil {
			p.put(n.channel, message{op: opRemove, path: n.rel})
		}
		p.names[n.path] = n
		return nil
	case n.isDir():
		return p.sendDir(n, old)
	}
	if home := homes[key]; home != nil {
		if old == nil {
			p.link(n, home)
		}
		p.names[n.path] = n
	}
	c := p.files[key]
	if updated[key] || c != nil && p.unchanged(c, n.status) {
		return nil
	}
	send := p.sendNode
	if n.isRegular() {
		send = p.sendFile
	}
	if err := n.channel.at(n.rel, func(s spot) error { return send(n, s, c) }); err != nil {
		return err
	}
	p.names[n.path], homes[key], updated[key] = n, n, true
	return nil
}

// sendDir sends even one that has just gone, since what it held may be found again.
func (p *pass) sendDir(n, old *name) error {
	p.names[n.path] = n
	known := old != nil && old.exact == n.exact
	if c := p.files[n.key()]; known && old.inode == n.inode && c != nil && p.unchanged(c, n.status) {
		n.xattrs, n.chattr = old.xattrs, old.chattr
		return nil
	}
	err := n.channel.at(n.rel, func(s spot) (err error) {
		dir, err := s.open(unix.O_DIRECTORY)
		if err != nil {
			return err
		}
		if n.xattrs, err = pinOf(int(dir.Fd()), s.path).xattrs(); err == nil {
			n.chattr, err = flagsToSend(dir)
		}
		return cmp.Or(err, dir.Close())
	})
	if !known || !old.equal(n.attrs) {
		p.put(n.channel, message{op: opDir, flags: flagIf(n.exact, flagExact), path: n.rel, attrs: n.attrs})
	}
	p.files[n.key()] = &copied{status: n.status, settled: err == nil && p.isOld(n.status)}
	return err
}

func (p *pass) sendNode(n *name, s spot, old *copied) error {
	c := new(copied)
	if err := s.pinned(n.kind(), func(node pin, now status) (err error) {
		c.status, c.settled = now, p.isOld(now)
		if c.xattrs, err = node.xattrs(); err == nil && n.kind() == unix.S_IFLNK {
			c.target, err = node.readlink()
		}
		return err
	}); err != nil {
		return err
	}
	if c.inode != n.inode || c.rdev != n.rdev || old != nil && old.target != c.target {
		return errOvertaken
	}
	if old == nil || !old.equal(c.attrs) {
		p.put(n.channel, message{op: opNode, flags: n.flags(old), path: n.rel, other: c.target, attrs: c.attrs})
	}
	p.files[n.key()] = c
	return nil
}

// openScanned opens the file that a scan found, and returns its present status.
func openScanned(n *name, s spot) (*os.File, status, error) {
	f, err := s.open(unix.O_RDONLY)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, status{}, obstacle("wait until it is given up", "there is a lease on %s", s.path)
	} else if errors.Is(err, unix.ENXIO) {
		return nil, status{}, errOvertaken
	} else if err != nil {
		return nil, status{}, err
	}
	now, err := fstat(f)
	if err == nil && (now.inode != n.inode || !now.isRegular()) {
		err = errOvertaken
	}
	if err != nil {
		return nil, status{}, errors.Join(err, f.Close())
	}
	return f, now, nil
}

func (p *pass) sendFile(n *name, s spot, old *copied) error {
	if old != nil && n.mayBeCopiedUp() { // which is asked first, since a descriptor keeps to the file that it found
		defer p.unmap(n.key())
	}
	f, now, err := openScanned(n, s)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	c, err := p.newCopy(n, f, now)
	if err != nil {
		return err
	}
	now = c.status
	if c.xattrs, err = pinOf(int(f.Fd()), s.path).xattrs(); err != nil {
		return err
	}
	if c.chattr, err = flagsToSend(f); err != nil {
		return err
	}
	if n.channel.inMemory && !p.final && now.size >= chunkSize {
		defer p.deletions.guardOpen(f)()
	}
	opened := false
	put := func(m message) {
		if !opened {
			opened = true
			p.put(n.channel, message{op: opFile, flags: n.flags(old) | flagIf(n.mine, flagMine), path: n.rel, offset: now.stored, attrs: c.attrs})
		}
		p.put(n.channel, m)
	}
	var compared verdicts
	if old == nil {
		c.blocks = map[int64]*block{}
	} else {
		c.blocks, c.reserved, compared = old.blocks, old.reserved, p.compare(n, f, old, now)
	}
	err = p.sendBlocks(n.channel, f, c, compared, put)
	if opened || old == nil || !old.equal(c.attrs) || !slices.Equal(c.reserved, old.reserved) {
		whole := len(c.reserved) > 0 && c.reserved[0].start < now.size && now.stored >= uint64(now.size)
		put(message{op: opClose, flags: flagIf(whole, flagReserved), offset: uint64(c.contents()), data: c.reserved.pack()})
	}
	p.files[n.key()] = c
	if err != nil || p.task.Cold || n.channel.inMemory {
		return err
	}
	return checkWritten(f, s.path)
}

const remedySync = "have the task sync the file, or move it cold"

// checkWritten follows the reading of a file. If the disk has failed a write that nobody has heard of, the read may have given older
// contents, and the task's fsync on the target would confirm those. The task need not have the file open.
func checkWritten(f *os.File, path string) error {
	owed, err := inodes.DebtsOf(int(f.Fd()))
	if owed.FailedWrite != 0 {
		return obstacle(remedySync, "the disk has failed to write %s (%v), and the task would never learn of that after a move", path, owed.FailedWrite)
	}
	return err
}

func (p *pass) sendHash(n *name) error {
	if old, ok := p.hashed[n.path]; ok && old.inode == n.inode && old.ctime == n.ctime || n.channel.done() {
		return nil
	}
	return n.channel.at(n.rel, func(s spot) error {
		f, now, err := openScanned(n, s)
		if err != nil {
			return err
		}
		defer func() { _ = f.Close() }()
		sum, err := hashOf(p.ctx, f)
		if err == nil {
			p.put(n.channel, message{op: opSame, path: n.rel, attrs: now.attrs, data: sum})
			p.hashed[n.path] = now
		}
		return err
	})
}

func hashOf(ctx context.Context, f *os.File) ([]byte, error) {
	h := sha256.New()
	for ctx.Err() == nil {
		if _, err := io.CopyN(h, f, 16<<20); errors.Is(err, io.EOF) {
			return h.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}
