package kernelstate

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

var descriptorTable = table{
	name: "descriptor", structure: "file",
	rules: []rule{
		derived("close_on_exec", "", "It is kept in the table of descriptors.", closeOnExec),
		derived("identity", "", "Duplicates share one file, with its offset and flags.", original),
		derived("path", "f_path __f_path", "A file is known by its name, if it is of a kind that has one.", descriptorPath),
		derived("object", "private_data f_op", "What the descriptor leads to depends on its type.", descriptorObject),
		derived("locks", "", "The inode lists every process's locks.", locks),
		followed("f_inode", "inode", "It says what kind of file this is."),
		derived("opener", "f_cred", "A firewall asks who made a socket, and the kernel's own files ask what their opener could do.", opener),
		followed("f_owner", "fown_struct", "It says who gets SIGIO and SIGURG."),
		exceptBits("f_mode", always(hostFileModes), "Those bits say what this host's file system can do, or how the file came to be."),
		derived("f_flags", "f_flags", "A pipe has O_LARGEFILE if it was opened again by name, and has no offset for that to bear on.", openFlags),
		live("f_pos", "Reading and writing move it."),
		ignored("f_ep", "Watches are compared from the side of their sets."),
		ignored("f_security", "The security modules work it out from the opener's labels, and the threads' are compared."),
		ignored("f_mapping f_ra", "They belong to the page cache. FMODE_RANDOM, which is compared, is the only advice that lasts."),
		ignored("f_wb_err", "It is a position among the errors of this host's disk. Package criu refuses a file that is owed one."),
		ignored("f_sb_err", "It is such a position for syncfs. An error in one of the task's own files refuses the move, and others stay behind."),
		ignored("f_pipe", "It overlays a lock, and is a position among a FIFO's writers on this host."),
		ignored("f_count", aCount),
	},
}

// givenTable is for a file that each host's runtime gives the process.
var givenTable = table{
	name: "given", structure: "file", rest: "The file leads to this host's runtime, which has made it.",
	rules: []rule{
		derived("close_on_exec", "", "It is kept in the table of descriptors.", closeOnExec),
		derived("identity", "", "Duplicates share one file, with its flags.", original),
		derived("locks", "", "The inode lists every process's locks.", locks),
		followed("f_owner", "fown_struct", "It says who gets SIGIO."),
		exceptBits("f_flags", always(^uint64(settableFlags)), "The other bits say how the runtime opened the file."),
	},
}

// settableFlags are those that F_SETFL changes.
const settableFlags = unix.O_APPEND | unix.O_NONBLOCK | unix.O_ASYNC | unix.O_DIRECT | unix.O_NOATIME

// hostFileModes are FMODE_CAN_ATOMIC_WRITE, HAS_METADATA, CREATED, CAN_ODIRECT, the two of NONOTIFY, and NOWAIT.
const hostFileModes = 1<<7 | 1<<13 | 1<<20 | 1<<22 | 1<<25 | 1<<26 | 1<<27

var inodeTable = table{
	name: "inode",
	rest: "The inode is the file system's. Its contents and attributes move with the task's files, or are the host's.",
	rules: []rule{
		exceptBits("i_mode", always(0o7777), "Only the type says anything about the descriptor."),
		compared("i_rdev", "It says which device this is."),
	},
}

// namelessTable is for a memfd or a deleted file, which the maker of a copy must make too.
var namelessTable = table{
	name: "nameless inode", structure: "inode", rest: "They are the file system's own.",
	rules: []rule{
		derived("identity", "", "It shows which open files have one inode.", ownIdentity),
		compared("i_mode i_uid i_gid", "No carrier of files takes them."),
		live("i_size", "Writing changes it."),
		carried("i_mapping", "It has the contents. The file's times and seals go with those."),
	},
}

var pidfdTable = table{
	name: "pidfd", structure: "inode", rest: "They are the host's names for the process.",
	rules: []rule{derived("pid", "i_private", "The process knows the other by number.", pidAt("i_private", 0))},
}

var ownerTable = table{
	name: "fown_struct",
	rules: []rule{
		derived("pid", "pid", "The process knows the owner by number.", pidAt("pid", 0)),
		followed("cred", "owner's cred", "It says who may be signalled."),
		ignored("file", aMember),
	},
}

func openFlags(s scope) link {
	const largeFile = 0o100000 // Package unix has libc's value, which is zero.
	flags, typer := s.member("f_flags"), newFileTyper(s)
	return link{number: func(w *walker, o object) uint64 {
		if _, magic := typer.of(w, o); magic == unix.PIPEFS_MAGIC {
			return flags.in(o.raw) &^ largeFile
		}
		return flags.in(o.raw)
	}}
}

func original(scope) link {
	return link{number: func(w *walker, _ object) uint64 { return uint64(w.descriptor.Original) }}
}

func closeOnExec(scope) link {
	return link{number: func(w *walker, _ object) uint64 {
		if w.descriptor.CloseOnExec {
			return 1
		}
		return 0
	}}
}

// strangerTest returns what tells credentials with a wider bound on their capabilities than the process has. Those were
// CRIU's, which the object should never have had, so they are not compared.
func strangerTest(s scope) func(w *walker, cred uint64) bool {
	own, bound := s.of("task_struct").member("cred"), s.of("cred").member("cap_bset")
	return func(w *walker, cred uint64) bool {
		process := own.in(w.leader.raw)
		return cred != process && w.value(cred, bound)&^w.value(process, bound) != 0
	}
}

// opener leads to the credentials of a file's opener, where any call looks at them.
func opener(s scope) link {
	pointer, isStranger := s.member("f_cred"), strangerTest(s)
	typer, whole, ids := newFileTyper(s), s.layout(credTable.name), s.layout(ownerCredTable.name)
	return link{optional: true, children: func(w *walker, o object) {
		cred := pointer.in(o.raw)
		if isStranger(w, cred) {
			return
		}
		switch _, magic := typer.of(w, o); {
		case magic == unix.SOCKFS_MAGIC:
			w.child(ids, cred)
		case showsKernel(magic):
			w.child(whole, cred)
		}
	}}
}

func isSocket(mode uint64) bool { return mode&unix.S_IFMT == unix.S_IFSOCK }

// A fileTyper tells what kind of file a struct file is.
type fileTyper struct{ inode, mode, device, superblock, magic, links place }

func newFileTyper(file scope) fileTyper {
	inode := file.of("inode")
	return fileTyper{
		file.member("f_inode"), inode.member("i_mode"), inode.member("i_rdev"), inode.member("i_sb"), file.of("super_block").member("s_magic"),
		inode.member("i_nlink"),
	}
}

// of returns the type in the file's mode, and the magic number of its file system.
func (t fileTyper) of(w *walker, file object) (format, magic uint64) {
	inode := t.inode.in(file.raw)
	return w.value(inode, t.mode) & unix.S_IFMT, w.value(w.value(inode, t.superblock), t.magic)
}

// isNameless reports whether a regular file has no name left, or never had one.
func (t fileTyper) isNameless(w *walker, file object) bool {
	format, magic := t.of(w, file)
	return format == unix.S_IFREG && storesFiles(magic) && w.value(t.inode.in(file.raw), t.links) == 0
}

func descriptorPath(s scope) link {
	at, typer, paths := s.member("f_path"), newFileTyper(s), newPathReader(s)
	return link{text: func(w *walker, o object) []byte {
		if _, magic := typer.of(w, o); hasNoPaths(magic) {
			return nil
		}
		path := paths.resolve(w, at.bytes(o.raw))
		if !typer.isNameless(w, o) {
			return path.named(w)
		}
		if number := bytes.LastIndex(path.name, []byte("/#")); number >= 0 { // O_TMPFILE names a file after its inode.
			path.name = path.name[:number+len("/#")]
		}
		return path.marked()
	}}
}

func descriptorObject(s scope) link {
	const writable, memoryDevices, minorBits = 2, 1, 20
	private, path, mode, flags := s.member("private_data"), s.member("f_path"), s.member("f_mode"), s.member("f_flags")
	typer, paths, socket, pipe := newFileTyper(s), newPathReader(s), s.layout("socket"), s.layout("pipe_inode_info")
	nameless, pidfd := s.layout(namelessTable.name), s.layout(pidfdTable.name)
	anonymous := map[string]*layout{
		"[eventfd]": s.layout("eventfd_ctx"), "[eventpoll]": s.layout("eventpoll"),
		"[timerfd]": s.layout("timerfd_ctx"), "[signalfd]": s.layout("signalfd_ctx"), "inotify": s.layout(inotifyTable.name),
		ringName: s.layout(ringTable.name),
	}
	return link{children: func(w *walker, o object) {
		address := private.in(o.raw)
		switch format, magic := typer.of(w, o); {
		case flags.in(o.raw)&unix.O_PATH != 0 && !hasNoPaths(magic):
			// It is only a name.
		case magic == unix.SOCKFS_MAGIC && address != 0:
			w.child(socket, address)
		case format == unix.S_IFIFO && address != 0:
			w.child(pipe, address)
		case magic == unix.PID_FS_MAGIC:
			w.child(pidfd, typer.inode.in(o.raw))
		case magic == unix.ANON_INODE_FS_MAGIC:
			name := string(paths.resolve(w, path.bytes(o.raw)).name)
			if anonymous[name] == nil || address == 0 {
				w.obstacle(Unsupported, "no table describes a descriptor of type "+name)
				return
			}
			w.child(anonymous[name], address)
		case format == unix.S_IFCHR && address == 0 && w.value(typer.inode.in(o.raw), typer.device)>>minorBits == memoryDevices:
			// /dev/null and its like keep nothing.
		case typer.isNameless(w, o):
			w.child(nameless, typer.inode.in(o.raw))
		case (format == unix.S_IFREG || format == unix.S_IFDIR) && (storesFiles(magic) || showsKernel(magic) && mode.in(o.raw)&writable == 0):
			// The file system keeps only what it can work out again from the name and the offset.
		default:
			w.obstacle(Unsupported, fmt.Sprintf("no table describes a file of type %#o on a file system of type %#x", format, magic))
		}
	}}
}

func hasNoPaths(magic uint64) bool {
	return magic == unix.SOCKFS_MAGIC || magic == unix.PIPEFS_MAGIC || magic == unix.ANON_INODE_FS_MAGIC || magic == unix.PID_FS_MAGIC
}

func storesFiles(magic uint64) bool {
	const zfs = 0x2fc12fc1
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfs, unix.TMPFS_MAGIC,
		unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.NFS_SUPER_MAGIC,
		unix.CEPH_SUPER_MAGIC:
		return true
	}
	return false
}

// showsKernel is for file systems in which writing to a file can leave state in it, as a trigger for pressure does.
func showsKernel(magic uint64) bool {
	return magic == unix.PROC_SUPER_MAGIC || magic == unix.SYSFS_MAGIC || magic == unix.CGROUP_SUPER_MAGIC || magic == unix.CGROUP2_SUPER_MAGIC
}
