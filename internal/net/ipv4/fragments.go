package ipv4

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/checksum"
)

const (
	// A datagram is forgotten once this many more have begun, or twice as many. That is long before its identifier comes again.
	recentDatagrams = 512
	mostEarly       = 256
)

// A datagramID is what a datagram's fragments share.
type datagramID struct {
	from, to netip.Addr
	id       uint32
}

func (p packet) datagram() datagramID { return datagramID{p.from, p.to, p.id} }

// recent remembers something of the latest datagrams.
type recent[V comparable] struct{ young, old map[datagramID]V }

func (r *recent[V]) get(id datagramID) V { return cmp.Or(r.young[id], r.old[id]) }

func (r *recent[V]) put(id datagramID, v V) {
	if r.young == nil || len(r.young) >= recentDatagrams {
		r.young, r.old = map[datagramID]V{}, r.young
	}
	r.young[id] = v
}

// A Widener turns one reader's IPv4 into IPv6, and makes up for what that lacks: a guard against splicing two datagrams
// with one identifier, and UDP without a checksum. The zero value is ready.
type Widener struct {
	seen recent[*fragments]
	due  []byte
}

// fragments are those of one datagram that have passed.
type fragments struct {
	high        uint16            // the rest of its identifier
	sums        map[uint16]uint16 // by offset
	size, total int               // which is zero until the last has come
	unsummed    []byte            // the first, while it waits for the others' sums
}

func (f *fragments) whole() bool { return f.total != 0 && f.size >= f.total }

// Widen is Translate for IPv4. It holds a first fragment that has no checksum until the others have passed.
func (w *Widener) Widen(b []byte, unsummed bool, meant Mapper) (widened []byte, held bool) {
	p, ok := parse(b, false)
	if !ok || p.fragment == 0 {
		return Translate(b, unsummed, meant), false
	}
	f := w.note(p)
	if held = p.first() && p.protocol == unix.IPPROTO_UDP && len(p.body) >= udpHeader && be.Uint16(p.body[p.atChecksum():]) == 0; held {
		f.unsummed = bytes.Clone(b)
	} else {
		widened = f.widen(b, unsummed, meant)
	}
	if f.whole() && f.unsummed != nil {
		w.due, f.unsummed = f.widen(f.summed(), false, meant), nil
	}
	return widened, held
}

// Due returns the fragment that was held, as IPv6, or nil. It must come between any two calls of Widen.
func (w *Widener) Due() (widened []byte) {
	widened, w.due = w.due, nil
	return widened
}

func (w *Widener) note(p packet) *fragments {
	f, offset, sum := w.seen.get(p.datagram()), p.fragment&offsetMask, checksum.Add(0, p.body)
	if f == nil || f.whole() || cmp.Or(f.sums[offset], sum) != sum {
		f = &fragments{high: uint16(rand.Uint32()), sums: map[uint16]uint16{}} // a count would keep step with the identifier
		w.seen.put(p.datagram(), f)
	}
	if _, repeated := f.sums[offset]; !repeated {
		f.sums[offset], f.size = sum, f.size+p.length
	}
	if p.fragment&moreFragments == 0 {
		f.total = int(offset)*8 + p.length
	}
	return f
}

func (f *fragments) widen(b []byte, unsummed bool, meant Mapper) []byte {
	if b = Translate(b, unsummed, meant); b != nil {
		be.PutUint16(b[header6+4:], f.high)
	}
	return b
}

// summed returns the first fragment with its datagram's checksum.
func (f *fragments) summed() []byte {
	p, _ := parse(f.unsummed, false)
	p.length = f.total
	sum := uint64(p.pseudoHeader())
	for _, part := range f.sums {
		sum += uint64(part)
	}
	be.PutUint16(p.body[p.atChecksum():], cmp.Or(^checksum.Add(sum, nil), 0xffff))
	return f.unsummed
}

// A Sorter keeps a datagram's IPv6 fragments behind its first, since only that one shows which family wants them. The zero
// value is ready.
type Sorter struct {
	begun recent[bool]
	early []earlyFragment
}

type earlyFragment struct {
	of     datagramID
	packet []byte
}

// Sort reports whether a packet is to be given now, and returns those that follow it.
func (s *Sorter) Sort(b []byte) (now bool, then [][]byte) {
	if len(b) < header6 || b[6] != unix.IPPROTO_FRAGMENT {
		return true, nil
	}
	switch p, ok := parse(b, false); {
	case !ok || s.begun.get(p.datagram()):
	case p.first():
		s.begun.put(p.datagram(), true)
		s.early = slices.DeleteFunc(s.early, func(e earlyFragment) bool {
			if e.of == p.datagram() {
				then = append(then, e.packet)
			}
			return e.of == p.datagram()
		})
	default:
		if len(s.early) == mostEarly { // it goes as IPv6, where it may yet be of use
			then, s.early = [][]byte{s.early[0].packet}, s.early[1:]
		}
		s.early = append(s.early, earlyFragment{p.datagram(), bytes.Clone(b)})
		return false, then
	}
	return true, then
}

// ClampSegments lowers the segment size that a SYN of IPv4 offers, so that a segment fits an MTU. Its sender chose that size
// for IPv6, and the receiver may never hear that a packet was too big.
func ClampSegments(b []byte, unsummed bool, mtu int) {
	const tcpHeader, noOperation, segmentSize = 20, 1, 2
	p, _ := parse(b, false)
	if p.protocol != unix.IPPROTO_TCP || p.fragment != 0 || len(p.body) < tcpHeader || p.body[atTCPFlags]&flagSYN == 0 {
		return
	}
	options := p.body[tcpHeader:min(max(int(p.body[12]>>4)*4, tcpHeader), len(p.body))]
	before := checksum.Add(0, options)
	for rest := options; len(rest) >= 4 && rest[0] != 0; {
		size := max(int(rest[1]), 2)
		switch rest[0] {
		case noOperation:
			size = 1
		case segmentSize:
			be.PutUint16(rest[2:], min(be.Uint16(rest[2:]), uint16(mtu-header4-tcpHeader)))
		}
		rest = rest[min(size, len(rest)):]
	}
	if !unsummed {
		p.amendSum(before, checksum.Add(0, options))
	}
}
