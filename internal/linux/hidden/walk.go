package hidden

import (
	"errors"
	"fmt"

	"perch.example/perch/internal/linux/peek"
)

// A member is one of a structure's, under every name that kernels have given it.
type member struct {
	structure string
	names     []string
}

// members has all that a walk may read, so that a probe need not keep the kernel's types.
var members []*member

func memberOf(structure string, names ...string) *member {
	members = append(members, &member{structure, names})
	return members[len(members)-1]
}

func (b builder) findMembers() map[*member][]peek.Field {
	ways := map[*member][]peek.Field{}
	for _, m := range members {
		for _, name := range m.names {
			if b.Has(m.structure, name) {
				ways[m] = b.Find(m.structure, name)
			}
		}
	}
	return ways
}

// A walk reads structures, and keeps its first failure. Its results are exact only if nothing changes them meanwhile.
type walk struct {
	*Probe
	err error
}

func (w *walk) way(m *member) []peek.Field {
	if w.ways[m] == nil {
		w.err = fmt.Errorf("this kernel's %s has no %s", m.structure, m.names[0])
		return []peek.Field{{}}
	}
	return w.ways[m]
}

func (w *walk) read(at uint64, m *member) (value uint64) {
	if at == 0 {
		return 0
	} else if way := w.way(m); w.err == nil {
		value, w.err = w.reader.Follow(at, way)
	}
	return value
}

func (w *walk) byteAt(at uint64) (value uint64) {
	if w.err == nil {
		value, w.err = w.reader.Follow(at, []peek.Field{{Size: 1}})
	}
	return value
}

// element returns one of an array of words.
func (w *walk) element(array uint64, i int) uint64 { return w.read(array+8*uint64(i), listNext) }

func (w *walk) offset(m *member) uint64 { return uint64(w.way(m)[0].Offset) }

// chain follows links from an address, until one is nil, leads to end, or leads to itself.
func (w *walk) chain(at uint64, link *member, end uint64) (all []uint64) {
	const longest = 1 << 22
	for last := end; at != 0 && at != end && at != last; last, at = at, w.read(at, link) {
		if all = append(all, at); len(all) > longest {
			w.err = errors.New("a list of the kernel's has no end")
		}
	}
	return all
}

var listNext = memberOf("list_head", "next") // an hlist has its links in the same place

// list returns the entries of a list whose head is in the structure at an address.
func (w *walk) list(at uint64, head, link *member) []uint64 {
	if at == 0 {
		return nil
	}
	at += w.offset(head)
	all := w.chain(w.read(at, listNext), listNext, at)
	for i := range all {
		all[i] -= w.offset(link)
	}
	return all
}
