package stage

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBatchesArePreparedAndWorkedOnOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got, want []int
		negate := func(b *[]int) {
			for i := range *b {
				(*b)[i] *= -1
			}
		}
		s := NewPrepared(negate, func(b *[]int) { got, *b = append(got, *b...), (*b)[:0] })
		b := new([]int)
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, 2*worthwhile), 0, 4*depth).Draw(t, "sizes") {
			for range n {
				*b, want = append(*b, len(want)), append(want, -len(want))
			}
			b = s.Submit(b, n)
		}
		if s.Wait(); !slices.Equal(got, want) {
			t.Fatalf("got %v", got)
		}
	})
}

func TestASmallBatchIsDoneByItsCaller(t *testing.T) {
	s, b := New(func(n *int) { *n++ }), new(int)
	if allocs := testing.AllocsPerRun(9, func() { s.Submit(b, 1) }); *b != 10 || allocs != 0 {
		t.Errorf("%d of 10 were done on return, with %v allocations each", *b, allocs)
	}
}

func TestBatchesAreBounded(t *testing.T) {
	seen := map[*int]bool{}
	s, b := New(func(b *int) { seen[b] = true }), new(int)
	for range 10_000 {
		b = s.Submit(b, worthwhile)
	}
	if s.Wait(); len(seen) > depth+1 {
		t.Errorf("%d batches were made", len(seen))
	}
}
