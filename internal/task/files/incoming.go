package files

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A file is synced after each writeBehind bytes, while the next arrive. That bounds the memory of its unwritten pages.
const writeBehind = 32 << 20

// An incoming file is the one whose contents are arriving. They are written, or compared if it is borrowed. The zero
// value drops them.
type incoming struct {
	*arrived
	file     *os.File
	mine     bool
	compared int64 // a borrowed file is equal up to here
	unsent   int   // bytes that the disk has not been given
	syncing  errgroup.Group
}

var zeros [blockSize]byte

func (r *Receiver) openFile(p *place, s spot, m message) (err error) {
	if !m.isRegular() {
		return malformed(m)
	}
	in := &incoming{mine: m.flags.has(flagMine)}
	r.file = in
	open := func(flags int) func(spot) error {
		return func(s spot) (err error) {
			in.file, err = s.open(flags)
			return err
		}
	}
	switch {
	case !m.flags.has(flagFresh):
		if in.arrived, err = r.known(s, m); err == nil {
			err = open(unix.O_WRONLY)(s)
		}
	case p.flags.has(flagPrivate) && m.path == "": // the runtime may have mounted this very file
		in.arrived = &arrived{place: p, attrs: m.attrs}
		r.arrived[s.path], err = in.arrived, open(unix.O_WRONLY|unix.O_TRUNC)(s)
	default:
		var occupant *status
		if occupant, err = r.vacateFor(p, s, m); err == nil && occupant != nil {
			if in.arrived, err = r.borrow(p, s, m, *occupant); err != nil {
				return err
			}
			return open(unix.O_RDONLY)(s)
		} else if err == nil {
			in.arrived, err = r.create(p, s, m, stamp{}, open(unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL))
		}
	}
	if err != nil {
		return err
	}
	r.unsynced[s.path] = in.at
	return in.file.Truncate(m.size)
}

// vacateFor frees the name of a regular file, or returns the machine's file there, which may be its equal. An empty one
// that nobody uses gives way to a file that the task writes, since packages make such logs.
func (r *Receiver) vacateFor(p *place, s spot, m message) (*status, error) {
	occupant, err := r.vacate(p, s)
	if err != nil || occupant == nil {
		return nil, err
	}
	mine := m.flags.has(flagMine)
	if mine {
		if err := r.checkUnused(s, *occupant); err != nil {
			return nil, err
		}
		if occupant.isRegular() && occupant.size == 0 {
			if others, err := r.task.Ledger.arriving(); err != nil || others[s.path] {
				return nil, cmp.Or(err, inTheWay(s.path))
			}
			return nil, r.setAside(p, s, *occupant)
		}
	}
	if occupant.size != m.size || !occupant.sameAccess(m.attrs) {
		return nil, mismatch(s.path, mine)
	}
	if mine { // so that two tasks that arrive at once do not both take it
		return occupant, r.journal.add(message{op: opSame, path: s.path})
	}
	return occupant, nil
}

func mismatch(path string, mine bool) error {
	if mine {
		return inTheWay(path)
	}
	return differs(path)
}

func (in *incoming) write(m message) error {
	if in.file == nil {
		return nil
	}
	if m.offset > uint64(in.attrs.size) || int64(len(m.data)) > min(in.attrs.size-int64(m.offset), blockSize) || m.size > blockSize {
		return malformed(m)
	}
	at := int64(m.offset)
	switch {
	case in.borrowed != nil:
		return in.compare(at, m.data)
	case m.op == opHole:
		if unix.Fallocate(int(in.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, m.size) == nil {
			return nil
		}
		m.data = zeros[:min(m.size, in.attrs.size-at)] // the file system has no holes
	}
	if in.unsent += len(m.data); in.unsent >= writeBehind {
		in.unsent = 0
		if err := in.syncing.Wait(); err != nil {
			return err
		}
		in.syncing.Go(in.file.Sync)
	}
	_, err := in.file.WriteAt(m.data, at)
	return err
}

func (in *incoming) reserve() error {
	err := unix.Fallocate(int(in.file.Fd()), 0, 0, in.attrs.size)
	if errors.Is(err, unix.EINTR) {
		return in.reserve()
	} else if err == nil || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	return &os.PathError{Op: "allocate", Path: in.file.Name(), Err: err}
}

func (in *incoming) close() error { return errors.Join(in.syncing.Wait(), in.file.Close()) }

// compare checks that a borrowed file has zeros up to an offset, and then the data.
func (in *incoming) compare(at int64, data []byte) error {
	if at < in.compared {
		return mismatch(in.file.Name(), in.mine)
	}
	var buf []byte
	for end := at + int64(len(data)); in.compared < end; in.compared += int64(len(buf)) {
		want := data
		if in.compared < at {
			want = zeros[:min(at-in.compared, blockSize)]
		}
		buf = slices.Grow(buf[:0], len(want))[:len(want)]
		if _, err := in.file.ReadAt(buf, in.compared); err != nil || !bytes.Equal(buf, want) {
			return mismatch(in.file.Name(), in.mine)
		}
	}
	return nil
}

func (r *Receiver) closeFile(contents digest, reserved bool) error {
	in := r.file
	if r.file = nil; in.file == nil {
		return nil
	}
	if in.borrowed != nil {
		return cmp.Or(in.compare(in.attrs.size, nil), in.file.Close())
	}
	var err error
	if now, _ := fstat(in.file); reserved && now.stored < uint64(in.attrs.size) {
		err = in.reserve()
	}
	if err := errors.Join(err, in.close()); err != nil {
		return err
	}
	in.contents = contents
	return in.at(func(s spot) error { return r.finish(in.arrived, s) })
}
