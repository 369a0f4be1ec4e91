package files

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A file is synced after each writeBehind bytes, while the next arrive. That bounds the memory of its unwritten pages.
const writeBehind = 32 << 20

// An incoming file is the one whose contents are arriving. They are written, or compared with the machine's file of that
// name, or both. The zero value drops them.
type incoming struct {
	*arrived
	file    *os.File
	watch   int   // for other writers
	had     int64 // its size before this round
	unsent  int   // bytes that the disk has not been given
	syncing errgroup.Group

	withheld []string // the paths that it gets once it is whole

	name     string   // in its place
	occupant *status  // of that name
	equal    *os.File // the occupant, if it must be so
	compared int64    // it is, up to here
}

var zeros [blockSize]byte

func (r *Receiver) openFile(p *place, s spot, m message) (err error) {
	if !m.isRegular() {
		return malformed(m)
	}
	in := &incoming{name: m.path}
	r.file = in
	switch {
	case !m.flags.has(flagFresh):
		if was := r.arrived[s.path]; was != nil {
			in.had = was.attrs.size
		}
		if in.arrived, err = r.known(s, m); err == nil {
			err = r.reopen(in)
		}
	case p.flags.has(flagPrivate) && m.path == "": // the runtime may have mounted this very file
		in.arrived = &arrived{place: p, attrs: m.attrs}
		r.arrived[s.path] = in.arrived
		in.file, err = s.open(unix.O_WRONLY | unix.O_TRUNC)
	default:
		err = r.openFresh(in, p, s, m)
	}
	if err != nil {
		return err
	}
	if in.writable = p.flags.letWrite(m.flags.has(flagMine)); in.file == nil {
		return nil
	} else if in.made {
		in.watch, in.own.late = r.watcher.add(in.file, unix.IN_CLOSE_WRITE), r.final
	}
	return in.file.Truncate(m.size)
}

func (r *Receiver) reopen(in *incoming) error {
	if in.made {
		if err := r.withdraw(in); err != nil {
			return err
		}
	}
	return in.at(func(s spot) (err error) {
		if in.file, err = s.open(unix.O_WRONLY); err != nil || !in.made {
			return err
		}
		return r.restamp(s, 0)
	})
}

// openFresh makes a file, or borrows the machine's.
func (r *Receiver) openFresh(in *incoming, p *place, s spot, m message) (err error) {
	writable := p.flags.letWrite(m.flags.has(flagMine))
	if in.occupant, err = r.vacateFor(p, s, writable); err != nil {
		return err
	}
	if has := in.occupant; has != nil {
		// An empty file gives way to one that the task writes, since packages make such logs.
		spare := writable && has.isRegular() && (has.size == 0 || isCompiled(p, s))
		if !spare && (has.size != m.size || !has.sameAccess(m.attrs)) {
			return mismatch(s.path, writable)
		} else if !spare {
			if in.equal, err = s.open(unix.O_RDONLY); err != nil {
				return err
			}
		}
		borrowed := !writable || !spare && isTwin(in.equal, *has, m)
		if writable {
			if err := r.take(s, *has, !borrowed); err != nil {
				return err
			}
		}
		if borrowed {
			in.arrived, err = r.borrow(p, s, m, *has)
			return err
		}
	}
	if err := r.checkMayAdd(p, s); err != nil {
		return err
	} else if in.occupant != nil || p.journalled() && !p.flags.has(flagPartial) {
		in.withheld = []string{s.path}
		if err := r.hide(&s, &m); err != nil {
			return err
		}
	}
	if in.arrived, err = r.create(p, s, m, stamp{}, func(s spot) (err error) {
		in.file, err = s.open(unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL)
		return err
	}); err == nil {
		in.replaces = in.occupant != nil
	}
	return err
}

// isTwin reports whether the machine's file, if its contents are equal, is all that a copy would be. The system's files keep their own times.
func isTwin(f *os.File, has status, want message) bool {
	xattrs, err := pinOf(int(f.Fd()), f.Name()).xattrs()
	roomy := has.stored+has.stored/64+blockSize >= want.offset // file systems differ in what they need for themselves
	return err == nil && has.links == 1 && sameXattrs(xattrs, want.xattrs) && (has.mtime == want.mtime && roomy && flagsOf(f)&keptFlags == want.chattr || withinAny(f.Name(), installedPaths))
}

// take fails unless a file of the machine's can be this task's alone.
func (r *Receiver) take(s spot, has status, replaced bool) error {
	if err := r.checkUnused(s, has, replaced); err != nil || r.arrived[filepath.Dir(s.path)] != nil { // which is claimed
		return err
	}
	if err := r.journal.add(message{op: opSame, path: s.path}); err != nil { // so that two tasks that arrive at once do not both take it
		return err
	}
	if path, err := r.task.Ledger.arriving(map[string]bool{s.path: true}); err != nil || path != "" {
		return cmp.Or(err, inTheWay(s.path))
	}
	return nil
}

// vacateFor frees the name of a regular file, or returns the machine's file there, which may be its equal.
func (r *Receiver) vacateFor(p *place, s spot, writable bool) (*status, error) {
	if _, left := r.left[s.path]; p.flags.has(flagPartial) && (writable || left) {
		u, err := r.users()
		if err != nil {
			return nil, err
		} else if who := u.owner(s.path); writable && who != "" {
			return nil, taken(who, s.path)
		} else if now, err := s.stat(); !writable && err == nil && cmp.Or(u.rival(s.path, now, true), u.holder(now)) != "" {
			return &now, nil // though the task left it, since another reads it too
		}
	}
	return r.vacate(p, s)
}

func mismatch(path string, mine bool) error {
	if mine {
		return inTheWay(path)
	}
	return differs(path)
}

func (in *incoming) write(m message) error {
	if in.arrived == nil {
		return nil
	}
	if m.offset > uint64(in.attrs.size) || int64(len(m.data)) > min(in.attrs.size-int64(m.offset), blockSize) || m.size > blockSize {
		return malformed(m)
	}
	at := int64(m.offset)
	if err := in.compare(at, m.data); err != nil || in.file == nil {
		return err
	}
	if m.op == opHole {
		if unix.Fallocate(int(in.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, m.size) == nil {
			return nil
		}
		m.data = zeros[:min(m.size, in.attrs.size-at)] // the file system has no holes
	}
	if at >= in.had { // or they may only replace others
		if err := in.place.room.Take(uint64(len(m.data))); err != nil {
			return err
		}
	}
	if in.unsent += len(m.data); in.unsent >= writeBehind {
		in.unsent = 0
		if err := in.syncing.Wait(); err != nil {
			return err
		}
		in.syncing.Go(in.file.Sync)
	}
	if err := in.allocate(extent{at, at + int64(len(m.data))}); err != nil {
		return err
	}
	_, err := in.file.WriteAt(m.data, at)
	return err
}

// allocate has the place fill an extent from its first hole on.
func (in *incoming) allocate(e extent) error {
	if in.place.allocate == nil || in.place.disk != nil {
		return nil
	}
	for at := e.start - e.start%pageSize; at < e.end; at += pageSize {
		if data, err := in.file.Seek(at, unix.SEEK_DATA); err != nil || data != at { // SEEK_HOLE would search the whole file
			return in.place.allocate(in.file, at, e.end-at)
		}
	}
	return nil
}

func (in *incoming) reserve(m message) error {
	wanted, err := unpackExtents(m.data)
	if err != nil {
		return malformed(m)
	} else if len(wanted) == 0 && m.flags.has(flagReserved) && in.attrs.size > 0 {
		wanted = extents{{0, in.attrs.size}}
	} else if len(wanted) == 0 {
		return nil
	}
	has, unknown := allocatedIn(in.file, in.place.disk == nil) // a tmpfs would clear those pages
	if wanted = wanted.without(has); unknown == nil && len(m.data) > 0 {
		if err := in.place.room.Take(wanted.size()); err != nil {
			return err
		}
	}
	for _, e := range wanted {
		if err := in.allocate(e); err != nil {
			return err
		}
	}
	return reserve(in.file, wanted)
}

func (in *incoming) close() error {
	err := in.syncing.Wait()
	for _, f := range []*os.File{in.file, in.equal} {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}

// compare checks that a file which must be equal has zeros up to an offset, and then the data.
func (in *incoming) compare(at int64, data []byte) error {
	if in.equal == nil {
		return nil
	} else if at < in.compared {
		return mismatch(in.equal.Name(), in.writable)
	}
	var buf []byte
	for end := at + int64(len(data)); in.compared < end; in.compared += int64(len(buf)) {
		want := data
		if in.compared < at {
			want = zeros[:min(at-in.compared, blockSize)]
		}
		buf = slices.Grow(buf[:0], len(want))[:len(want)]
		if _, err := in.equal.ReadAt(buf, in.compared); err != nil || !bytes.Equal(buf, want) {
			return mismatch(in.equal.Name(), in.writable)
		}
	}
	return nil
}

func (r *Receiver) closeFile(m message) (err error) {
	in := r.file
	if r.file = nil; in.arrived == nil {
		return nil
	}
	defer func() { err = errors.Join(err, in.close()) }()
	if err := in.compare(in.attrs.size, nil); err != nil || in.file == nil {
		return err
	}
	if err := in.reserve(m); err != nil {
		return err
	}
	if err := setFlags(in.file, in.attrs.chattr); err != nil {
		return err
	}
	if err := in.syncing.Wait(); err != nil {
		return err
	}
	if err := in.at(func(s spot) error {
		if err := r.checkUndisturbed(in, s, digest(m.offset)); err != nil {
			return err
		} else if err := r.finish(in.arrived, s); err != nil || len(in.withheld) == 0 {
			return err
		}
		return r.seal(in.arrived, s)
	}); err != nil {
		return err
	}
	if in.occupant != nil {
		if err := r.displace(in.place, in.name, *in.occupant); err != nil {
			return err
		}
	}
	for _, path := range in.withheld {
		if err := atPath(path, r.publish); err != nil {
			return err
		}
	}
	written := in.file
	in.file = nil
	if err := r.unsynced.take(in.place.disk, written); err != nil {
		return err
	}
	return r.limitSeals(in.place)
}

// checkUndisturbed fails if another has written to a file while it was arriving.
func (r *Receiver) checkUndisturbed(in *incoming, s spot, contents digest) error {
	if !in.made {
		return nil
	}
	now, err := s.stat()
	if err != nil || stampOf(now).identity() != in.own.identity() {
		return changedMeanwhile(s.path)
	}
	in.own.contents = contents
	if r.watcher.collect(); r.watcher.quiet[in.watch] && now.size == in.attrs.size {
		return nil
	}
	access, unread := s.accessDigest(now.kind())
	has, err := r.digest(s, now)
	if err := cmp.Or(unread, err); err != nil || has == access+contents && now.size == in.attrs.size {
		return err
	}
	spared := in.own.message(opMade, s.path) // as it was when it was opened
	spared.flags = flagFinal
	path, err := s.path, r.journal.add(spared)
	if len(in.withheld) > 0 && in.occupant == nil {
		path, err = in.withheld[0], errors.Join(err, putBack(r.hidden[in.withheld[0]], in.withheld[0]))
	}
	return errors.Join(changedMeanwhile(path), err)
}
