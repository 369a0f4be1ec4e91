package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Only a file's last bytes are written beyond far, so the holes there are as old as the file.
// Files stay under 1 MiB, for containers-deleted-file-stops-its-moves.
const page, far = 4096, 700 << 10

// A place is a directory to work in. Of a Common one, only the names r0 to r9 are the program's.
type place struct {
	Name, Path    string
	Root          *entry
	Common        bool
	Largest, Most int // a file's size, and the number of names
}

// An entry is one name of a node. It lasts through a rename, as the kernel's does.
type entry struct{ ID int }

// A node is a file of any kind, or shared memory. Its contents are computed. Its Attrs are read back after each change.
type node struct {
	Kind     uint32
	Data     []byte       // or a link's target
	Solid    map[int]bool // the pages that need not be holes
	Reserved bool
	Mapped   bool // ever; even a read may then fill a hole
	Kids     map[string]*entry
	Attrs    attrs
	Past     []string
	posix    [4]int16 // the process's locks, from byte 100
}

type attrs struct {
	Mode, UID, GID uint32
	Time           syscall.Timespec
	Extended       string
}

// A name is where a walk found a node.
type name struct {
	*node
	entry      *entry
	path, base string
	dir        *name
	place      *place
}

// A handle is an open descriptor.
type handle struct {
	*node
	entry     *entry
	place     *place
	fd, flags int
	at        int
	flock     int16
	ofd       [4]int16
}

const unlocked, shared, exclusive = 0, 1, 2

var handles []*handle

func (h *handle) path() string { return fmt.Sprint("/proc/self/fd/", h.fd) }

func attrsOf(path string, follow bool) (attrs, syscall.Stat_t) {
	var s syscall.Stat_t
	stat := syscall.Lstat
	if follow {
		stat = syscall.Stat
	}
	if err := stat(path, &s); err != nil {
		fail("%s: %v", path, err)
	}
	a, buf := attrs{Mode: s.Mode, UID: s.Uid, GID: s.Gid, Time: s.Mtim}, make([]byte, page)
	if s.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		for _, key := range slices.Sorted(strings.SplitSeq(string(buf[:get(syscall.Listxattr(path, buf))]), "\x00")) {
			if key != "" && key != "security.selinux" {
				a.Extended += fmt.Sprintf("%s=%x ", key, buf[:get(syscall.Getxattr(path, key, buf))])
			}
		}
	}
	return a, s
}

func (n *node) changed(path string) {
	n.Attrs, _ = attrsOf(path, strings.HasPrefix(path, "/proc/"))
	n.Past = append(n.Past[max(len(n.Past)-5, 0):], fmt.Sprint(account.Steps, ":", doing))
}

func newNode(kind uint32) *node {
	return &node{Kind: kind, Solid: map[int]bool{-1: true}, Kids: map[string]*entry{}}
}

func register(n *node) *entry {
	account.LastID++
	account.Nodes[account.LastID] = n
	return &entry{account.LastID}
}

// adopt begins the account with what the places hold.
func adopt(places []string) {
	var scan func(path string, common bool) *entry
	scan = func(path string, common bool) *entry {
		a, _ := attrsOf(path, false)
		n := newNode(a.Mode & syscall.S_IFMT)
		switch n.changed(path); {
		case n.Kind == syscall.S_IFREG:
			n.write(0, get(os.ReadFile(path)))
		case n.Kind == syscall.S_IFLNK:
			n.Data = []byte(get(os.Readlink(path)))
		case !common:
			for _, e := range get(os.ReadDir(path)) {
				n.Kids[e.Name()] = scan(path+"/"+e.Name(), false)
			}
		}
		return register(n)
	}
	for _, text := range places {
		p := &place{Largest: 280_000, Most: 40}
		if p.Name, p.Path, _ = strings.Cut(text, "="); slices.Contains(skipped, "@"+p.Name) || slices.ContainsFunc(account.Places, func(o *place) bool { return o.Name == p.Name }) {
			continue
		}
		if p.Common = strings.HasPrefix(p.Name, "common"); p.Name == "tiny" {
			p.Largest, p.Most = 6000, 4
		}
		must(os.MkdirAll(p.Path, 0o755))
		p.Root = scan(p.Path, p.Common)
		account.Places = append(account.Places, p)
	}
}

func (p *place) names(kinds ...uint32) (found []*name) {
	var walk func(*name)
	walk = func(n *name) {
		if kinds == nil || slices.Contains(kinds, n.Kind) {
			found = append(found, n)
		}
		for _, base := range slices.Sorted(maps.Keys(n.Kids)) {
			walk(n.child(base))
		}
	}
	walk(&name{node: account.Nodes[p.Root.ID], entry: p.Root, path: p.Path, place: p})
	return found
}

// child has no node if the name is free.
func (n *name) child(base string) *name {
	c := &name{entry: n.Kids[base], path: n.path + "/" + base, base: base, dir: n, place: n.place}
	if c.entry != nil {
		c.node = account.Nodes[c.entry.ID]
	}
	return c
}

func (n *name) check() { n.node.check(n.path, n.place, n.dir == nil && n.place.Common) }

// some returns a name, once it has been compared: the operation might hide what is wrong.
func (p *place) some(kinds ...uint32) *name {
	n := pick(p.names(kinds...)...)
	if n != nil {
		n.check()
	}
	return n
}

func (p *place) slot() *name { return p.some(syscall.S_IFDIR).child(fmt.Sprint("r", rng.Intn(8))) }

func (n *name) set(e *entry) {
	if n.dir.Kids == nil {
		n.dir.Kids = map[string]*entry{}
	}
	if n.dir.Kids[n.base] = e; e == nil {
		delete(n.dir.Kids, n.base)
	}
}

func (n *node) resize(size int) {
	n.Reserved = n.Reserved && size <= len(n.Data)
	n.Data = append(n.Data[:min(size, len(n.Data))], make([]byte, max(size-len(n.Data), 0))...)
	maps.DeleteFunc(n.Solid, func(i int, _ bool) bool { return i*page >= size })
	for _, r := range slices.Concat(regions, childRegions) {
		for i := range r.pages {
			if r.node == n && (r.first+i)*page >= size {
				r.pages[i].own = nil
			}
		}
	}
}

func (n *node) write(at int, data []byte) {
	if at+len(data) > len(n.Data) {
		n.resize(at + len(data))
	}
	copy(n.Data[at:], data)
	for i := at / page; i*page < at+len(data); i++ {
		n.Solid[i] = true
	}
}

func (n *node) close(fd int) { must(syscall.Close(fd)); n.posix = [4]int16{} }

func difference(has, want []byte) string {
	first, count := -1, 0
	for i := range min(len(has), len(want)) {
		if has[i] != want[i] {
			if count++; first < 0 {
				first = i
			}
		}
	}
	if first < 0 {
		return fmt.Sprintf("%d bytes in place of %d", len(has), len(want))
	}
	return fmt.Sprintf("%d wrong bytes from %d on (%.4x in place of %.4x)", count, first, has[first:], want[first:])
}

func (n *node) check(path string, p *place, common bool) syscall.Stat_t {
	wrong := func(format string, args ...any) {
		fail("%s has %s, after %v", path, fmt.Sprintf(format, args...), n.Past)
	}
	a, s := attrsOf(path, strings.HasPrefix(path, "/proc/"))
	if n.Kind == syscall.S_IFDIR && skips("dir-time", p) || p == nil {
		a.Time = n.Attrs.Time
	}
	if s.Nlink == 0 && skips("deleted-attrs", p) {
		a.Extended, a.Time = n.Attrs.Extended, n.Attrs.Time
	}
	if a != n.Attrs && !common {
		wrong("%+v in place of %+v", a, n.Attrs)
	}
	switch n.Kind {
	case syscall.S_IFLNK:
		if has := get(os.Readlink(path)); has != string(n.Data) {
			wrong("the target %q in place of %q", has, n.Data)
		}
	case syscall.S_IFDIR:
		var has []string
		for _, e := range get(os.ReadDir(path)) {
			if !common || len(e.Name()) == 2 && e.Name()[0] == 'r' {
				has = append(has, e.Name())
			}
		}
		if want := slices.Sorted(maps.Keys(n.Kids)); !slices.Equal(has, want) {
			wrong("the names %v in place of %v", has, want)
		}
	case syscall.S_IFREG:
		var fd int
		if i := slices.IndexFunc(handles, func(h *handle) bool { return h.node == n }); n.posix != [4]int16{} { // which a close would drop
			fd = handles[i].fd
			defer syscall.Seek(fd, get(syscall.Seek(fd, 0, io.SeekCurrent)), io.SeekStart)
		} else {
			fd = get(syscall.Open(path, syscall.O_RDONLY, 0))
			defer n.close(fd)
		}
		has := make([]byte, s.Size)
		if has = has[:get(syscall.Pread(fd, has, 0))]; !bytes.Equal(has, n.Data) {
			wrong("%s", difference(has, n.Data))
		}
		if n.Reserved && s.Nlink > 0 && s.Blocks*512 < s.Size && !skips("reserved", p) {
			wrong("room for %d bytes of the %d reserved", s.Blocks*512, s.Size)
		}
		const seekData = 3
		for at := int64(0); !n.Mapped && s.Nlink > 0 && !skips("holes", p); at += page {
			var err error
			if at, err = syscall.Seek(fd, at, seekData); err != nil {
				break
			} else if !n.Solid[int(at/page)] && (at >= far || !skips("late-holes", p)) {
				wrong("no hole at %d", at)
			}
		}
	}
	return s
}

func (h *handle) check() {
	what := fmt.Sprintf("descriptor %d (%s)", h.fd, get(os.Readlink(h.path())))
	defer func() {
		if r := recover(); r != nil {
			fail("%s: %v", what, r)
		}
	}()
	h.node.check(h.path(), h.place, false)
	if at := get(syscall.Seek(h.fd, 0, io.SeekCurrent)); int(at) != h.at {
		fail("it is at %d in place of %d", at, h.at)
	}
	const kept = syscall.O_ACCMODE | syscall.O_APPEND | syscall.O_NOATIME | syscall.O_NONBLOCK
	if flags := int(get(call(syscall.SYS_FCNTL, uintptr(h.fd), syscall.F_GETFL))); flags&kept != h.flags&kept {
		fail("it has the flags %#o in place of %#o", flags, h.flags)
	}
	var has handle
	for line := range strings.Lines(string(get(os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", h.fd))))) {
		if f := strings.Fields(line); f[0] == "lock:" {
			mode := map[string]int16{"READ": shared, "WRITE": exclusive}[f[4]]
			if f[2] == "FLOCK" {
				has.flock = mode
			} else if f[2] == "OFDLCK" {
				for i := get(strconv.Atoi(f[7])); i <= get(strconv.Atoi(f[8])); i++ {
					has.ofd[i] = mode
				}
			}
		}
	}
	var posix [4]int16
	for i := range posix {
		l := syscall.Flock_t{Type: syscall.F_WRLCK, Start: int64(100 + i), Len: 1}
		must(syscall.FcntlFlock(uintptr(h.fd), ofdGet, &l))
		posix[i] = int16(slices.Index(lockTypes, l.Type))
	}
	if has.flock != h.flock || has.ofd != h.ofd || posix != h.posix {
		fail("its flock, open-file and fcntl locks are %v %v %v in place of %v %v %v, after %v", has.flock, has.ofd, posix, h.flock, h.ofd, h.posix, h.Past)
	}
}

func checkFiles() {
	inodes, links, alive := map[*node]syscall.Stat_t{}, map[*node]uint64{}, map[int]bool{}
	for _, p := range account.Places {
		all := p.names()
		for _, n := range all {
			links[n.node]++
			alive[n.entry.ID] = true
		}
		for _, n := range all {
			s := n.node.check(n.path, p, n.dir == nil && p.Common)
			if first, ok := inodes[n.node]; ok && first.Ino != s.Ino || n.Kind != syscall.S_IFDIR && uint64(s.Nlink) != links[n.node] {
				fail("%s has %d links in place of %d, or is parted from one, after %v", n.path, s.Nlink, links[n.node], n.Past)
			}
			inodes[n.node] = s
		}
	}
	maps.DeleteFunc(account.Nodes, func(id int, _ *node) bool { return !alive[id] })
	for _, h := range handles {
		h.check()
		_, s := attrsOf(h.path(), true)
		if first, ok := inodes[h.node]; ok && first.Ino != s.Ino {
			fail("descriptor %d (%s) is parted from its file, after %v", h.fd, get(os.Readlink(h.path())), h.Past)
		}
		inodes[h.node] = s
	}
}

// mayGo reports whether a name may be removed, without a state that is to be left out.
func (n *name) mayGo() bool {
	if n.node == nil {
		return true
	}
	var held, byName bool
	for _, h := range handles {
		held, byName = held || h.node == n.node, byName || h.entry == n.entry
	}
	for _, r := range slices.Concat(regions, childRegions) {
		held, byName = held || r.node == n.node, byName || r.entry == n.entry
	}
	last := !slices.ContainsFunc(n.place.names(), func(o *name) bool { return o.node == n.node && o.entry != n.entry })
	return !(held && last && (skips("deleted", n.place) || n.dir.dir != nil && skips("deleted-below", n.place)) || byName && !last && skips("other-name", n.place))
}

func (n *name) remove() {
	for _, base := range slices.Sorted(maps.Keys(n.Kids)) {
		n.child(base).remove()
	}
	if len(n.Kids) == 0 && n.mayGo() {
		must(os.Remove(n.path))
		n.set(nil)
		n.dir.changed(n.dir.path)
	}
}

func making(kind uint32, create func(path string, n *node) error) func(*place) {
	return func(p *place) {
		if to := p.slot(); to.node == nil && len(p.names()) < p.Most {
			n := newNode(kind)
			must(create(to.path, n))
			to.set(register(n))
			n.changed(to.path)
			to.dir.changed(to.dir.path)
		}
	}
}

// writing changes a file through a descriptor that is open already, or through one for the occasion.
func writing(change func(p *place, n *node, fd int)) func(*place) {
	return func(p *place) {
		if h := pick(handles...); h != nil && h.flags&(syscall.O_RDWR|syscall.O_APPEND) == syscall.O_RDWR && (h.place == p || h.place == nil && rng.Intn(8) == 0) {
			h.check()
			change(p, h.node, h.fd)
			h.changed(h.path())
		} else if n := p.some(syscall.S_IFREG); n != nil {
			fd := get(syscall.Open(n.path, syscall.O_RDWR, 0))
			change(p, n.node, fd)
			n.close(fd)
			n.changed(n.path)
		}
	}
}

func setting(change func(n *name) error, kinds ...uint32) func(*place) {
	return func(p *place) {
		if n := p.some(kinds...); n != nil && (n.dir != nil || !p.Common) {
			if err := change(n); err != syscall.ENODATA && err != syscall.ENOSPC {
				must(err)
			}
			n.changed(n.path)
		}
	}
}

func (p *place) offset() int { return rng.Intn(p.Largest) &^ pick(0, 0, page-1, 1<<16-1) }
func (p *place) length() int {
	return min(pick(1+rng.Intn(100), page, 1<<16, 1+rng.Intn(p.Largest/3)), p.Largest/3)
}

func allocate(fd int, mode uint32, at, length int) error {
	for {
		if err := syscall.Fallocate(fd, mode, int64(at), int64(length)); err != syscall.EINTR {
			return err
		}
	}
}

func renaming(flags uintptr) func(*place) {
	return func(p *place) {
		from, to := p.some(), p.slot()
		if flags != 0 {
			to = p.some()
		}
		if from.dir == nil || to.dir == nil || from.node == to.node || flags == 0 && !to.mayGo() {
			return
		}
		if skips("rename-dir", p) && (from.Kind == directory || to.node != nil && to.Kind == directory) {
			return
		}
		from.dir.check()
		err := rename(from.path, to.path, flags)
		if slices.Contains([]error{syscall.EINVAL, syscall.EISDIR, syscall.ENOTDIR, syscall.ENOTEMPTY, syscall.EXDEV}, err) {
			return
		}
		must(err)
		if from.set(nil); flags != 0 {
			from.set(to.entry)
		}
		to.set(from.entry)
		from.dir.changed(from.dir.path)
		to.dir.changed(to.dir.path)
		from.changed(to.path)
	}
}

const ofdGet, ofdSet = 36, 37

var lockTypes = []int16{unlocked: syscall.F_UNLCK, shared: syscall.F_RDLCK, exclusive: syscall.F_WRLCK}

func locking(lock func(h *handle, i int, mode int16) (*int16, error)) func(*place) {
	return func(p *place) {
		if h := pick(handles...); h != nil && h.place == p {
			h.check()
			mode := pick[int16](unlocked, shared, exclusive)
			if held, err := lock(h, rng.Intn(4), mode); err == nil {
				*held = mode
			} else if err != syscall.EAGAIN && err != syscall.EBADF {
				must(err)
			}
		}
	}
}

func accessList() []byte {
	b := binary.LittleEndian.AppendUint32(nil, 2)
	for _, tag := range []uint32{1, 2, 4, 0x10, 0x20} { // the owner, a user, the group, the mask and others
		b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, tag|uint32(rng.Intn(8))<<16), uint32(1000+rng.Intn(3)))
	}
	return b
}

const regular, directory = syscall.S_IFREG, syscall.S_IFDIR

var fileOperations = []operation{
	{"create", 10, making(regular, func(path string, _ *node) error { return os.WriteFile(path, nil, 0o644) })},
	{"mkdir", 3, making(directory, func(path string, _ *node) error { return os.Mkdir(path, 0o755) })},
	{"mkfifo", 1, making(syscall.S_IFIFO, func(path string, _ *node) error { return syscall.Mkfifo(path, 0o640) })},
	{"symlink", 2, making(syscall.S_IFLNK, func(path string, n *node) error {
		n.Data = fmt.Append(nil, "r", rng.Intn(8))
		return os.Symlink(string(n.Data), path)
	})},
	{"link", 4, func(p *place) {
		if from, to := p.some(regular, syscall.S_IFLNK, syscall.S_IFIFO), p.slot(); from != nil && to.node == nil && len(p.names()) < p.Most {
			if from.Kind == syscall.S_IFIFO && skips("link-pipe", p) {
				return
			}
			must(os.Link(from.path, to.path))
			to.set(&entry{from.entry.ID})
			to.dir.changed(to.dir.path)
			from.changed(to.path)
		}
	}},
	{"remove", 5, func(p *place) {
		if n := p.some(); n.dir != nil && (len(n.Kids) == 0 || rng.Intn(3) == 0) {
			n.dir.check()
			n.remove()
		}
	}},
	{"rename", 8, renaming(0)},
	{"exchange", 3, renaming(2)},
	{"write", 16, writing(func(p *place, n *node, fd int) {
		at, data := p.offset(), noise(p.length())
		n.write(at, data[:get(syscall.Pwrite(fd, data, int64(at)))])
	})},
	{"sparse", 1, writing(func(p *place, n *node, fd int) {
		if data := noise(10); p.Name != "tiny" {
			n.write(far+200_000, data[:get(syscall.Pwrite(fd, data, far+200_000))])
		}
	})},
	{"truncate", 5, writing(func(p *place, n *node, fd int) {
		if size := p.offset(); size >= len(n.Data) || !n.isMapped() || !skips("beyond-end", p) {
			must(syscall.Ftruncate(fd, int64(size)))
			n.resize(size)
		}
	})},
	{"punch", 4, writing(func(p *place, n *node, fd int) {
		at, length := p.offset(), p.length()
		must(allocate(fd, 3, at, length))
		clear(n.Data[min(at, len(n.Data)):min(at+length, len(n.Data))]) // a large folio may keep the pages solid
		n.Reserved = false
	})},
	{"reserve", 1, writing(func(p *place, n *node, fd int) {
		if len(n.Data) > far {
			return
		}
		n.resize(max(len(n.Data), p.offset(), 1))
		must(allocate(fd, 0, 0, len(n.Data)))
		n.write(0, n.Data)
		n.Reserved = true
	})},
	{"chmod", 2, setting(func(n *name) error {
		mode := uint32(rng.Intn(0o10000))
		if skips("sticky", n.place) {
			mode &^= syscall.S_ISVTX
		}
		return syscall.Chmod(n.path, mode)
	}, regular, directory, syscall.S_IFIFO)},
	{"chown", 2, setting(func(n *name) error { return syscall.Lchown(n.path, pick(0, 1000, 1001), pick(0, 1000, 1001)) })},
	{"times", 2, setting(func(n *name) error {
		t := syscall.NsecToTimespec(pick(1e18, rng.Int63n(2e18)))
		return syscall.UtimesNano(n.path, []syscall.Timespec{t, t})
	}, regular, directory, syscall.S_IFIFO)},
	{"xattr", 3, setting(func(n *name) error {
		if key := pick("user.a", "user.b"); rng.Intn(3) > 0 {
			return syscall.Setxattr(n.path, key, noise(rng.Intn(12)), 0)
		} else {
			return syscall.Removexattr(n.path, key)
		}
	}, regular, directory)},
	{"acl", 2, setting(func(n *name) error {
		key := "system.posix_acl_access"
		if n.Kind == directory {
			key = pick(key, "system.posix_acl_default")
		}
		if rng.Intn(2) == 0 {
			return syscall.Removexattr(n.path, key)
		}
		return syscall.Setxattr(n.path, key, accessList(), 0)
	}, regular, directory)},
	{"open", 3, func(p *place) {
		if n := p.some(regular); n != nil && len(handles) < 24 {
			n.close(get(syscall.Open(n.path, syscall.O_RDWR, 0))) // so that it is no longer the image's
			flags := pick(syscall.O_RDONLY, syscall.O_RDWR, syscall.O_RDWR, syscall.O_RDWR|syscall.O_APPEND) | pick(0, syscall.O_NOATIME, syscall.O_NONBLOCK)
			handles = append(handles, &handle{node: n.node, entry: n.entry, place: p, fd: get(syscall.Open(n.path, flags, 0)), flags: flags})
		}
	}},
	{"close", 2, func(*place) {
		if h := pick(handles...); h != nil {
			h.check()
			must(errors.Join(syscall.Flock(h.fd, syscall.LOCK_UN), syscall.FcntlFlock(uintptr(h.fd), ofdSet, &syscall.Flock_t{Type: syscall.F_UNLCK})))
			h.close(h.fd)
			handles = slices.DeleteFunc(handles, func(o *handle) bool { return o == h })
		}
	}},
	{"append", 16, func(p *place) {
		if h := pick(handles...); h != nil && h.place == p && h.flags&syscall.O_RDWR != 0 && max(h.at, len(h.Data)) < 2*p.Largest {
			if h.check(); h.flags&syscall.O_APPEND != 0 {
				h.at = len(h.Data)
			}
			data := noise(p.length())
			h.write(h.at, data[:get(syscall.Write(h.fd, data))])
			h.at += len(data)
			h.changed(h.path())
		}
	}},
	{"seek", 1, func(*place) {
		if h := pick(handles...); h != nil {
			h.check()
			h.at = int(get(syscall.Seek(h.fd, int64(rng.Intn(len(h.Data)+100)), io.SeekStart)))
		}
	}},
	{"flock", 5, locking(func(h *handle, _ int, mode int16) (*int16, error) {
		must(syscall.Flock(h.fd, syscall.LOCK_UN))
		h.flock = unlocked
		return &h.flock, syscall.Flock(h.fd, syscall.LOCK_NB|[]int{syscall.LOCK_UN, syscall.LOCK_SH, syscall.LOCK_EX}[mode])
	})},
	{"ofd-lock", 5, locking(func(h *handle, i int, mode int16) (*int16, error) {
		return &h.ofd[i], syscall.FcntlFlock(uintptr(h.fd), ofdSet, &syscall.Flock_t{Type: lockTypes[mode], Start: int64(i), Len: 1})
	})},
	{"fcntl-lock", 10, locking(func(h *handle, i int, mode int16) (*int16, error) {
		if h.isMapped() && skips("lock-and-map", h.place) {
			return nil, syscall.EAGAIN
		}
		return &h.posix[i], syscall.FcntlFlock(uintptr(h.fd), syscall.F_SETLK, &syscall.Flock_t{Type: lockTypes[mode], Start: int64(100 + i), Len: 1})
	})},
}
