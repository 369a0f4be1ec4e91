package kernelstate

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxDepth and maxListLength end a walk through structures that were freed or changed while it read them.
	maxDepth      = 128
	maxListLength = 1 << 16
)

// An object is a copy of a kernel structure.
type object struct {
	address uint64
	raw     []byte
}

// A walker writes a snapshot's records, following links depth first.
type walker struct {
	memory  *memory
	out     *Snapshot
	options Options
	leader  object // the process's first thread
	// pidNamespace is the process's own, and pidLevel is how deeply that is nested.
	pidNamespace, pidLevel uint64

	// earlier are the entries of the earlier snapshot, from about the one that is being written.
	earlier []entry
	// earlierEntries are all of them.
	earlierEntries []entry
	arena          arena
	// isHelper says that another walker has the identities, which this one may only read. needsOrder says that the entry then
	// could not be written.
	isHelper, needsOrder bool

	key  Key             // of the entry that is being written
	data [streams][]byte // of that entry, so far
	path []*link         // from that entry to what is being written

	// recorded are the structures that the entry has come from.
	recorded []uint64

	identities map[uint64]uint64
	records    map[sharedRecord][streams][]byte // of shared structures
	texts      map[memo][]byte
	paths      map[[2]uint64]resolvedPath
	// epolls are the sets that descriptors have led to, whose watches are still to be written.
	epolls       []epollSet
	watchesAhead map[uint64]*setAhead // by the sets' addresses
	// unsorted is room for the watches of one set.
	unsorted struct {
		watches []EpollWatch
		entries []entry
	}
	// originals has the first descriptor of each open file.
	originals map[uint64]int
	// descriptor or watch is what the entry is of, if it is of such a thing.
	descriptor *File
	watch      EpollWatch
}

type sharedRecord struct{ layout, address uint64 }

// A memo is the key of something that is worked out once for each snapshot.
type memo struct {
	by      string
	address uint64
}

func newWalker(m *memory) *walker {
	return &walker{
		memory: m, identities: map[uint64]uint64{}, originals: map[uint64]int{}, records: map[sharedRecord][streams][]byte{},
		texts: map[memo][]byte{}, paths: map[[2]uint64]resolvedPath{},
	}
}

func (w *walker) reset(out *Snapshot, options Options) {
	w.out, w.options, w.key, w.epolls = out, options, Key{}, w.epolls[:0]
	w.earlier, w.arena, w.isHelper, w.watchesAhead = nil, arena{}, false, nil
	w.memory.release()
	w.identities = map[uint64]uint64{} // A helper may have had another's.
	clear(w.originals)
	clear(w.records)
	clear(w.texts)
	clear(w.paths)
}

// obstacle notes one at the link that is being written.
func (w *walker) obstacle(kind Kind, why string) { w.obstacleAt("", kind, why) }

func (w *walker) obstacleAt(member string, kind Kind, why string) {
	var path string
	for _, l := range w.path {
		path = join(path, l.name)
	}
	w.out.obstacles = append(w.out.obstacles, Difference{Kind: kind, Entry: w.key, Member: join(path, member), Detail: why})
}

var zeros [maxRead]byte

// read returns kernel memory. If it cannot, it notes an obstacle and returns zeros, at which every walk ends.
func (w *walker) read(address uint64, size int) []byte {
	raw, err := w.memory.read(address, size)
	if err != nil {
		w.obstacle(Unreadable, err.Error())
		return zeros[:min(uint(size), maxRead)]
	}
	return raw
}

// value returns a member of the structure at an address, or zero if the address is null.
func (w *walker) value(structure uint64, member place) uint64 {
	if structure == 0 {
		return 0
	}
	if raw := w.memory.cached(structure); 8*len(raw) >= int(member.Offset+member.Width) && len(raw) > 0 {
		return member.in(raw)
	}
	first := place{member.Offset % 8, min(member.Width, 64)}
	return first.in(w.read(member.address(structure), int(first.Offset+first.Width+7)/8))
}

// fresh reads a word now, though an earlier copy may have it.
func (w *walker) fresh(address uint64) uint64 {
	w.memory.forget(address)
	return binary.LittleEndian.Uint64(w.read(address, 8))
}

// cString returns the text at an address. It reads aligned pieces, so that it never reads into the next page in vain.
func (w *walker) cString(address uint64) []byte {
	const piece, longest = 64, 4096
	var text []byte
	for address != 0 && len(text) < longest {
		raw := w.read(address, int(piece-address%piece))
		if end := bytes.IndexByte(raw, 0); end >= 0 {
			return append(text, raw[:end]...)
		}
		text, address = append(text, raw...), address+uint64(len(raw))
	}
	return text
}

// list returns the addresses of the structures in a list_head or an hlist_head, in which each has a node.
func (w *walker) list(o object, head, node place) []uint64 {
	var all []uint64
	var loop loopFinder
	for next := head.in(o.raw); next != 0 && next != head.address(o.address); next = w.value(next, place{0, 64}) {
		if len(all) == maxListLength || loop.isBackAt(next) {
			w.obstacle(Unreadable, "the list does not end")
			return nil
		}
		all = append(all, next-node.address(0))
	}
	return all
}

// A loopFinder ends a walk that goes round in circles, as one through freed structures often does. It is Brent's method: it
// remembers only the address whose place in the walk was the last power of two.
type loopFinder struct{ steps, mark uint64 }

func (f *loopFinder) isBackAt(address uint64) bool {
	if address == f.mark {
		return true
	}
	f.steps++
	if f.steps&(f.steps-1) == 0 {
		f.mark = address
	}
	return false
}

// once returns what compute returns, and calls it only the first time that a snapshot asks about an address.
// by tells apart the callers that might ask about one address.
func (w *walker) once(by string, address uint64, compute func() []byte) []byte {
	if address == 0 {
		return nil
	}
	text, ok := w.texts[memo{by, address}]
	if !ok {
		text = slices.Clone(compute())
		w.texts[memo{by, address}] = text
	}
	return text
}

// identity names an object after the place where the snapshot first met it. That is the same on every host, and does
// not change when other entries come and go.
func (w *walker) identity(address uint64) uint64 {
	if address == 0 {
		return 0
	}
	name, ok := w.identities[address]
	if !ok && w.isHelper {
		w.needsOrder = true
		return 0
	}
	if !ok {
		name = mix(mix(mix(0, uint64(w.key.Class)), w.key.Number), w.key.item)
		for _, l := range w.path {
			name = mix(name, l.seed)
		}
		w.identities[address] = name
	}
	return name
}

func mix(hash, word uint64) uint64 {
	hash = (hash + 1 + word) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	return hash ^ hash>>29
}

// entry adds the structure at an address to the snapshot.
func (w *walker) entry(k Key, l *layout, address uint64) {
	w.out.entries = append(w.out.entries, w.describe(k, l, address))
}

// describe returns the entry for the structure at an address. It shares what it can with an earlier snapshot, if keys rise
// from one call to the next.
func (w *walker) describe(k Key, l *layout, address uint64) entry {
	w.key, w.data = k, [streams][]byte{w.data[settledStream][:0], w.data[liveStream][:0]}
	w.recorded = w.recorded[:0]
	w.child(l, address)
	w.endChildren()
	for len(w.earlier) > 0 && w.earlier[0].key.compare(k) < 0 {
		w.earlier = w.earlier[1:]
	}
	e := entry{key: k}
	for in, data := range w.data {
		if len(w.earlier) > 0 && w.earlier[0].key == k && bytes.Equal(w.earlier[0].data[in], data) {
			e.data[in], e.versions[in] = w.earlier[0].data[in], w.earlier[0].versions[in]
		} else {
			e.data[in], e.versions[in] = w.arena.keep(data), w.out.generation
		}
	}
	return e
}

// child writes the structure at an address, unless that is null.
func (w *walker) child(l *layout, address uint64) {
	if address == 0 {
		return
	}
	if len(w.path) > maxDepth {
		w.obstacle(Unreadable, "the pointers do not end")
		return
	}
	w.recorded = append(w.recorded, address)
	if !l.shared {
		w.record(l, address)
		return
	}
	if known, ok := w.records[sharedRecord{uint64(l.index), address}]; ok {
		for in, data := range known {
			w.data[in] = append(w.data[in], data...)
		}
		return
	}
	start := [streams]int{len(w.data[settledStream]), len(w.data[liveStream])}
	w.record(l, address)
	var written [streams][]byte
	for in, data := range w.data {
		written[in] = w.arena.keep(data[start[in]:])
	}
	w.records[sharedRecord{uint64(l.index), address}] = written
}

func (w *walker) endChildren() { w.data[settledStream] = append(w.data[settledStream], 0) }

func (w *walker) record(l *layout, address uint64) {
	o := object{address, w.read(address, l.size)}
	data := &w.data
	data[settledStream] = append(data[settledStream], byte(l.index+1))
	for in, words := range l.words {
		start := len(data[in])
		data[in] = slices.Grow(data[in], 8*len(words))[:start+8*len(words)]
		out := data[in][start:]
		for i, word := range words {
			binary.LittleEndian.PutUint64(out[8*i:], binary.LittleEndian.Uint64(o.raw[word.offset:])&word.mask)
		}
	}
	for i := range l.guards {
		g := &l.guards[i]
		if value := g.at.in(o.raw); value != 0 && (!g.list || value != g.at.address(address)) {
			w.obstacleAt(g.name, g.kind, g.why)
		}
	}
	depth := len(w.path)
	w.path = append(w.path, nil)
	for i := range l.links {
		next := &l.links[i]
		w.path[depth] = next
		switch {
		case next.number != nil:
			value := next.number(w, o)
			size := (bits.Len64(value) + 7) / 8
			out := binary.LittleEndian.AppendUint64(append(data[next.stream], byte(size)), value)
			data[next.stream] = out[:len(out)-8+size]
		case next.text != nil:
			text := next.text(w, o)
			data[next.stream] = append(binary.AppendUvarint(data[next.stream], uint64(len(text))), text...)
		default:
			next.children(w, o)
			w.endChildren()
		}
	}
	w.path = w.path[:depth]
}
