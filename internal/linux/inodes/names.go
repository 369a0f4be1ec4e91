package inodes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// A nameReader walks the kernel's cache of names, in which each directory has a list of its children.
type nameReader struct {
	peek.Reader
	ofFile, parent, name, nameLength []peek.Field
	// first leads from a directory to its list, and next from a child to the rest. Each link points at a child's own.
	first, next []peek.Field
}

var loadNameReader = sync.OnceValues(func() (r nameReader, err error) {
	b := peek.NewBuilder()
	r = nameReader{
		ofFile: b.Find("file", "f_path.dentry"), parent: b.Find("dentry", "d_parent"),
		name: b.Find("dentry", "d_name.name"), nameLength: b.Find("dentry", "d_name.len"),
		first: b.Find("dentry", "d_children.first", "d_subdirs.next"), next: b.Find("dentry", "d_sib.next", "d_child.next"), // Linux 6.8 renamed them.
	}
	for _, way := range [][]peek.Field{r.ofFile, r.parent, r.name, r.nameLength, r.first, r.next} {
		if way == nil {
			return r, errors.New("this kernel keeps its cache of names in an unknown form")
		}
	}
	r.Reader, err = peek.NewReader()
	return r, err
})

// CachedNames returns the paths, relative to a directory, that the kernel has in its cache below it, with those that it knows to
// be absent. It stops at about a limit, and asks no file server. Other processes may change the cache meanwhile.
func CachedNames(dir string, limit int) ([]string, error) {
	c, err := loadCounter()
	if err != nil {
		return nil, err
	}
	r, err := loadNameReader()
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	defer func() { _ = unix.Close(fd) }()
	a, err := c.ask(fd)
	if err != nil {
		return nil, err
	}
	top, err := r.Follow(a.File, r.ofFile)
	if err != nil {
		return nil, err
	}
	return r.below(top, "", map[uint64]bool{}, limit), nil
}

// below skips the entries that it has seen, since a rename during the walk could make it go round for ever.
func (r nameReader) below(dir uint64, prefix string, seen map[uint64]bool, limit int) (all []string) {
	for _, child := range r.children(dir, limit) {
		if len(seen) >= limit {
			break
		}
		name := r.nameOf(child)
		if name == "" || seen[child] {
			continue
		}
		seen[child] = true
		name = path.Join(prefix, name)
		all = append(append(all, name), r.below(child, name, seen, limit)...)
	}
	return all
}

// children takes no lock, so it begins again if a child has left the list under it.
func (r nameReader) children(dir uint64, limit int) (all []uint64) {
	const tries = 10
	for range tries {
		more, isWhole := r.followList(dir, limit)
		all = append(all, more...)
		if isWhole {
			break
		}
	}
	return all
}

// followList goes to twice the limit, since some entries may give no name.
func (r nameReader) followList(dir uint64, limit int) (all []uint64, isWhole bool) {
	head, seen := dir+uint64(r.first[0].Offset), map[uint64]bool{}
	link, err := r.Follow(dir, r.first)
	for err == nil && link != 0 && link != head && len(all)/2 < limit { // Before Linux 6.8 the list is a ring.
		child := link - uint64(r.next[0].Offset)
		link, err = r.Follow(child, r.next)
		parent, _ := r.Follow(child, r.parent) // A failure gives zero.
		if parent != dir || seen[child] {
			return all, false
		}
		all, seen[child] = append(all, child), true
	}
	return all, err == nil
}

// nameOf returns nothing for an entry that cannot be read because it has been freed.
func (r nameReader) nameOf(entry uint64) string {
	const word, longest = 8, 1024 // FUSE allows more than NAME_MAX.
	at, _ := r.Follow(entry, r.name)
	length, _ := r.Follow(entry, r.nameLength)
	if length > longest {
		return ""
	}
	var name []byte
	for len(name) < int(length) {
		piece, err := r.Follow(at, []peek.Field{{Offset: int32(len(name)), Size: int32(min(word, int(length)-len(name)))}})
		if err != nil {
			return ""
		}
		name = binary.NativeEndian.AppendUint64(name, piece)
	}
	return string(name[:length])
}
