package fileids

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"perch.example/perch/internal/linux/procmaps"
)

// The loaders of glibc and musl know each library by its ID, and dlopen returns a loaded one that has the new file's. A copy may
// take the ID that another library had, as when a task comes back to a host. So a move writes the copies' IDs into the list.
//
// Only the start of an entry, struct link_map, is public. The source finds where the ID is, and the target writes there.

// A Loader says where a process's list of libraries is.
type Loader struct {
	// First is the address of the first entry, and Offset that of the ID within each.
	First, Offset uint64
	// Followed is set if the process is tail. Release 0.7 ignores it.
	Followed []Followed `json:",omitempty"`
}

// A linkMap is the public start of an entry.
type linkMap struct{ Base, Name, Dynamic, Next uint64 }

const (
	// entrySize is more than any version's entry has before its ID.
	entrySize = 1536
	// mostEntries ends the walk of a damaged list, and mostHeaders that of a damaged program.
	mostEntries, mostHeaders = 1 << 16, 256
)

// A process is one that cannot run.
type process struct {
	pid    int
	memory *os.File
	// areas lists them all at its first call.
	areas func() ([]area, error)
}

func openProcess(pid, access int) (*process, error) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/task/%[1]d/mem", pid), access, 0)
	return &process{pid: pid, memory: memory, areas: sync.OnceValues(func() ([]area, error) { return areasOf(pid) })}, err
}

func (p *process) close() { _ = p.memory.Close() }

// read returns fewer bytes, or none, where nothing is mapped.
func (p *process) read(at uint64, size int) []byte {
	b := make([]byte, size)
	n, _ := p.memory.ReadAt(b, int64(at))
	return b[:n]
}

// words is read for 64-bit values.
func words(b []byte) []uint64 {
	all := make([]uint64, len(b)/8)
	for i := range all {
		all[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return all
}

// valueOf looks a tag up among pairs of words, which end with the tag zero.
func valueOf(pairs []uint64, tag uint64) uint64 {
	for ; len(pairs) >= 2 && pairs[0] != 0; pairs = pairs[2:] {
		if pairs[0] == tag {
			return pairs[1]
		}
	}
	return 0
}

// firstEntry goes the way of a debugger, and returns zero for a program without a loader.
func (p *process) firstEntry() (uint64, error) {
	const headersTag, countTag = 3, 5 // AT_PHDR and AT_PHNUM
	vector, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/auxv", p.pid))
	if err != nil {
		return 0, err
	}
	const headerWords, addressWord, sizeWord = 7, 2, 5 // of an Elf64_Phdr
	at, count := valueOf(words(vector), headersTag), min(valueOf(words(vector), countTag), mostHeaders)
	var bias, dynamic, size uint64
	for h := words(p.read(at, int(count)*8*headerWords)); len(h) >= headerWords; h = h[headerWords:] {
		switch elf.ProgType(uint32(h[0])) {
		case elf.PT_PHDR:
			bias = at - h[addressWord]
		case elf.PT_DYNAMIC:
			dynamic, size = h[addressWord], min(h[sizeWord], 16*pageSize)
		default:
		}
	}
	debug := words(p.read(valueOf(words(p.read(bias+dynamic, int(size))), uint64(elf.DT_DEBUG)), 16)) // struct r_debug
	if len(debug) < 2 {
		return 0, nil
	}
	return debug[1], nil
}

// eachLibrary visits the entries whose files are mapped, each with that file's area, until visit has had enough.
func (p *process) eachLibrary(first uint64, size int, visit func(at uint64, entry []byte, file area) (enough bool, _ error)) error {
	list, err := os.Open(procmaps.Path(p.pid))
	if err != nil {
		return err
	}
	defer func() { _ = list.Close() }()
	for at, n := first, 0; at != 0 && n < mostEntries; n++ {
		entry := p.read(at, size)
		var public linkMap
		if _, err := binary.Decode(entry, binary.LittleEndian, &public); err != nil {
			return nil // The task has damaged its list, and that is no concern of a move's.
		}
		file, err := p.areaAt(list, public.Dynamic)
		if err != nil {
			return err
		}
		if file.hasFile() {
			if enough, err := visit(at, entry, file); enough || err != nil {
				return err
			}
		}
		at = public.Next
	}
	return nil
}

// areaAt returns at least the bounds and the name of one, or the zero value. It lists all the areas only if the kernel cannot find one.
func (p *process) areaAt(list *os.File, address uint64) (area, error) {
	if a, err := procmaps.At(list, address); err == nil {
		return area{pid: p.pid, start: a.Start, end: a.End, name: a.Name}, nil
	}
	all, err := p.areas()
	i, _ := slices.BinarySearchFunc(all, address+1, func(a area, end uint64) int { return cmp.Compare(a.end, end) })
	if i == len(all) || all[i].start > address {
		return area{}, err
	}
	return all[i], nil
}

func (id ID) bytes() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, id.Dev), id.Ino)
}

// offsetInGlibc finds the ID of an entry by the fields before it, which have been the same since glibc 2.3: l_scope_mem[4],
// l_scope_max, l_scope and l_local_scope[2]. Two of them point into the entry itself. It returns zero for any other entry.
func offsetInGlibc(at uint64, entry []byte) uint64 {
	const scopes = 4
	w := words(entry)
	for i := scopes; i+4 < len(w); i++ {
		here := at + 8*uint64(i)
		if w[i] == scopes && w[i+1] == here-8*scopes && w[i+2] > at && w[i+2] < here && w[i+3] == 0 {
			return 8 * uint64(i+4)
		}
	}
	return 0
}

// offsetInMusl does that by the fields map and map_len, which span the library from its base. An entry has its ID after them.
func offsetInMusl(entry []byte, areas []area) uint64 {
	const public, mostWords = 5, 32
	w := words(entry)
	base, dynamic := w[0], w[2]
	for i := public; i+3 < min(len(w), mostWords); i++ {
		end := base + w[i+1]
		if w[i] == base && base != 0 && w[i+1]%pageSize == 0 && end > dynamic && w[i+2] != 0 && w[i+3] != 0 &&
			slices.ContainsFunc(areas, func(a area) bool { return a.start < end && end <= a.end }) {
			return 8 * uint64(i+2)
		}
	}
	return 0
}

// FindLoader returns the zero value for a process without a list, or with one in which it cannot find the IDs.
func FindLoader(pid int) (Loader, error) { return findLoader(pid, true) }

// findLoader goes only by the fields around the ID, unless trustsIDs is set. In a copy, one library may have a neighbour's stale ID.
func findLoader(pid int, trustsIDs bool) (found Loader, _ error) {
	p, err := openProcess(pid, os.O_RDONLY)
	if err != nil {
		return found, err
	}
	defer p.close()
	first, err := p.firstEntry()
	if err != nil || first == 0 {
		return found, err
	}
	var byFields uint64 // for a list in which no ID is right, as after a move by 0.7
	err = p.eachLibrary(first, entrySize, func(at uint64, entry []byte, file area) (bool, error) {
		id, _, err := identify(file.link())
		if offset := bytes.Index(entry, id.bytes()); trustsIDs && err == nil && offset > 0 && offset%8 == 0 {
			found = Loader{First: first, Offset: uint64(offset)}
		}
		byFields = cmp.Or(byFields, offsetInGlibc(at, entry))
		if err != nil || found.First != 0 || byFields != 0 {
			return found.First != 0 || !trustsIDs && byFields != 0, err
		}
		areas, err := p.areas()
		if slices.ContainsFunc(areas, area.isMusl) {
			byFields = offsetInMusl(entry, areas)
		}
		return false, err
	})
	if found.First == 0 && byFields != 0 {
		found = Loader{First: first, Offset: byFields}
	}
	return found, err
}

func (a area) isMusl() bool { return a.hasFile() && strings.Contains(a.name, "musl") }
