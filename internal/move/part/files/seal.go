package files

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/headroom"
)

// sealName is the extended attribute in which an arrival's file has its own last step, until the journal is synced.
// That reaches the disk before the file's name does, so after a power cut it proves whose the file is.
const sealName = "trusted.perch"

// A seal names its file, since a copy may have taken the attribute along.
type seal struct {
	Ino         uint64
	Size, Mtime int64
	Final       bool // as in [Receiver.restamp]
}

func sealOf(file stamp, final bool) seal { return seal{file.ino, file.size, file.mtime.Nano(), final} }

// seal comes before a file is published. The journal must have that step.
func (r *Receiver) seal(a *arrived, s spot) error {
	if a.place.disk == nil {
		return nil
	}
	if s.pinned(a.attrs.kind(), func(file pin, now status) error {
		value, _ := binary.Append(nil, binary.LittleEndian, sealOf(stampOf(now), true))
		err := a.own.excuse(file, func() error { return unix.Setxattr(file.link, sealName, value, 0) })
		if after, unknown := statAt(file.dir, "", unix.AT_EMPTY_PATH); unknown == nil && after.stored > now.stored {
			r.sealRoom += after.stored - now.stored
		}
		return err
	}) != nil {
		return r.journal.sync() // which does as well, but slowly
	}
	a.own.sealed = true
	return nil
}

// makeRoom takes all its attributes from a sealed file, since its own may fit only alone and in their order.
func (r *Receiver) makeRoom(a *arrived, s spot) error {
	if err := r.journal.sync(); err != nil {
		return err
	}
	bare := a.attrs
	bare.xattrs = nil
	if err := a.unseal(s); err != nil {
		return err
	}
	return s.setAttrs(bare)
}

func (a *arrived) unseal(s spot) error {
	a.own.sealed = false
	return s.pinned(a.attrs.kind(), func(file pin, _ status) error { return a.own.excuse(file, file.unseal) })
}

// excuse keeps a change of seal from looking like an edit. One that another had made before must still show.
func (p *product) excuse(file pin, change func() error) error {
	before, err := statAt(file.dir, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return err
	}
	if err := change(); err != nil || before.ctime != p.ctime {
		return err
	}
	after, err := statAt(file.dir, "", unix.AT_EMPTY_PATH)
	p.ctime = after.ctime
	return err
}

// seal returns the zero value if a file has none of its own.
func (s spot) seal(kind uint32) (has seal, err error) {
	err = s.pinned(kind, func(file pin, now status) error {
		value, err := sized(func(b []byte) (int, error) { return unix.Getxattr(file.link, sealName, b) })
		if _, short := binary.Decode([]byte(value), binary.LittleEndian, &has); short != nil || has.Ino != now.ino {
			has = seal{}
		}
		return s.failed("read the seal of", unlessUnsealed(err))
	})
	return has, unlessDisplaced(err)
}

func unlessUnsealed(err error) error {
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	return err
}

func (s pin) unseal() error {
	return s.failed("unseal", unlessUnsealed(unix.Removexattr(s.link, sealName)))
}

// Nothing reserves room for seals, so they may take only one in sealShare of the bytes that are free.
const sealShare = 16

// limitSeals comes between two files.
func (r *Receiver) limitSeals(p *place) error {
	if r.sealRoom < minRoomClaim || p.disk == nil {
		return nil
	} else if free, err := headroom.Disk(p.stored()); err != nil || r.sealRoom < free/sealShare {
		return err
	}
	return r.syncAndUnseal()
}

// syncAndUnseal syncs the journal and the files, which then need no seals.
func (r *Receiver) syncAndUnseal() (err error) {
	var jobs errgroup.Group
	jobs.Go(r.journal.sync)
	jobs.Go(r.unsynced.sync)
	if err := jobs.Wait(); err != nil {
		return err
	}
	r.sealRoom = 0
	for _, a := range r.arrived {
		if a.own != nil && a.own.sealed {
			err = errors.Join(err, unlessDisplaced(a.at(a.unseal)))
		}
	}
	return err
}
