package state

import "slices"

const pageSize = 1024

// paged is a queue whose items never change, so it can be frozen in time proportional to its
// number of pages. Positions keep their meaning when the front is dropped.
type paged[T any] struct {
	pages      []*[pageSize]T
	first, end int
}

func (p *paged[T]) len() int { return p.end - p.first }

func (p *paged[T]) at(i int) *T { return &p.pages[i/pageSize-p.first/pageSize][i%pageSize] }

func (p *paged[T]) push(v T) {
	if p.end%pageSize == 0 {
		p.pages = append(p.pages, new([pageSize]T))
	}
	*p.at(p.end) = v
	p.end++
}

func (p *paged[T]) dropFirst() {
	if p.first++; p.first%pageSize == 0 {
		p.pages = slices.Delete(p.pages, 0, 1)
	}
}

// freeze returns a copy that another goroutine may read while p changes.
func (p *paged[T]) freeze() paged[T] {
	return paged[T]{pages: slices.Clone(p.pages), first: p.first, end: p.end}
}
