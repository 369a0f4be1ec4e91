//go:build amd64

package standby

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/move/part/precopy"
)

// A namelessFile is a memfd, a file that has been deleted, or one that was made with O_TMPFILE. No carrier takes it, so its
// contents are sent in the freeze, unless it is a mapped memfd.
type namelessFile struct {
	// Inode tells the source's files apart.
	Inode uint64
	// Opening has the path that it had, or a memfd's name.
	Opening pathFile
	IsMemfd bool
	// IsLinkable says that it may yet be given its first name.
	IsLinkable bool
	Seals      int
	Attributes attributes
	// Contents is for a target of 0.7. Any other gets them as a [streamedFile].
	Contents []extent
	// Reserved is the room that fallocate has set aside, as package files gives it. A target of 0.7 passes over it.
	Reserved []byte
	// Object takes the place of the contents for a mapped memfd.
	Object sharedObject

	// link leads to the source's file, and unsent has the offsets of the contents that must be streamed.
	link   string
	unsent []precopy.Span
	// first is the descriptor that makes the file, if that is another.
	first *descriptor
	// opened is where the standby has been given the object.
	opened int
}

type extent struct {
	Offset int64
	Data   []byte
}

const (
	// mostNamelessBytes takes a few milliseconds of the freeze. CRIU copies a larger file ahead.
	mostNamelessBytes = 4 << 20
	memfdPrefix       = "/memfd:"
	// madeNameless is the bit that O_TMPFILE has besides O_DIRECTORY.
	madeNameless = unix.O_TMPFILE &^ unix.O_DIRECTORY
)

func claimsNameless(r *fileRecord) bool {
	return r.Mode&unix.S_IFMT == unix.S_IFREG && r.Links == 0 && storesFiles(r.Magic) && r.Flags&unix.O_PATH == 0
}

// foresee passes over a descriptor that has been closed since.
func (*namelessFile) foresee(s *Source, r *fileRecord) error {
	const blockSize = 512
	var status unix.Stat_t
	link := procPath(s.pid, "fd/%d", r.FD)
	if unix.Stat(link, &status) != nil || status.Nlink != 0 || status.Blocks*blockSize <= mostNamelessBytes {
		return nil
	}
	if s.tree.mappedMemfd(&status).Memfd.Exists {
		return nil
	}
	name, _ := os.Readlink(link) // The name is only for people.
	return refuse("%s has over %d MiB", name, mostNamelessBytes>>20)
}

func (f *namelessFile) read(s *Source, r *fileRecord) error {
	if err := f.foresee(s, r); err != nil {
		return err
	}
	var status unix.Stat_t
	link := procPath(s.pid, "fd/%d", r.FD)
	name, err := os.Readlink(link)
	if err := errors.Join(err, unix.Stat(link, &status)); err != nil {
		return err
	}
	if !s.tree.company().addNameless(r.Inode, s.tree) {
		return refuse("two of the task's containers have %s", name)
	}
	f.Inode, f.Opening.Path = r.Inode, strings.TrimSuffix(name, deletedMark)
	f.IsMemfd = r.Magic == unix.TMPFS_MAGIC && strings.HasPrefix(name, memfdPrefix)
	if strings.HasPrefix(filepath.Base(name), "#") {
		if f.IsLinkable, err = inodes.IsLinkable(link); err != nil {
			return err
		}
	}
	if f.IsLinkable && r.Flags&madeNameless == 0 {
		return refuse("%s may yet be linked, and has been opened again", name)
	}
	if f.Attributes, err = readAttributes(link, &status); err != nil {
		return err
	}
	if err := f.Opening.readState(s, r); err != nil {
		return err
	}
	f.Object = s.tree.mappedMemfd(&status)
	return f.readContents(link, s.options.StreamsContents)
}

// openAgain gives the mover its own open file, since to look for holes moves an offset.
func openAgain(link string) (*os.File, error) {
	return os.OpenFile(link, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
}

// readContents only lists them if they are to be streamed.
func (f *namelessFile) readContents(link string, isStreamed bool) error {
	f.link = link
	file, err := openAgain(link)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if f.IsMemfd {
		if f.Seals, err = unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil {
			return os.NewSyscallError("fcntl", err)
		}
	}
	if f.Object.Memfd.Exists {
		return checkNoWriteSeal(f.Opening.Path, f.Seals)
	}
	if f.Reserved, err = files.ReservedRoom(file); err != nil {
		return err
	}
	for end, total := int64(0), int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		}
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return err
		}
		if total += end - start; total > mostNamelessBytes { // Its file system has compressed it.
			return refuse("%s has over %d MiB", f.Opening.Path, mostNamelessBytes>>20)
		}
		if isStreamed {
			f.unsent = append(f.unsent, precopy.Span{Start: uint64(start), End: uint64(end)})
			continue
		}
		data := make([]byte, end-start)
		if _, err := io.ReadFull(io.NewSectionReader(file, start, end-start), data); err != nil {
			return err
		}
		f.Contents = append(f.Contents, extent{start, data})
	}
}

// needsName reports whether the file must have a name for a moment.
func (f *namelessFile) needsName(d *descriptor) bool { return !f.IsMemfd && d.Flags&madeNameless == 0 }

// notePassingNames tells the caller of the names that some descriptors' files are about to have.
func (t *Standby) notePassingNames(all []descriptor) (forget func(failed bool), _ error) {
	var paths []string
	for i := range all {
		if f, isNameless := all[i].File.(*namelessFile); isNameless && f.needsName(&all[i]) {
			paths = append(paths, f.Opening.Path)
		}
	}
	if paths == nil || t.options.NoteNames == nil {
		return func(bool) {}, nil
	}
	return t.options.NoteNames(paths)
}

// prepare makes a deleted file under its old name, and removes that at once.
func (f *namelessFile) prepare(t *Standby, d *descriptor) (err error) {
	coming := t.descriptors.table.coming
	for i := 0; &coming[i] != d; i++ {
		if other, isNameless := coming[i].File.(*namelessFile); isNameless && other.Inode == f.Inode {
			f.first = &coming[i]
			return nil
		}
	}
	if f.Object.Memfd.Exists {
		if f.opened, err = openObject(t, f.Object, d); err != nil {
			return err
		}
		return t.openNow(d)
	}
	if !f.needsName(d) {
		return nil
	}
	return t.changeDirectoryOf(f.Opening.Path, func(dir string) error {
		if err := t.openNow(d); err != nil {
			return err
		}
		return os.Remove(dir + "/" + filepath.Base(f.Opening.Path))
	})
}

func (f *namelessFile) open(table *descriptorTable, d *descriptor) int {
	const private = 0o600
	s, path := table.stub, f.Opening.Path
	switch {
	case f.first != nil:
		return table.reopen(f.first.FD, d.Flags)
	case f.Object.Memfd.Exists:
		return f.opened
	case f.IsMemfd:
		return table.create(unix.SYS_MEMFD_CREATE, s.place([]byte(strings.TrimPrefix(path, memfdPrefix))), unix.MFD_ALLOW_SEALING)
	case d.Flags&madeNameless != 0:
		return table.create(unix.SYS_OPEN, s.place([]byte(filepath.Dir(path))), d.Flags|number(!f.IsLinkable)*unix.O_EXCL, private)
	}
	return table.create(unix.SYS_OPEN, s.place([]byte(path)), d.Flags|unix.O_CREAT|unix.O_EXCL, private|unix.S_ISVTX) // See NoteNames.
}

func (f *namelessFile) fill(t *Standby, d *descriptor) error {
	if f.first == nil {
		if err := f.complete(t, d); err != nil {
			return err
		}
	}
	f.Opening.giveState(t.stub, uint64(d.FD))
	return nil
}

func (f *namelessFile) complete(t *Standby, d *descriptor) (err error) {
	link := procPath(t.pid, "fd/%d", d.FD)
	file, err := os.OpenFile(link, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Truncate(f.Opening.Size); err != nil {
		return err
	}
	for _, e := range f.Contents {
		if _, err := file.WriteAt(e.Data, e.Offset); err != nil {
			return err
		}
	}
	if err := files.Reserve(file, f.Reserved); err != nil {
		return err
	}
	if err := f.Attributes.set(link); err != nil || f.Seals == 0 {
		return err
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, f.Seals)
	return os.NewSyscallError("fcntl", err)
}
