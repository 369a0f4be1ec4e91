package sqlite

import (
	"bytes"
	"slices"
)

// These are the beginnings of SQLite's structures of the same names.
type (
	unixFile struct {
		Methods, VFS, Inode uint64
		FD                  int32
		Lock                uint8
		_                   [19]byte
		Unused, Path        uint64
	}
	unixUnusedFd struct {
		FD   int32
		_    int32
		Next uint64
	}
	unixInodeInfo struct {
		ID ID
		_  [24]byte
		// Unused is elsewhere in old versions, whose spare descriptors only make the search longer.
		Unused uint64
	}
	ioMethods struct {
		Version int32
		_       int32
		Close   uint64
	}
	vfs struct {
		Version, FileSize int32
		_                 int64
		Next, Name        uint64
	}
)

const reservedLock = 2

// A connection is the unixFile of a database.
type connection struct {
	at uint64
	fd int
	// record is zero if it is wrong, or if the VFS takes no POSIX locks and so keeps none.
	record uint64
	// wrong says that its record has another ID than its descriptor.
	wrong bool
	// spares are closed connections' descriptors, which stay open while the process has a lock.
	spares []int
	// inGo says that this SQLite has been translated to Go.
	inGo bool
	busy bool
}

// connection reports whether there is one at an address. SQLite clears each as it closes it, so none is left in free memory.
func (m *memory) connection(at uint64, files map[int]File) (connection, bool) {
	f := load[unixFile](m, at)
	c := connection{at: at, fd: int(f.FD)}
	file, wanted := files[c.fd]
	if !wanted || !isPointer(f.Unused) || load[unixUnusedFd](m, f.Unused).FD != f.FD || !m.isUnix(f.VFS) {
		return c, false
	}
	if c.busy = f.Methods == 0; c.busy || f.Inode == 0 { // the methods are set last, once it has its record
		return c, true
	}
	inode := load[unixInodeInfo](m, f.Inode)
	if c.wrong = inode.ID != file.ID; c.wrong {
		return c, true
	}
	for next := inode.Unused; isPointer(next); {
		spare := load[unixUnusedFd](m, next)
		if files[int(spare.FD)].ID != file.ID || slices.Contains(c.spares, int(spare.FD)) {
			break
		}
		c.spares, next = append(c.spares, int(spare.FD)), spare.Next
	}
	// A function of Go's points to the address of its code.
	c.record, c.inGo = f.Inode, m.isCode(load[uint64](m, load[ioMethods](m, f.Methods).Close))
	c.busy = c.inGo && !file.Logged && m.awaitsJournal(at, f)
	return c, true
}

// isUnix reports whether a VFS is one of SQLite's for Unix, or a copy that has been registered in front of those.
func (m *memory) isUnix(at uint64) bool {
	const most = 64
	for i := 0; i < most && isPointer(at); i++ {
		v := load[vfs](m, at)
		if v.Version < 1 || v.FileSize < fileSize {
			return false
		} else if load[[4]byte](m, v.Name) == [4]byte([]byte("unix")) {
			return true
		}
		at = v.Next
	}
	return false
}

// awaitsJournal reports whether a connection may write, and has yet to open its journal. It compares IDs just before it does.
// A goroutine may be set aside at that point, where no thread would show it.
func (m *memory) awaitsJournal(at uint64, f unixFile) bool {
	const longestURI = 2 << 10 // whose parameters follow the path
	if f.Lock < reservedLock && !bytes.Contains(m.read(f.Path, longestURI), []byte("\x00nolock\x00")) {
		return false
	}
	stride := uint64(load[vfs](m, f.VFS).FileSize+word-1) &^ (word - 1)
	journal := load[unixFile](m, at+2*stride) // a pager has its database, its subjournal and its journal in a row
	return journal.Methods == 0 || journal.VFS != f.VFS
}
