package kernelstate

import "slices"

// A resolvedPath is a file's name from the top of its mount namespace. That is above the process's own root, so a
// chroot shows, and below where the host keeps a container's files, so that does not.
type resolvedPath struct {
	name []byte
	// nameless says that the file has been deleted or never had a name, as pipes and memfds have not.
	nameless bool
}

// unmounted begins the name of a file on a mount that no namespace has.
const unmounted = "(unmounted)"

type pathReader struct {
	dentrySize                          int
	parent, name, nameLength, hashed    place // in a dentry
	public, root, above, mountpoint, ns place // in a mount
}

func newPathReader(s scope) pathReader {
	dentry, mount := s.of("dentry"), s.of("mount")
	return pathReader{
		dentrySize: dentry.size(), parent: dentry.member("d_parent"), name: dentry.member("d_name.name"),
		nameLength: dentry.member("d_name.len"), hashed: dentry.member("d_hash.pprev"),
		public: mount.member("mnt"), root: mount.member("mnt.mnt_root"), above: mount.member("mnt_parent"),
		mountpoint: mount.member("mnt_mountpoint"), ns: mount.member("mnt_ns"),
	}
}

// resolve takes the bytes of a struct path.
func (r pathReader) resolve(w *walker, path []byte) resolvedPath {
	vfsmount, dentry := place{0, 64}.in(path), place{64, 64}.in(path)
	if vfsmount == 0 || dentry == 0 {
		return resolvedPath{nameless: true}
	}
	return r.climb(w, vfsmount-r.public.address(0), dentry, 0)
}

func (r pathReader) climb(w *walker, mount, dentry uint64, depth int) resolvedPath {
	const deepest, longestName = 4096, 1024
	if known, ok := w.paths[[2]uint64{mount, dentry}]; ok {
		return known
	}
	if depth > deepest || dentry == 0 {
		w.obstacle(Unreadable, "the path does not end")
		return resolvedPath{}
	}
	var path resolvedPath
	raw := w.read(dentry, r.dentrySize)
	parent := r.parent.in(raw)
	if dentry == w.value(mount, r.root) {
		if above := w.value(mount, r.above); above != mount {
			path = r.climb(w, above, w.value(mount, r.mountpoint), depth+1)
		} else if namespace := int64(w.value(mount, r.ns)); namespace <= 0 && namespace > -4096 {
			path.name = []byte(unmounted) // The pointer is null, or an error that stands for the kernel's own mounts.
		}
	} else {
		name := w.read(r.name.in(raw), int(min(r.nameLength.in(raw), longestName)))
		if parent == dentry {
			path = resolvedPath{name: slices.Clone(name), nameless: true}
		} else {
			path = r.climb(w, mount, parent, depth+1)
			path.name = slices.Concat(path.name, []byte("/"), name)
		}
	}
	path.nameless = path.nameless || parent != dentry && r.hashed.in(raw) == 0
	w.paths[[2]uint64{mount, dentry}] = path
	return path
}

// named returns the path's name, and objects if that would not lead another host to the same file.
func (p resolvedPath) named(w *walker) []byte {
	if p.nameless {
		w.obstacle(Unsupported, "the file "+string(p.name)+" is deleted or has no name")
	}
	if len(p.name) == 0 {
		return []byte("/")
	}
	return p.name
}

// marked returns the name of a file that need not have one any more.
func (p resolvedPath) marked() []byte {
	if !p.nameless || p.name == nil {
		return p.name
	}
	return append(slices.Clip(p.name), " (deleted)"...)
}

// pathAt derives the name of a struct path.
func pathAt(member string) derivation {
	return func(s scope) link {
		at, paths := s.member(member), newPathReader(s)
		return link{text: func(w *walker, o object) []byte { return paths.resolve(w, at.bytes(o.raw)).named(w) }}
	}
}
