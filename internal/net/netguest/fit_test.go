package netguest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

const fullSegment = netns.MTU - ipHeader - 32

func TestTCPIsCutToItsWayAndJoinedAgain(t *testing.T) {
	j, random := new(joiner), rand.New(rand.NewPCG(1, 1))
	for _, mtu := range []int{netns.LeastMTU, netns.MTU, wire.MaxLongPayload} {
		for _, size := range []int{1, fullSegment, fullSegment + 1, 2 * fullSegment, 8000, netns.MaxSegments * fullSegment} {
			whole, o := large(random, unix.IPPROTO_TCP, 0, size, fullSegment)
			packets, sure := 0, 0
			fitter{mtu, func(p []byte, unsummed, more bool) {
				if !more {
					sure += len(p) - int(o.headers)
				}
				packets++
				if packets == 1 {
					j.begin(self, peer, pack(p, unsummed), true)
				} else if !j.join(self, pack(p, unsummed)) {
					t.Fatalf("%d bytes at %d: packet %d was not joined", size, mtu, packets)
				}
			}}.fit(bytes.Clone(whole), o)
			room := mtu - int(o.headers)
			switch _, got := j.finish(); {
			case !bytes.Equal(got, whole) || packets != (size+room-1)/room:
				t.Errorf("%d bytes at %d came out as %d, from %d packets", len(whole), mtu, len(got), packets)
			case j.headers+j.segment > netns.MTU:
				t.Errorf("%d bytes at %d: the kernel is told of segments of %d", size, mtu, j.segment)
			case sure < (size-1)%fullSegment+1 || sure > fullSegment+room:
				t.Errorf("%d bytes at %d: the last %d would be repaired, and not the kernel's last segment", size, mtu, sure)
			}
		}
	}
}

func TestOnlyASegmentThatMeansTheSameInPartsIsCut(t *testing.T) {
	for name, c := range map[string]struct {
		change func(tcp []byte, o *offload)
		parts  int
	}{
		"a summed one":  {func(_ []byte, o *offload) { *o = offload{} }, 2},
		"an urgent one": {func(tcp []byte, _ *offload) { tcp[atFlags] |= bitURG }, 0},
		"a SYN":         {func(tcp []byte, _ *offload) { tcp[atFlags] = bitSYN }, 0},
		"a signed one":  {func(tcp []byte, _ *offload) { copy(tcp[atOptions:], []byte{1, 1, 19, 10}) }, 0},
	} {
		p, o := large(rand.New(rand.NewPCG(1, 1)), unix.IPPROTO_TCP, 0, fullSegment, fullSegment)
		c.change(p[ipHeader:], &o)
		parts := 0
		why := fitter{netns.LeastMTU, func([]byte, bool, bool) { parts++ }}.fit(p, o)
		if parts != c.parts || (why == DropTooBig) != (parts == 0) {
			t.Errorf("%s gave %d parts, and the drop %q", name, parts, why)
		}
	}
}

func TestFragmentsCoverTheirPacket(t *testing.T) {
	const header = 8
	// A datagram, and the kernel's own fragments at 1,344: one that more follow, and the last.
	for _, offset := range []uint16{0, 1344 | 1, 1344} {
		whole := packet(self, peer, unix.IPPROTO_UDP, netns.MTU-6)
		for i := range whole[ipHeader:] {
			whole[ipHeader+i] = byte(i)
		}
		want := whole[ipHeader:]
		if offset != 0 {
			whole[atNextHeader], want[0] = unix.IPPROTO_FRAGMENT, unix.IPPROTO_UDP
			binary.BigEndian.PutUint16(want[2:], offset)
			want = want[header:]
		}
		var got, id []byte
		fitter{netns.LeastMTU, func(p []byte, _, _ bool) {
			at, more := offset&^1+uint16(len(got)), offset&1
			if got = append(got, p[ipHeader+header:]...); len(got) < len(want) {
				more, id = 1, bytes.Clone(p[ipHeader+4:][:4])
			}
			fits := isIPv6(p) && len(p) <= netns.LeastMTU && p[atNextHeader] == unix.IPPROTO_FRAGMENT && p[ipHeader] == unix.IPPROTO_UDP
			if !fits || binary.BigEndian.Uint16(p[ipHeader+2:]) != at|more || !bytes.Equal(p[ipHeader+4:][:4], id) {
				t.Errorf("from offset %d, a fragment begins %x", offset, p[:ipHeader+header])
			}
		}}.fit(bytes.Clone(whole), offload{})
		if !bytes.Equal(got, want) {
			t.Errorf("from offset %d, %d of %d bytes came out", offset, len(got), len(want))
		}
	}
}
