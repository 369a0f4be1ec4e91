package netguest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/wire"
)

const self, peer addr.ID = 1, 2

func packet(from, to addr.ID, protocol byte, size int) []byte {
	p := binary.BigEndian.AppendUint16([]byte{0x6a, 0xbc, 0xde, 0xf0}, uint16(size-ipHeader))
	p = append(append(append(p, protocol, 64), from.Addr().AsSlice()...), to.Addr().AsSlice()...)
	return append(p, bytes.Repeat([]byte{0x10}, size-ipHeader)...)
}

// plainSum is RFC 1071's, a byte at a time, over the pseudo-header and some of what follows it.
func plainSum(p []byte, protocol byte, length int, body []byte) uint16 {
	sum := int(protocol) + length
	for i, b := range append(bytes.Clone(p[atSource:ipHeader]), body...) {
		sum += int(b) << (8 * (1 - i%2))
	}
	return uint16((sum-1)%0xffff + 1)
}

// large returns a packet as a kernel leaves it to a device, with so many bytes of extension headers.
func large(random *rand.Rand, protocol byte, extensions, data, segment int) ([]byte, offload) {
	start, header, kind := ipHeader+extensions, atUDPEnd, uint8(unix.VIRTIO_NET_HDR_GSO_UDP_L4)
	if protocol == unix.IPPROTO_TCP {
		header, kind = 32, unix.VIRTIO_NET_HDR_GSO_TCPV6
	}
	p := packet(self, peer, protocol, start+header+data)
	for i := ipHeader; i < len(p); i++ {
		p[i] = byte(random.Uint32())
	}
	if extensions > 0 {
		p[atNextHeader], p[ipHeader], p[ipHeader+1] = unix.IPPROTO_DSTOPTS, protocol, byte(extensions/8-1)
	}
	if protocol == unix.IPPROTO_TCP {
		p[start+atDataOffset], p[start+atFlags] = 8<<4, bitACK|bitPSH
	}
	setLength(p, start, protocol)
	binary.BigEndian.PutUint16(p[start+checksumField(protocol):], plainSum(p, protocol, len(p)-start, nil))
	if data <= segment {
		kind = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	return p, offload{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, kind, uint16(start + header), uint16(min(segment, data)), uint16(start), uint16(checksumField(protocol))}
}

func someLarge(seed uint64, extensions int) (protocol byte, p []byte, o offload) {
	random := rand.New(rand.NewPCG(seed, 0))
	protocol, segment := []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP}[seed%2], 1+random.IntN(1200)
	p, o = large(random, protocol, extensions, 1+random.IntN(segment*netns.MaxSegments), segment)
	return protocol, p, o
}

func TestJoiningUndoesSplitting(t *testing.T) {
	j := new(joiner)
	for seed := range uint64(500) {
		_, whole, o := someLarge(seed, 0)
		first := true
		split(bytes.Clone(whole), o, true, func(p []byte, unsummed bool) {
			payload := pack(p, unsummed)
			switch {
			case len(payload) > wire.MaxPayload || !unsummed || !isPacket(payload):
				t.Fatalf("seed %d: a segment travels as %x", seed, payload)
			case first:
				j.begin(self, peer, payload, true)
			case !j.join(self, payload):
				t.Fatalf("seed %d: segment %d was not joined", seed, j.count)
			}
			first = false
		})
		if _, got := j.finish(); !bytes.Equal(got, whole) || j.offload != o {
			t.Fatalf("seed %d: %d bytes with %+v came out as %d with %+v", seed, len(whole), o, len(got), j.offload)
		}
	}
}

func TestOnlyTheNextSegmentOfAFlowIsJoined(t *testing.T) {
	var payloads [][]byte
	whole, o := large(rand.New(rand.NewPCG(1, 1)), unix.IPPROTO_TCP, 0, 300, 100)
	split(whole, o, true, func(p []byte, unsummed bool) { payloads = append(payloads, bytes.Clone(pack(p, unsummed))) })
	j := new(joiner)
	j.begin(self, peer, payloads[0], true)
	if j.join(self, payloads[2]) || j.join(3, payloads[1]) {
		t.Error("joined past a gap, or another task's packet")
	}
	for i := range keptHeader + 32 {
		changed := bytes.Clone(payloads[1])
		changed[i] ^= 0x20
		if field := i - keptHeader; field != atTCPChecksum && field != atTCPChecksum+1 && j.join(self, changed) {
			t.Errorf("joined a segment whose byte %d differs", i)
		}
	}
}

func TestSegmentsBehindExtensionHeadersAreWholeAndSummed(t *testing.T) {
	for seed := range uint64(300) {
		protocol, whole, o := someLarge(seed, 8*int(seed%3))
		var data []byte
		why := split(bytes.Clone(whole), o, seed%3 != 0, func(p []byte, unsummed bool) {
			body := p[o.sumStart:]
			if _, why := addressee(self, p); why != dropNone || unsummed || plainSum(p, protocol, len(body), body) != 0xffff {
				t.Fatalf("seed %d: the segment at %d is %x", seed, len(data), p)
			}
			if protocol == unix.IPPROTO_TCP && binary.BigEndian.Uint32(body[atSequence:])-binary.BigEndian.Uint32(whole[o.sumStart+atSequence:]) != uint32(len(data)) {
				t.Fatalf("seed %d: the segment at %d has the wrong number", seed, len(data))
			}
			data = append(data, p[o.headers:]...)
		})
		if why != dropNone || !bytes.Equal(data, whole[o.headers:]) {
			t.Fatalf("seed %d: %d of %d bytes came out, and the drop is %q", seed, len(data), len(whole), why)
		}
	}
}

func TestAChecksumOfZeroIsSentAsOnes(t *testing.T) {
	b := []byte{0, 0, 0xff, 0xff}
	if finishChecksum(b, 0); !bytes.Equal(b, []byte{0xff, 0xff, 0xff, 0xff}) {
		t.Errorf("the datagram is %x", b)
	}
}

func TestDroppedPacketsAreExplained(t *testing.T) {
	outside, multicast := packet(self, peer, unix.IPPROTO_TCP, 60), packet(self, peer, unix.IPPROTO_UDP, 60)
	outside[atDestination], outside[atDestination+1], multicast[atDestination] = 0xfe, 0x80, 0xff // no gateway passes link-local
	for _, c := range []struct {
		packet []byte
		why    Drop
		icmp   byte
	}{
		{packet(self, peer, unix.IPPROTO_TCP, netns.MTU), dropNone, 0},
		{packet(self, peer, unix.IPPROTO_TCP, netns.MTU+1), DropTooBig, 2},
		{packet(self, peer, unix.IPPROTO_ICMPV6, netns.MTU+1), DropTooBig, 0}, // itself an error
		{packet(3, peer, unix.IPPROTO_TCP, 60), DropForeignSource, 1},
		{outside, DropNotATask, 1},
		{multicast, DropNotATask, 0},
		{packet(self, peer, unix.IPPROTO_TCP, 60)[:59], DropNotIPv6, 0},
	} {
		_, why := addressee(self, c.packet)
		if why == dropNone {
			why = split(c.packet, offload{}, true, func([]byte, bool) {})
		}
		answer := appendICMPError(nil, c.packet, why)
		if why != c.why || (len(answer) > 0) != (c.icmp != 0) {
			t.Errorf("dropped as %q with the answer %x, want %q", why, answer, c.why)
		} else if len(answer) > 0 && (answer[ipHeader] != c.icmp || plainSum(answer, unix.IPPROTO_ICMPV6, len(answer)-ipHeader, answer[ipHeader:]) != 0xffff) {
			t.Errorf("the answer to %q is %x", why, answer)
		}
	}
}

func TestAPacketsClassIsItsDatagrams(t *testing.T) {
	for class, congested := range map[byte]byte{0xba: 0xbb, 0xb8: 0xb8} { // with ECN, and without
		p := packet(self, peer, unix.IPPROTO_ICMPV6, 60)
		p[0], p[1] = 6<<4|class>>4, class<<4|0xf
		m := &wire.Data{Payload: pack(p, false)}
		if got := wire.ChannelOf(1, m).Class; got != class {
			t.Errorf("class %#x travels as %#x", class, got)
		}
		wire.MarkCongested(m)
		if got := appendUnpacked(nil, self, peer, m.Payload); got[0]<<4|got[1]>>4 != congested {
			t.Errorf("class %#x arrives from a congested link as %x", class, got[:2])
		}
	}
}

func FuzzPacket(f *testing.F) {
	_, p, o := someLarge(2, 8)
	f.Add(p[:min(len(p), 3000)], o.flags, o.kind, o.segment, o.sumStart, o.sumOffset)
	p, o = large(rand.New(rand.NewPCG(1, 1)), unix.IPPROTO_TCP, 0, 2000, 1326)
	f.Add(p, o.flags, o.kind, o.segment, o.sumStart, o.sumOffset)
	for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_FRAGMENT} {
		f.Add(packet(self, peer, protocol, netns.MTU), uint8(0), uint8(0), uint16(0), uint16(0), uint16(0))
	}
	j := new(joiner)
	f.Fuzz(func(t *testing.T, data []byte, flags, kind uint8, segment, start, field uint16) {
		if to, why := addressee(self, data); why == dropNone && to != wire.ToOutside {
			fitter{netns.LeastMTU, func(p []byte, unsummed, _ bool) {
				want := bytes.Clone(p)
				if payload := pack(p, unsummed); len(payload) > wire.MaxPayload || !isPacket(payload) || !bytes.Equal(appendUnpacked(nil, self, to, payload), want) {
					t.Fatalf("%x travels as %x", want, payload)
				}
			}}.fit(bytes.Clone(data), offload{flags, kind, 0, segment, start, field})
		}
		// Whatever another task sends, it arrives from that task.
		if isPacket(data) && len(data) <= wire.MaxLongPayload && wire.WayOf(data) == wire.Between {
			j.begin(peer, self, data, true)
			j.join(peer, data)
			_, p := j.finish()
			if to, why := addressee(peer, p); to != self || why != dropNone {
				t.Fatalf("%x arrives for %v, or as %q", data, to, why)
			}
		}
	})
}
