package sqlite

import "slices"

// These are the beginnings of SQLite's structures of the same names.
type (
	unixFile struct {
		Methods, VFS, Inode uint64
		FD                  int32
		_                   [20]byte
		Unused              uint64
	}
	unixUnusedFd struct {
		FD   int32
		_    int32
		Next uint64
	}
	unixInodeInfo struct {
		ID ID
		_  [24]byte
		// Unused is the first of these, and in old versions the second.
		Unused [2]uint64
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

// A connection is the unixFile of a database.
type connection struct {
	at uint64
	fd int
	// record is zero if it is wrong, or if the VFS takes no POSIX locks and so keeps none.
	record uint64
	// wrong says that its record has another ID than its descriptor.
	wrong    bool
	recorded ID
	// spares are closed connections' descriptors, which stay open while the process has a lock.
	spares []int
	// goCloser is the address of unixClose, if this SQLite has been translated to Go.
	goCloser uint64
	busy     bool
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
	if c.recorded, c.wrong = inode.ID, inode.ID != file.ID; c.wrong {
		return c, true
	}
	for _, next := range inode.Unused {
		for isPointer(next) {
			spare := load[unixUnusedFd](m, next)
			if files[int(spare.FD)].ID != file.ID || slices.Contains(c.spares, int(spare.FD)) {
				break
			}
			c.spares, next = append(c.spares, int(spare.FD)), spare.Next
		}
	}
	c.record = f.Inode
	if code := load[uint64](m, load[ioMethods](m, f.Methods).Close); m.isCode(code) { // a function of Go's points to its code's address
		c.goCloser = code
	}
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
