package ipv4

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/checksum"
)

// fragmentsOf returns the three of a datagram.
func fragmentsOf(id uint32, sum uint16) (all [][]byte) {
	body := append(be.AppendUint16([]byte{0, 1, 0, 2, 0, 41}, sum), bytes.Repeat([]byte("abc"), 11)...)
	for part := range slices.Chunk(body, 16) {
		p := packet{from: Own(1), to: Own(2), protocol: unix.IPPROTO_UDP, id: id, fragment: uint16(2 * len(all)), length: len(part), body: part}
		if len(all) < 2 {
			p.fragment |= moreFragments
		}
		all = append(all, p.build(nil))
	}
	return all
}

func TestAnIdentifierThatComesAgainIsAnotherInIPv6(t *testing.T) {
	var w Widener
	counts := map[uint32]int{}
	for range 8 {
		for _, b := range fragmentsOf(7, 1) {
			widened, _ := w.Widen(b, false, fixedMeaning)
			p, _ := parse(widened, false)
			counts[p.id]++
		}
	}
	for _, n := range counts {
		if n%3 != 0 || len(counts) < 4 {
			t.Fatalf("eight datagrams of three fragments have the identifiers %v", counts)
		}
	}
}

func TestFragmentsWithoutAChecksumGetOne(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 1, 0, 0, 2}} {
		var w Widener
		whole := packet{from: fixedMeaning(Own(1)), to: fixedMeaning(Own(2)), protocol: unix.IPPROTO_UDP, length: 41, body: make([]byte, 41)}
		for _, i := range order {
			widened, _ := w.Widen(fragmentsOf(7, 0)[i], false, fixedMeaning)
			for _, b := range [][]byte{widened, w.Due()} {
				p, _ := parse(b, false)
				copy(whole.body[p.fragment&offsetMask*8:], p.body)
			}
		}
		if checksum.Add(uint64(whole.pseudoHeader()), whole.body) != 0xffff {
			t.Errorf("in the order %v they make %x", order, whole.body)
		}
	}
}

func TestFragmentsWaitForTheirFirst(t *testing.T) {
	var s Sorter
	var given []uint16
	for _, i := range []int{2, 0, 1} {
		b := Translate(fragmentsOf(7, 1)[i], false, fixedMeaning)
		now, then := s.Sort(b)
		if now {
			then = slices.Insert(then, 0, b)
		}
		for _, b := range then {
			p, _ := parse(b, false)
			given = append(given, p.fragment&offsetMask)
		}
	}
	if !slices.Equal(given, []uint16{0, 4, 2}) {
		t.Errorf("they were given at the offsets %v", given)
	}
}

func synOffering(size uint16) []byte {
	p := packet{from: Own(1), to: Own(2), protocol: unix.IPPROTO_TCP, length: 28}
	p.body = append(be.AppendUint16([]byte{12: 7 << 4, atTCPFlags: flagSYN, 20: 1, 2, 4}, size), 0, 0, 0)
	be.PutUint16(p.body[p.atChecksum():], ^checksum.Add(uint64(p.pseudoHeader()), p.body))
	return p.build(nil)
}

func TestASYNOffersNoMoreThanFits(t *testing.T) {
	for offered, want := range map[uint16]uint16{1220: 1212, 536: 536} {
		syn := synOffering(offered)
		if ClampSegments(syn, false, 1252); !bytes.Equal(syn[header4:], synOffering(want)[header4:]) {
			t.Errorf("one that offered %d became %x", offered, syn)
		}
	}
}

func FuzzFragments(f *testing.F) {
	f.Add(fragmentsOf(7, 0)[0], fragmentsOf(7, 0)[2])
	f.Add(synOffering(1220), fragmentsOf(7, 1)[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var w Widener
		var s Sorter
		for _, b := range [][]byte{bytes.Clone(first), bytes.Clone(second)} {
			if s.Sort(b); !Is(b) {
				continue
			}
			ClampSegments(b, false, 1252)
			widened, _ := w.Widen(b, false, fixedMeaning)
			for _, b := range [][]byte{widened, w.Due()} {
				if _, ok := parse(b, false); b != nil && (!ok || Is(b)) {
					t.Errorf("it became %x", b)
				}
			}
		}
	})
}
