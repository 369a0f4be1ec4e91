//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// A mapped file may reach the target late, and be replaced there until the freeze. So anonymous memory holds its areas'
// place, and their pages, for as long as the target's file is unlike the source's. It does so for every shared area until
// the freeze, so that a standby which is given up has not touched a file.
//
// All areas of one open file are mapped together, from one open file. Otherwise they could never merge again, and mremap
// fails across two areas.

// A fileID tells the source's open files apart. A file system may give an inode's number to the next file at once.
type fileID struct {
	Open       uint64 `kernel:"vm_file"`
	Number     uint64 `kernel:"vm_file.f_inode.i_ino"`
	Generation uint64 `kernel:"vm_file.f_inode.i_generation"`
}

// A fileVersion changes when its file is written, renamed or removed.
type fileVersion struct {
	Size    uint64 `kernel:"vm_file.f_inode.i_size"`
	Links   uint64 `kernel:"vm_file.f_inode.i_nlink"`
	Changed uint64 `kernel:"vm_file.f_inode.i_ctime_nsec|vm_file.f_inode.__i_ctime.tv_nsec"`
}

// A mappedFile is what the target must find under a path.
type mappedFile struct {
	Path string
	Size int64
	// Header is a hash of the first page of a program or a library, which has its build's id. It is zero for other files.
	Header uint64
	// Object takes the place of the rest for memory that has no path.
	Object sharedObject
}

// sourceFiles are the files that the source has mapped.
type sourceFiles struct {
	known, earlier map[fileID]sourceFile
	// news has those that the target must be told of in this round, and changed those that have changed during the move.
	news    map[fileID]mappedFile
	changed map[fileID]bool
	// views are this round's areas of shared objects.
	views []sharedView
}

type sourceFile struct {
	mappedFile
	version fileVersion
}

func (f *sourceFiles) beginRound() {
	f.earlier, f.known, f.news = f.known, make(map[fileID]sourceFile, len(f.known)), map[fileID]mappedFile{}
	f.views = nil
	if f.changed == nil {
		f.changed = map[fileID]bool{}
	}
}

// describeLasting is describe, and gives fs.ErrNotExist if a running source has changed the area since its record was read.
func (f *sourceFiles) describeLasting(s *Source, r *areaRecord) error {
	return lastingFailure(s.frozen, func() error {
		err := f.describe(s, r)
		if err != nil && !s.frozen && !hasVanished(err) && !s.stillMaps(r) {
			return fs.ErrNotExist
		}
		return err
	})
}

// stillMaps reports whether an area has the same file as in its record, with as many names.
func (s *Source) stillMaps(r *areaRecord) bool {
	now, err := peek.OfProcess[areaRecord](s.engine.areas, s.pid)
	return err != nil || slices.ContainsFunc(now, func(other areaRecord) bool {
		return other.Start == r.Start && other.File == r.File && other.Version.Links == r.Version.Links
	})
}

// isOfFile reports whether a path leads to an area's file. An overlay may give a file another number than its layer does, but it
// passes on the size and the time.
func (r *areaRecord) isOfFile(path string) bool {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return false
	}
	return status.Ino == r.File.Number || uint64(status.Size) == r.Version.Size && uint64(status.Ctim.Nsec) == r.Version.Changed
}

// describe looks at an area's file. The freeze trusts the last round's path if the file has not changed. A directory that
// has been renamed since then shows when the finished standby is compared.
func (f *sourceFiles) describe(s *Source, r *areaRecord) (err error) {
	if isObject, err := f.describeObject(s, r); isObject || err != nil {
		return err
	}
	if _, done := f.known[r.File]; done {
		return nil
	}
	const queried = 1 << 31 // This is I_CTIME_QUERIED, which any stat sets.
	r.Version.Changed &^= queried
	was, wasKnown := f.earlier[r.File]
	is, link := was, procPath(s.pid, "map_files/%x-%x", r.Start, r.End)
	unchanged := wasKnown && was.version == r.Version
	if !unchanged || !s.frozen {
		if is.Path, err = resolve(s.pid, link); err != nil {
			return err
		}
	}
	if !s.frozen { // Another file may be mapped there by now, or at any moment.
		link = procPath(s.pid, "root%s", is.Path)
		if !r.isOfFile(link) {
			return fs.ErrNotExist
		}
	}
	if !unchanged {
		is.version, is.Size = r.Version, int64(r.Version.Size)
		if is.Header, err = readHeader(link); err != nil {
			return err
		}
		f.changed[r.File] = wasKnown
	}
	f.known[r.File] = is
	if !wasKnown || is.mappedFile != was.mappedFile {
		f.news[r.File] = is.mappedFile
	}
	return nil
}

func readHeader(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, refuse("it has mapped a device")
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	var page [pageSize]byte
	if _, err := file.ReadAt(page[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if !bytes.HasPrefix(page[:], []byte("\x7fELF")) {
		return 0, nil
	}
	return xxhash.Sum64(page[:]), nil
}

// targetFiles are the files that the standby has mapped, or holds places for.
type targetFiles struct {
	all map[fileID]*targetFile
	// edited says that a privately mapped file has changed in place. To truncate one drops the standby's own pages too.
	edited bool
}

type targetFile struct {
	wanted mappedFile
	// found is the file that was last seen under the path, and header is its hash.
	found  fileStamp
	header uint64
	state  mappingState
}

// A fileStamp is zero if there is no regular file.
type fileStamp struct {
	device, number uint64
	size           int64
	changed        unix.Timespec
}

type mappingState int

const (
	placesHeld mappingState = iota
	partlyMapped
	whollyMapped
)

func (f *targetFiles) learn(news map[fileID]mappedFile) {
	if f.all == nil {
		f.all = map[fileID]*targetFile{}
	}
	for id, wanted := range news {
		if f.all[id] == nil {
			f.all[id] = new(targetFile)
		}
		if f.all[id].wanted.Object != wanted.Object && f.all[id].state == whollyMapped { // A memfd has changed its size.
			f.all[id].state = partlyMapped
		}
		f.all[id].wanted = wanted
	}
}

// holdPlace adds the calls that put anonymous memory where an area belongs.
func (f *targetFiles) holdPlace(t *Standby, a area) {
	if file := f.all[a.File]; file.state == whollyMapped {
		file.state = partlyMapped
	}
	a.Flags = a.Flags&(vmAccess|vmKey) | vmNoReserve | vmNoHuge // A huge page would pass for many that the source had written.
	mapArea(t, a, noFile)
}

// settle maps the files that have arrived, and unmaps those that have gone.
func (f *targetFiles) settle(t *Standby) error {
	areas := make(map[fileID][]area, len(f.all))
	for _, a := range t.areas {
		if a.hasFile() {
			areas[a.File] = append(areas[a.File], a)
		}
	}
	maps.DeleteFunc(f.all, func(id fileID, _ *targetFile) bool { return areas[id] == nil })
	root, err := unix.Open(procPath(t.pid, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(root)
	for id, file := range f.all {
		if err := f.settleFile(t, root, file, areas[id]); err != nil {
			return err
		}
	}
	return nil
}

func (f *targetFiles) settleFile(t *Standby, root int, file *targetFile, areas []area) error {
	if file.wanted.Object.Size != 0 {
		if isMapped, err := mapFromZeroDevice(t, file, areas); isMapped || err != nil {
			return err
		}
		return settleObject(t, file, areas)
	}
	if !t.frozen && slices.ContainsFunc(areas, func(a area) bool { return a.isShared() }) {
		return nil
	}
	had := file.found
	isLike := file.look(t.pid, root)
	if t.frozen && !isLike {
		return refuse("this host has no %s, or another of that name", file.wanted.Path)
	}
	f.edited = f.edited || file.state != placesHeld && file.found != had
	if !isLike {
		if file.state == placesHeld {
			return nil
		}
		file.state = placesHeld
		return keepingPages(t, areas, func(a area) { f.holdPlace(t, a) })
	}
	if file.state == whollyMapped && file.found == had {
		return nil
	}
	file.state = whollyMapped
	return mapByPath(t, file.wanted.Path, areas, func(uint64) {})
}

// look reports whether this host's file is like the source's.
func (file *targetFile) look(pid, root int) bool {
	var status unix.Stat_t
	var now fileStamp
	err := unix.Fstatat(root, "."+file.wanted.Path, &status, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG {
		now = fileStamp{status.Dev, status.Ino, status.Size, status.Ctim}
	}
	if err == nil && now != file.found {
		file.header, err = readHeader(procPath(pid, "root%s", file.wanted.Path))
	}
	if err != nil { // It may be replaced at any moment.
		now = fileStamp{}
	}
	file.found = now
	return now != fileStamp{} && now.size == file.wanted.Size && file.header == file.wanted.Header
}

// mapByPath maps some areas again from a new open file, for which prepare may first add calls.
func mapByPath(t *Standby, path string, areas []area, prepare func(fd uint64)) error {
	access := uint64(unix.O_RDONLY)
	if slices.ContainsFunc(areas, func(a area) bool { return a.Flags&vmSharedWrites != 0 }) {
		access = unix.O_RDWR
	}
	fd, err := t.stub.call(t.founder, unix.SYS_OPEN, t.stub.place([]byte(path)), access|unix.O_NONBLOCK)
	if err != nil {
		return err
	}
	prepare(fd)
	if err := keepingAllPages(t, areas, func() { mapPieces(t, areas, int(fd)) }); err != nil {
		return err
	}
	_, err = t.stub.call(t.founder, unix.SYS_CLOSE, fd)
	return err
}

// checkCopies refuses a standby that has lost some of the bytes that the source has written in files' private areas.
func (f *targetFiles) checkCopies(t *Standby, wanted uint64) error {
	if !t.frozen || !f.edited {
		return nil
	}
	spans, err := ownPages(t, slices.DeleteFunc(slices.Clone(t.areas), func(a area) bool { return !a.hasFile() }))
	if err != nil {
		return err
	}
	var has uint64
	for _, s := range spans {
		has += s.Size()
	}
	if has != wanted {
		return refuse("a file was cut short under its private mapping")
	}
	return nil
}
