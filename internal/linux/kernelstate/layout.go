package kernelstate

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/cilium/ebpf/btf"
)

// A layout is a table laid over one kernel's structure. It reduces the structure to a record with a few masked copies,
// where a walk of hundreds of members would take too long.
type layout struct {
	name   string
	index  int // of its shape in the schema
	size   int
	shared bool
	words  [streams][]maskedWord
	fields []field
	links  []link
	guards []guard
}

// A maskedWord is eight bytes of a structure, some of whose bits are compared.
type maskedWord struct {
	offset uint32 // in bytes
	mask   uint64
}

// A link is a part of a record that takes more than a mask. Exactly one of its functions is set.
type link struct {
	name   string
	seed   uint64 // a hash of the name
	stream stream
	// number and text return a value. Zero and the empty text are what a kernel without the link is taken to have.
	number func(w *walker, o object) uint64
	text   func(w *walker, o object) []byte
	// children calls w.child for each structure that the link leads to.
	children func(w *walker, o object)
	// optional says that the copy may have any children if the source has none.
	optional bool
}

// A guard is a member that must be zero, or a list that must be empty.
type guard struct {
	name string
	at   place
	list bool
	kind Kind
	why  string
}

// A compiler makes the layouts for one kernel.
type compiler struct {
	kernel  kernel
	tables  map[string]*indexedTable
	layouts []*layout
	// resolved has each member of a table that this kernel was seen to have, as "table.member".
	resolved map[string]bool
	err      error
}

func newCompiler(k kernel) *compiler {
	c := &compiler{kernel: k, tables: map[string]*indexedTable{}, resolved: map[string]bool{}}
	for _, t := range tables() {
		c.tables[t.name] = index(t)
	}
	return c
}

// An indexedTable finds rules fast enough that a mover's start does not wait for them.
type indexedTable struct {
	*table
	ruleOf map[string]*rule
	// holders has the path of each structure or array that has a rule for something inside it.
	holders map[string]bool
}

func index(t *table) *indexedTable {
	indexed := &indexedTable{t, map[string]*rule{}, map[string]bool{}}
	for i := range t.rules {
		for member := range strings.FieldsSeq(t.rules[i].members) {
			indexed.ruleOf[member], indexed.holders[""] = &t.rules[i], true
			for at, letter := range member {
				if letter == '.' || letter == '[' {
					indexed.holders[member[:at]] = true
				}
			}
		}
	}
	return indexed
}

func (c *compiler) fail(err error) { c.err = errors.Join(c.err, err) }

// layout returns that of a table. It is not yet complete if the table leads back to itself.
func (c *compiler) layout(name string) *layout {
	if i := slices.IndexFunc(c.layouts, func(l *layout) bool { return l.name == name }); i >= 0 {
		return c.layouts[i]
	}
	t := c.tables[name]
	s := scope{compiler: c}.of(cmp.Or(t.structure, t.name))
	l := &layout{name: name, index: len(c.layouts), size: (s.size() + 7) &^ 7, shared: t.shared}
	c.layouts = append(c.layouts, l)
	if s.structure == nil {
		return l
	}
	if l.size > maxRead {
		c.fail(fmt.Errorf("this kernel's struct %s has %d bytes, and at most %d can be read", s.structure.Name, l.size, maxRead))
	}
	b := layoutBuilder{compiler: c, layout: l}
	for i := range b.masks {
		b.masks[i] = make([]uint64, l.size/8)
	}
	var inherited *rule
	if t.rest != "" {
		inherited = &rule{treatment: treatIgnored, why: t.rest}
	}
	start := position{rule: inherited}
	if t.refines != "" {
		start.frames = []frame{{table: t}}
		t = c.tables[t.refines]
	}
	b.enter(t, s.structure, start)
	b.finish()
	return l
}

type layoutBuilder struct {
	*compiler
	layout *layout
	masks  [streams][]uint64
}

// A position is a member on the way through a structure.
type position struct {
	place
	name   string  // in snapshots
	frames []frame // the tables that apply, from the outermost
	rule   *rule   // of the nearest member around it that has one
}

// A frame is a table, and a member's path from the table's structure.
type frame struct {
	table *indexedTable
	path  string
}

func join(path, step string) string {
	if path == "" || step == "" || step[0] == '[' {
		return path + step
	}
	return path + "." + step
}

// enter adds a structure that has a table.
func (b *layoutBuilder) enter(t *indexedTable, structure *btf.Struct, p position) {
	for _, r := range t.rules {
		if r.treatment == treatDerived {
			b.addLink(join(p.name, r.name), r.derive(scope{b.compiler, structure, p.Offset}))
		}
	}
	p.frames = append(slices.Clip(p.frames), frame{table: t})
	b.addMembers(structure.Members, p)
}

// step moves to a member or an element, which tables call step and snapshots call name.
func (b *layoutBuilder) step(p position, step, name string, at place) position {
	next := position{place: at, name: join(p.name, name), frames: slices.Clone(p.frames), rule: p.rule}
	if step == "" {
		return next
	}
	for i := len(next.frames) - 1; i >= 0; i-- {
		f := &next.frames[i]
		f.path = join(f.path, step)
		if other, ok := f.table.renamed[f.path]; ok {
			next.name = strings.TrimSuffix(next.name, f.path) + other
		}
		if r := f.table.ruleOf[f.path]; r != nil {
			next.rule = r
			b.resolved[f.table.name+"."+f.path] = true
		}
	}
	return next
}

func (b *layoutBuilder) addMembers(members []btf.Member, p position) {
	for _, m := range members {
		name := m.Name
		if len(members) == 1 && p.name != "" {
			name = "" // Kernels differ in whether they wrap a number in a structure, as in atomic_t.
		}
		b.add(m.Type, b.step(p, m.Name, name, placeOf(m, p.Offset)))
	}
}

func (b *layoutBuilder) add(t btf.Type, p position) {
	r := cmp.Or(p.rule, &rule{})
	leftOut := r.treatment == treatIgnored || r.treatment == treatCarried || r.treatment == treatDerived
	if p.Width == 0 || leftOut && !p.hasRulesInside() {
		return
	}
	under := btf.UnderlyingType(t)
	if _, ok := ignoredTypes[cmp.Or(under.TypeName(), t.TypeName())]; ok {
		return
	}
	switch under := under.(type) {
	case *btf.Struct:
		switch inner := b.tables[under.Name]; {
		case under.Name == "list_head":
			b.layout.guards = append(b.layout.guards, guard{name: p.name, at: p.place, list: true, kind: Undeclared, why: "the list is not empty"})
		case inner != nil && !leftOut:
			b.enter(inner, under, p)
		default:
			b.addMembers(under.Members, p)
		}
	case *btf.Union:
		b.addMembers(under.Members, p)
	case *btf.Array:
		b.addElements(under, p)
	case *btf.Pointer:
		b.addValue(r, p, true)
	default:
		b.addValue(r, p, false)
	}
}

func (p position) hasRulesInside() bool {
	return slices.ContainsFunc(p.frames, func(f frame) bool { return f.table.holders[f.path] })
}

func (b *layoutBuilder) addElements(array *btf.Array, p position) {
	each := widthOf(array.Type)
	if each == 8 {
		each = 64 // Bytes go eight at a time, so that a name or an address is not many differences.
	}
	for offset := uint32(0); offset < p.Width; offset += each {
		name := fmt.Sprintf("[%d]", offset/widthOf(array.Type))
		if array.Nelems == 1 {
			name = ""
		}
		b.add(array.Type, b.step(p, "[]", name, place{p.Offset + offset, min(each, p.Width-offset)}))
	}
}

func (b *layoutBuilder) addValue(r *rule, p position, pointer bool) {
	at := p.place
	switch r.treatment {
	case treatCompared, treatLive:
		if pointer && p.rule == nil {
			b.layout.guards = append(b.layout.guards, guard{name: p.name, at: at, kind: Undeclared, why: "the pointer is not null"})
			return
		}
		b.addField(r, p)
	case treatRefused:
		b.layout.guards = append(b.layout.guards, guard{name: p.name, at: at, kind: Unsupported, why: r.why})
	case treatPresence:
		b.addLink(p.name, link{number: func(_ *walker, o object) uint64 { return min(at.in(o.raw), 1) }})
	case treatIdentity:
		b.addLink(p.name, link{number: func(w *walker, o object) uint64 { return w.identity(at.in(o.raw)) }})
	case treatFollowed:
		target := b.compiler.layout(r.target)
		b.addLink(p.name, link{children: func(w *walker, o object) { w.child(target, at.in(o.raw)) }})
	case treatLeaders:
		b.addLink(p.name, link{number: func(w *walker, o object) uint64 {
			if at.in(o.raw) != at.in(w.leader.raw) {
				w.obstacle(Unsupported, "the thread does not share it with its process")
			}
			return 0
		}})
	case treatIgnored, treatCarried, treatDerived:
	}
}

func (b *layoutBuilder) addField(r *rule, p position) {
	in := settledStream
	if r.treatment == treatLive {
		in = liveStream
	}
	var except uint64
	if r.mask != nil {
		except = r.mask(b.kernel.release)
	}
	for bit := range p.Width {
		if except>>bit&1 == 0 {
			b.masks[in][(p.Offset+bit)/64] |= 1 << ((p.Offset + bit) % 64)
		}
	}
	for done := uint32(0); done < p.Width; done += 64 {
		name := p.name
		if done > 0 {
			name = fmt.Sprintf("%s+%d", name, done/8)
		}
		at := place{p.Offset + done, min(64, p.Width-done)}
		f := field{Name: name, Stream: in, At: at, Usual: r.usual}
		if r.inTicks {
			f.Tick = uint64(b.kernel.tick)
		}
		b.layout.fields = append(b.layout.fields, f)
	}
}

func (b *layoutBuilder) addLink(name string, l link) {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	l.name, l.seed = name, hash.Sum64()
	b.layout.links = append(b.layout.links, l)
}

// finish drops the words in which nothing is compared, and gives each field its place among the others.
func (b *layoutBuilder) finish() {
	l := b.layout
	var packed [streams][]uint32
	for in, masks := range b.masks {
		for i, mask := range masks {
			packed[in] = append(packed[in], uint32(len(l.words[in])))
			if mask != 0 {
				l.words[in] = append(l.words[in], maskedWord{offset: uint32(8 * i), mask: mask})
			}
		}
	}
	for i := range l.fields {
		f := &l.fields[i]
		f.At.Offset = 64*packed[f.Stream][f.At.Offset/64] + f.At.Offset%64
	}
	// An identity is named after the first link that meets it, so every kernel must take links in the same order.
	slices.SortStableFunc(l.links, func(a, b link) int { return strings.Compare(a.name, b.name) })
}
