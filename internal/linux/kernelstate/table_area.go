package kernelstate

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

var areaTable = table{
	name: "vm_area_struct",
	rules: []rule{
		ignored("vm_start vm_end", "They are the entry's key."),
		exceptBits("vm_flags", always(passingAreaFlags|mayExecute), "The mover tracks writes with two of those bits. The third notes how the area was once charged, and may_execute has the fourth."),
		derived("may_execute", "", "It is that flag, but for a ring's memory, which only some kernels would let a process run.", mayBeCode),
		ignored("flags __vm_flags", "They are other names for vm_flags."),
		followed("vm_file", "mapped file", "It is what the area shows."),
		derived("offset", "vm_pgoff __vm_anon_pgoff_lo __vm_anon_pgoff_hi",
			"Only a file's offset means anything. It is taken at address zero, so that it is the same in areas that could merge.", areaOffset),
		derived("special", "vm_ops vm_private_data", "An area of the kernel's is known by its name. For a file, they are its file system's.", specialArea),
		followed("vm_policy", "mempolicy", "It is what mbind set."),
		derived("name", "anon_name", "It is what PR_SET_VMA set.", areaName),
		carried("anon_vma anon_vma_chain", "They lead to the pages that the process has written."),
		ignored("vm_page_prot", "It follows from the flags, and from the tracking of writes."),
		ignored("vm_userfaultfd_ctx", "The mover tracks writes with it. A userfaultfd of the process's own is a descriptor of unknown type."),
		ignored("vm_mm shared detached", aMember),
		ignored("vm_lock_seq vm_lock", aLock),
		ignored("swap_readahead_info numab_state", statistics),
	},
}

// passingAreaFlags are VM_UFFD_WP, VM_SOFTDIRTY and VM_ACCOUNT.
const passingAreaFlags = 0x1000 | 0x8000000 | 0x100000

// mayExecute is VM_MAYEXEC.
const mayExecute = 0x40

func mayBeCode(s scope) link {
	const mixedMap = 0x10000000
	flags, file, files := s.member("vm_flags"), s.member("vm_file"), s.of("file")
	typer, size := newFileTyper(files), files.size()
	return link{number: func(w *walker, o object) uint64 {
		if address := file.in(o.raw); flags.in(o.raw)&mixedMap != 0 && address != 0 {
			if _, magic := typer.of(w, object{address, w.read(address, size)}); magic == unix.ANON_INODE_FS_MAGIC {
				return 0
			}
		}
		return flags.in(o.raw) & mayExecute
	}}
}

var mappedFileTable = table{
	name: "mapped file", structure: "file", shared: true,
	rest: "No call reaches a file through its mapping. What the mapping may do is in the area's flags.",
	rules: []rule{
		derived("path", "", "A file is known by its name.", mappedPath),
		followed("f_inode", "inode", "It says what kind of file this is."),
		derived("locks", "", "A lock lasts for as long as its file is mapped.", locks),
	},
}

func areaOffset(s scope) link {
	const pageShift = 12
	start, page, file := s.member("vm_start"), s.member("vm_pgoff"), s.member("vm_file")
	return link{number: func(_ *walker, o object) uint64 {
		if file.in(o.raw) == 0 {
			return 0
		}
		return page.in(o.raw) - start.in(o.raw)>>pageShift
	}}
}

func specialArea(s scope) link {
	file, operations, private := s.member("vm_file"), s.member("vm_ops"), s.member("vm_private_data")
	name := s.of("vm_special_mapping").member("name")
	return link{text: func(w *walker, o object) []byte {
		if file.in(o.raw) != 0 || operations.in(o.raw) == 0 {
			return nil
		}
		text := w.cString(w.value(private.in(o.raw), name))
		if len(text) == 0 {
			w.obstacle(Unsupported, "the area is the kernel's, and has no name")
		}
		return text
	}}
}

func areaName(s scope) link {
	pointer, _ := s.optional("anon_name") // It takes CONFIG_ANON_VMA_NAME.
	var name place
	if pointer.Width != 0 {
		name = s.of("anon_vma_name").member("name")
	}
	return link{text: func(w *walker, o object) []byte {
		address := pointer.in(o.raw)
		return w.once("area name", address, func() []byte { return w.cString(name.address(address)) })
	}}
}

// mappedPath gives the name by which the process knows the file. An overlay maps the file of one of its layers.
func mappedPath(s scope) link {
	// FMODE_BACKING moved down a bit in Linux 6.14, and in some later releases of 6.12, and another flag took its place.
	// Only a layer's file also lies on a mount that no namespace has.
	const backing = 1<<24 | 1<<25
	mode, own, overlaid, paths := s.member("f_mode"), s.member("f_path"), s.of("backing_file").member("user_path"), newPathReader(s)
	sharedMemory := sharedMemoryNamer(s)
	return link{text: func(w *walker, o object) []byte {
		path := paths.resolve(w, own.bytes(o.raw))
		if name := sharedMemory(w, o, path); name != nil {
			return name
		}
		if mode.in(o.raw)&backing != 0 && bytes.HasPrefix(path.name, []byte(unmounted)) {
			path = paths.resolve(w, w.read(overlaid.address(o.address), int(own.Width/8)))
		}
		if path.nameless && string(path.name) == ringName { // It is known by its descriptor.
			return fmt.Appendf(nil, "%s %d", ringName, w.originalOf(o.address))
		}
		if path.nameless && string(path.name) == aioName { // Its context has its address.
			return path.name
		}
		return path.named(w)
	}}
}

// sharedMemoryNamer returns what describes the file behind anonymous shared memory, a System V segment, a memfd or a deleted file of a
// tmpfs, and gives nil for any other. Which areas show the same one is among a snapshot's shares.
func sharedMemoryNamer(s scope) func(w *walker, file object, path resolvedPath) []byte {
	const isKernels = 1 << 9 // This is S_PRIVATE.
	inode, typer := s.of("inode"), newFileTyper(s)
	flags, size, number := inode.member("i_flags"), inode.member("i_size"), inode.member("i_ino")
	mode, user, group := inode.member("i_mode"), inode.member("i_uid"), inode.member("i_gid")
	return func(w *walker, file object, path resolvedPath) []byte {
		if !path.nameless {
			return nil
		}
		at := typer.inode.in(file.raw)
		if _, magic := typer.of(w, file); magic != unix.TMPFS_MAGIC {
			return nil
		}
		switch {
		case bytes.HasPrefix(path.name, []byte("memfd:")): // A deleted file's name starts with a slash.
			return fmt.Appendf(nil, "%s of %d bytes", path.name, w.value(at, size))
		case bytes.HasPrefix(path.name, []byte("/")) && typer.isNameless(w, file):
			return fmt.Appendf(nil, "%s of %d bytes, with mode %#o and owner %d:%d", path.marked(), w.value(at, size), w.value(at, mode), w.value(at, user), w.value(at, group))
		case w.value(at, flags)&isKernels == 0:
			return nil
		case string(path.name) == "dev/zero":
			return fmt.Appendf(nil, "shared memory of %d bytes", w.value(at, size))
		case bytes.HasPrefix(path.name, []byte("SYSV")):
			return fmt.Appendf(nil, "segment %d (%s) of %d bytes", w.value(at, number), path.name, w.value(at, size))
		}
		return nil
	}
}
