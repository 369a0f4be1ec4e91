package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"unsafe"
)

// A region is a run of mapped pages. One with no node is private and anonymous.
type region struct {
	node   *node
	entry  *entry
	place  *place
	at     uintptr
	first  int // of the node's pages
	shared bool
	pages  []pageState
	past   []string
}

type pageState struct {
	own  []byte // a private copy, which is never changed in place
	prot int
}

const readWrite = syscall.PROT_READ | syscall.PROT_WRITE

var (
	regions []*region
	// The child is a bare fork, which reads and writes its memory as it is told.
	child        int
	childLine    *os.File
	childRegions []*region
	zeros        [page]byte
)

func (n *node) isMapped() bool {
	return slices.ContainsFunc(slices.Concat(regions, childRegions), func(r *region) bool { return r.node == n })
}

func (r *region) address(i int) uintptr { return r.at + uintptr(i*page) }
func (r *region) bytes(i int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(nil, r.address(i))), page)
}

func (r *region) allows(i, prot int) bool {
	return r.pages[i].prot&prot == prot && (r.node == nil || (r.first+i)*page < len(r.node.Data))
}

// want is short for a file's last page.
func (r *region) want(i int) []byte {
	if own := r.pages[i].own; own != nil {
		return own
	} else if r.node == nil {
		return zeros[:]
	}
	rest := r.node.Data[(r.first+i)*page:]
	return rest[:min(len(rest), page)]
}

func (r *region) checkPage(i int, has []byte, whose string) {
	if want := r.want(i); !bytes.Equal(has[:len(want)], want) {
		var file []string
		if r.node != nil {
			file = r.node.Past
		}
		fail("page %d of %d of %s mapping at %#x (shared %t, own copy %t) has %s, after %v and %v", i, len(r.pages), whose, r.at, r.shared, r.pages[i].own != nil, difference(has[:len(want)], want), r.past, file)
	}
}

func checkMemory() {
	for _, r := range regions {
		for i := range r.pages {
			if r.allows(i, syscall.PROT_READ) {
				doing = "a comparison of " + r.past[0]
				r.checkPage(i, r.bytes(i), "a")
			}
		}
	}
	for line := range bytes.Lines(get(os.ReadFile("/proc/self/maps"))) {
		var from, to uintptr
		var rights string
		fmt.Sscanf(string(line), "%x-%x %s", &from, &to, &rights)
		for _, r := range regions {
			for at := max(from, r.at); at < min(to, r.address(len(r.pages))); at += page {
				if want := []string{"---", "r--", "-w-", "rw-"}[r.pages[(at-r.at)/page].prot]; rights[:3] != want || (rights[3] == 's') != r.shared {
					fail("%#x should be %s (shared %t), but is in %q, after %v", at, want, r.shared, line, r.past)
				}
			}
		}
	}
	checkChild()
}

func checkChild() {
	for _, r := range childRegions {
		for i := 0; i < len(r.pages); i++ {
			from := i
			for i < len(r.pages) && i < from+64 && r.allows(i, syscall.PROT_READ) {
				i++
			}
			if i == from {
				continue
			}
			has := make([]byte, (i-from)*page)
			order(syscall.SYS_WRITE, r.address(from), len(has))
			get(io.ReadFull(childLine, has))
			for j := from; j < i; j++ {
				r.checkPage(j, has[(j-from)*page:], "the child's")
			}
			i--
		}
	}
}

func order(number, at uintptr, size int) {
	o := [3]uintptr{number, at, uintptr(size)}
	get(childLine.Write(unsafe.Slice((*byte)(unsafe.Pointer(&o)), unsafe.Sizeof(o))))
}

var (
	ordered          [3]uintptr
	allSignals, mask = ^uint64(0), uint64(0)
)

// fork's child has no runtime, so it makes only raw calls.
//
//go:nosplit
func fork(line uintptr) uintptr {
	const closeRange, setMask = 436, 2
	syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, setMask, uintptr(unsafe.Pointer(&allSignals)), uintptr(unsafe.Pointer(&mask)), 8, 0, 0)
	if pid, _, _ := syscall.RawSyscall6(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0, 0, 0, 0); pid != 0 {
		syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, setMask, uintptr(unsafe.Pointer(&mask)), 0, 8, 0, 0)
		return pid
	}
	syscall.RawSyscall6(closeRange, 3, line-1, 0, 0, 0, 0)
	syscall.RawSyscall6(closeRange, line+1, 1<<20, 0, 0, 0, 0)
	for {
		if n, _, _ := syscall.RawSyscall6(syscall.SYS_READ, line, uintptr(unsafe.Pointer(&ordered)), 24, 0, 0, 0); n != 24 {
			syscall.RawSyscall6(syscall.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
		}
		for ordered[2] > 0 {
			n, _, errno := syscall.RawSyscall6(ordered[0], line, ordered[1], ordered[2], 0, 0, 0)
			if errno != 0 || n == 0 {
				syscall.RawSyscall6(syscall.SYS_EXIT_GROUP, 1, 0, 0, 0, 0, 0)
			}
			ordered[1], ordered[2] = ordered[1]+n, ordered[2]-n
		}
	}
}

func endChild() {
	if child > 0 {
		childLine.Close()
		for _, err := syscall.Wait4(child, nil, 0, nil); err == syscall.EINTR; {
			_, err = syscall.Wait4(child, nil, 0, nil)
		}
		child, childRegions = 0, nil
	}
}

func rename(from, to string, flags uintptr) error {
	const renameat2, here = 316, ^uintptr(99)
	a, b := get(syscall.BytePtrFromString(from)), get(syscall.BytePtrFromString(to))
	if _, _, errno := syscall.Syscall6(renameat2, here, uintptr(unsafe.Pointer(a)), here, uintptr(unsafe.Pointer(b)), flags, 0); errno != 0 {
		return errno
	}
	return nil
}

const mostRegions = 32

func (r *region) mmap(fd, count int) {
	flags := syscall.MAP_PRIVATE
	if r.shared {
		flags = syscall.MAP_SHARED
	}
	if fd < 0 {
		flags |= syscall.MAP_ANONYMOUS
	}
	if r.node != nil {
		r.node.Mapped = true
	}
	r.at = get(call(syscall.SYS_MMAP, 0, uintptr(count*page), readWrite, uintptr(flags), uintptr(fd), uintptr(r.first*page)))
	r.pages, r.past = slices.Repeat([]pageState{{prot: readWrite}}, count), []string{fmt.Sprint(account.Steps, ":", doing)}
	regions = append(regions, r)
}

func somePages() int { return pick(1+rng.Intn(8), 16+rng.Intn(64), 512+rng.Intn(256)) }

func mappingFile(shared bool) func(*place) {
	return func(p *place) {
		if n := p.some(regular); n != nil && len(n.Data) > 0 && len(regions) < mostRegions {
			fd, count := get(syscall.Open(n.path, syscall.O_RDWR, 0)), (len(n.Data)+page-1)/page
			r := &region{node: n.node, entry: n.entry, place: p, first: pick(0, rng.Intn(count)), shared: shared}
			r.mmap(fd, count-r.first)
			n.close(fd)
		}
	}
}

// onPages gives an operation a part of a region, once that has been compared.
func onPages(do func(r *region, from, to int)) func(*place) {
	return func(*place) {
		r := pick(regions...)
		if r == nil {
			return
		}
		from := pick(0, rng.Intn(len(r.pages)))
		to := pick(len(r.pages), from+1+rng.Intn(len(r.pages)-from))
		for i := from; i < to; i++ {
			if r.pages[i].own != nil && r.allows(i, syscall.PROT_READ) {
				r.checkPage(i, r.bytes(i), "a")
			}
		}
		r.past = slices.Concat(r.past[:1], r.past[max(len(r.past)-4, 1):], []string{fmt.Sprintf("%d:%s(%d-%d)", account.Steps, doing, from, to)})
		do(r, from, to)
	}
}

// store changes a part of a page, by put and in the account.
func (r *region) store(i int, put func(at int, data []byte)) {
	if !r.allows(i, readWrite) || !r.shared && len(r.want(i)) < page {
		return
	}
	want := r.want(i)
	at := rng.Intn(len(want))
	data := noise(1 + rng.Intn(min(len(want)-at, 300)))
	if put(at, data); r.shared {
		copy(want[at:], data)
		return
	}
	r.pages[i].own = slices.Clone(want)
	copy(r.pages[i].own[at:], data)
}

// stored notes the time that a write through a mapping may have given its file.
func (r *region) stored() {
	if !r.shared || r.place == nil {
		return
	}
	for _, n := range r.place.names(regular) {
		if n.node == r.node {
			n.changed(n.path)
			return
		}
	}
	for _, h := range handles {
		if h.node == r.node {
			h.changed(h.path())
		}
	}
}

func (r *region) advise(from, to, advice int) error {
	_, err := call(syscall.SYS_MADVISE, r.address(from), uintptr((to-from)*page), uintptr(advice))
	return err
}

// cut takes a part out of the account, and returns it.
func (r *region) cut(from, to int) *region {
	part := func(from, to int) *region {
		p := *r
		p.at, p.first, p.pages = r.address(from), r.first+from, slices.Clone(r.pages[from:to])
		return &p
	}
	regions = slices.DeleteFunc(append(regions, part(0, from), part(to, len(r.pages))), func(o *region) bool { return o == r || len(o.pages) == 0 })
	return part(from, to)
}

var memoryOperations = []operation{
	{"map-shared", 2, mappingFile(true)},
	{"map-private", 2, mappingFile(false)},
	{"anonymous", 2, func(*place) {
		if len(regions) < mostRegions {
			new(region).mmap(-1, somePages())
		}
	}},
	{"shared-memory", 1, func(*place) {
		if count := somePages(); len(regions) < mostRegions {
			(&region{node: &node{Data: make([]byte, count*page)}, shared: true}).mmap(-1, count)
		}
	}},
	{"memfd", 1, func(*place) {
		if len(regions) >= mostRegions {
			return
		}
		const memfdCreate = 319
		fd, _, _ := syscall.Syscall(memfdCreate, uintptr(unsafe.Pointer(unsafe.StringData("random\x00"))), 0, 0)
		h, count := &handle{node: newNode(regular), fd: int(fd), flags: syscall.O_RDWR}, somePages()
		must(syscall.Ftruncate(h.fd, int64(count*page)))
		h.resize(count * page)
		h.changed(h.path())
		(&region{node: h.node, shared: true}).mmap(h.fd, count)
		if rng.Intn(2) == 0 {
			(&region{node: h.node, shared: rng.Intn(2) == 0 || skips("private-memfd", nil)}).mmap(h.fd, count)
		}
		if len(handles) < 24 && rng.Intn(2) == 0 {
			handles = append(handles, h)
		} else {
			h.close(h.fd)
		}
	}},
	{"store", 24, onPages(func(r *region, from, to int) {
		for i, stride := from, pick(1, 3, 40); i < to; i += stride {
			r.store(i, func(at int, data []byte) { copy(r.bytes(i)[at:], data) })
		}
		r.stored()
	})},
	{"unmap", 3, onPages(func(r *region, from, to int) {
		if rng.Intn(2) == 0 {
			from, to = 0, len(r.pages)
		}
		get(call(syscall.SYS_MUNMAP, r.cut(from, to).at, uintptr((to-from)*page)))
	})},
	{"protect", 3, onPages(func(r *region, from, to int) {
		prot := pick(syscall.PROT_NONE, syscall.PROT_READ, readWrite, readWrite, readWrite)
		get(call(syscall.SYS_MPROTECT, r.address(from), uintptr((to-from)*page), uintptr(prot)))
		for i := from; i < to; i++ {
			r.pages[i].prot = prot
		}
	})},
	{"discard", 2, onPages(func(r *region, from, to int) {
		must(r.advise(from, to, syscall.MADV_DONTNEED))
		for i := from; i < to; i++ {
			r.pages[i].own = nil
		}
	})},
	{"free-shared", 1, onPages(func(r *region, from, to int) {
		if r.shared && r.place == nil && r.allows(to-1, 0) && !slices.ContainsFunc(r.pages[from:to], func(p pageState) bool { return p.prot != readWrite }) {
			must(r.advise(from, to, syscall.MADV_REMOVE))
			clear(r.node.Data[(r.first+from)*page : min((r.first+to)*page, len(r.node.Data))])
		}
	})},
	{"advise", 1, onPages(func(r *region, from, to int) {
		const cold, dontDump, collapse = 20, 16, 25
		_ = r.advise(from, to, pick(syscall.MADV_HUGEPAGE, syscall.MADV_NOHUGEPAGE, syscall.MADV_RANDOM, cold, dontDump, collapse))
	})},
	{"remap", 3, onPages(func(r *region, from, to int) {
		const mayMove, fixed = 1, 2
		count := to - from - 1 // with another size, the kernel moves one area or nothing
		if r.node == nil && count < 1000 {
			count += 2 + rng.Intn(64)
		}
		if count == 0 || len(regions) > mostRegions {
			return
		}
		size := uintptr(count * page)
		room := get(call(syscall.SYS_MMAP, 0, size, 0, syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS, ^uintptr(0), 0))
		if _, err := call(syscall.SYS_MREMAP, r.address(from), uintptr((to-from)*page), size, mayMove|fixed, room); err != nil {
			get(call(syscall.SYS_MUNMAP, room, size))
			return
		}
		moved := r.cut(from, to)
		moved.at, moved.pages = room, append(moved.pages, slices.Repeat([]pageState{{prot: moved.pages[0].prot}}, 65)...)[:count]
		regions = append(regions, moved)
	})},
	{"fork", 1, func(*place) {
		if rng.Intn(3) > 0 {
			return
		} else if child != 0 {
			checkChild()
			endChild()
			return
		}
		line := get(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
		child, childLine = int(fork(uintptr(line[1]))), os.NewFile(uintptr(line[0]), "the child")
		must(syscall.Close(line[1]))
		for _, r := range regions {
			c := *r
			c.pages = slices.Clone(r.pages)
			childRegions = append(childRegions, &c)
		}
		awaitChild()
	}},
	{"child-store", 4, func(*place) {
		if r := pick(childRegions...); r != nil {
			i := rng.Intn(len(r.pages))
			r.store(i, func(at int, data []byte) {
				order(syscall.SYS_READ, r.address(i)+uintptr(at), len(data))
				get(childLine.Write(data))
				awaitChild()
			})
			r.stored()
		}
	}},
}

func awaitChild() {
	order(syscall.SYS_WRITE, uintptr(unsafe.Pointer(&zeros)), 1)
	get(childLine.Read(make([]byte, 1)))
}
