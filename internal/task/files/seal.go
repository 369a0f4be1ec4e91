package files

import (
	"cmp"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// sealName is the extended attribute in which an arrival's regular file has its own last step, until the journal is synced.
// That reaches the disk with the file, so after a power cut it proves whose the contents are.
const sealName = "trusted.perch"

// A seal names its file, since a copy may have taken the attribute along.
type seal struct {
	Ino         uint64
	Size, Mtime int64
	Final       bool // as in [Receiver.restamp]
}

func sealOf(file stamp, final bool) seal { return seal{file.ino, file.size, file.mtime.Nano(), final} }

// seal comes before a file is written, and again once it is finished. The journal must have that step.
func (r *Receiver) seal(in *incoming, final bool) error {
	if !in.made || in.place.disk == nil {
		return nil
	}
	file := pinOf(int(in.file.Fd()), in.file.Name())
	value, _ := binary.Append(nil, binary.LittleEndian, sealOf(in.own.stamp, final))
	if in.own.excuse(file, func() error { return unix.Fsetxattr(file.dir, sealName, value, 0) }) != nil {
		return r.journal.sync() // which does as well, but slowly
	}
	in.own.sealed = true
	return nil
}

// excuse keeps a change of seal from looking like an edit. One that another had made before must still show.
func (p *product) excuse(file pin, change func() error) error {
	before, err := statAt(file.dir, "", unix.AT_EMPTY_PATH)
	if err := cmp.Or(err, change()); err != nil || before.ctime != p.ctime {
		return err
	}
	after, err := statAt(file.dir, "", unix.AT_EMPTY_PATH)
	p.ctime = after.ctime
	return err
}

// seal returns the zero value if a file has none of its own.
func (s spot) seal() (has seal, err error) {
	err = s.pinned(unix.S_IFREG, func(file pin, now status) error {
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

// unsealAll must follow a sync of the journal and the files.
func (r *Receiver) unsealAll() (err error) {
	for _, a := range r.arrived {
		if a.own == nil || !a.own.sealed {
			continue
		}
		a.own.sealed = false
		err = cmp.Or(err, unlessDisplaced(a.at(func(s spot) error {
			return s.pinned(unix.S_IFREG, func(file pin, _ status) error { return a.own.excuse(file, file.unseal) })
		})))
	}
	return err
}
