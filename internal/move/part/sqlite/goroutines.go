package sqlite

import (
	"cmp"
	"debug/elf"
	"debug/gosym"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// SQLite that has been translated to Go keeps the answer of stat off the stack, and a goroutine may be set aside with it, where
// no thread shows it. So every goroutine is asked whether it is inside one of the functions that compare IDs.

var errUnknownGo = errors.New("its SQLite is in Go, and its goroutines or the names of its functions cannot be found")

type (
	// A goroutine is the beginning of the runtime's g.
	goroutine struct {
		Low, High       uint64 // of its stack
		_               [4]uint64
		Thread          uint64
		Stack, PC, Self uint64 // as it was set aside, or began a system call
		_               [2]uint64
		// Frame has its frame pointer, and then its stack pointer if it is in a system call. Older versions of Go have a zero first.
		Frame [3]uint64
	}
	slice struct{ At, Len, Cap uint64 }
)

// A goProgram is what does not change in one.
type goProgram struct {
	// closer is the address of unixClose, from which the others are reckoned.
	closer uint64
	// comparing is fileHasMoved, seeking is findReusableFd, and parking has the runtime's gopark and goexit1.
	comparing, seeking, parking spans
	// lists are the addresses of its slices of goroutines, of which the runtime's allgs is one.
	lists []uint64
}

// readGoProgram needs no symbols but the runtime's own, which stripping leaves.
func (m *memory) readGoProgram(closer uint64) (*goProgram, error) {
	area := m.areas[slices.IndexFunc(m.areas, func(a *procfs.ProcMap) bool { return spanOf(a).has(closer) })]
	file, err := elf.Open(pathOf(m.pid, area))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, variables := file.Section(".text"), file.Section(".bss")
	names := cmp.Or(file.Section(".gopclntab"), file.Section(".data.rel.ro.gopclntab"))
	if text == nil || variables == nil || names == nil {
		return nil, errUnknownGo
	}
	p := &goProgram{closer: closer}
	if err := p.findFunctions(names); err != nil {
		return nil, err
	}
	const most = 256 << 20
	shift := uint64(area.StartAddr) - uint64(area.Offset) - (text.Addr - text.Offset)
	w := m.words(variables.Addr+shift, int(min(variables.Size, most)))
	for i := range len(w) - 2 {
		if list := (slice{w[i], w[i+1], w[i+2]}); list.isSound() {
			if first := load[uint64](m, list.At); isPointer(first) && load[goroutine](m, first).Self == first {
				p.lists = append(p.lists, variables.Addr+shift+uint64(i)*word)
			}
		}
	}
	if p.lists == nil || p.comparing == nil || p.seeking == nil {
		return nil, errUnknownGo
	}
	return p, nil
}

func (s slice) isSound() bool { return isPointer(s.At) && 0 < s.Len && s.Len <= s.Cap && s.Cap < 1<<26 }

func (p *goProgram) findFunctions(names *elf.Section) error {
	data, err := names.Data()
	if err != nil {
		return err
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(data, 0))
	if err != nil {
		return err
	}
	named := func(name string, shift uint64) (all spans) {
		for _, f := range table.Funcs {
			if strings.TrimPrefix(f.BaseName(), "_") == name {
				all = append(all, span{f.Entry + shift, f.End + shift})
			}
		}
		return all
	}
	for _, closer := range named("unixClose", 0) { // of which a program with two forks of the package has two
		p.comparing = append(p.comparing, named("fileHasMoved", p.closer-closer.start)...)
		p.parking = slices.Concat(p.parking, named("gopark", p.closer-closer.start), named("goexit1", p.closer-closer.start))
		p.seeking = append(p.seeking, named("findReusableFd", p.closer-closer.start)...)
	}
	return nil
}

// isInside reports whether any goroutine may be in some functions.
func (p *goProgram) isInside(m *memory, functions spans, threads []Thread) bool {
	return slices.ContainsFunc(threads, func(t Thread) bool { return functions.has(t.PC) }) || slices.ContainsFunc(p.lists, func(at uint64) bool {
		list := load[slice](m, at)
		return !list.isSound() || slices.ContainsFunc(m.words(list.At, int(list.Len)*word), func(at uint64) bool { // or it is being grown
			return slices.ContainsFunc(p.callers(m, load[goroutine](m, at), threads), functions.has)
		})
	})
}

// callers returns words among which are a goroutine's innermost return addresses.
func (p *goProgram) callers(m *memory, g goroutine, threads []Thread) (all []uint64) {
	const depth = 4 << 10 // of stat's frames, and the runtime's on top of them
	stack := span{g.Low, g.High}
	top := func(at uint64) []uint64 {
		if !stack.has(at) {
			return nil
		}
		return m.words(at, int(min(depth, g.High-at)))
	}
	for i := 0; g.Thread != 0 && i < len(threads); i++ {
		all = append(all, top(threads[i].Stack)...)
	}
	w, frame := top(g.Stack), cmp.Or(g.Frame[0], g.Frame[1])
	if len(w) == 0 {
		return all
	} else if !stack.has(frame) || frame <= g.Stack {
		return append(append(all, g.PC), w...)
	}
	// Only the frame pointers tell a sleeper's return addresses from stale ones, which would never go away. One that has been
	// preempted may be in a function without a frame, whose return address is in the next word.
	var next int
	if g.Thread == 0 && !p.parking.has(g.PC) || g.Thread != 0 && !slices.Contains(g.Frame[:], g.Stack) {
		next = 1
	}
	all = append(append(all, g.PC), w[:next]...)
	for last, i := -1, int(frame-g.Stack)/word; last < i && i+2 < len(w); last, i = i, int(w[i]-g.Stack)/word {
		all = append(all, w[i+1:][:1+next]...)
	}
	return all
}
