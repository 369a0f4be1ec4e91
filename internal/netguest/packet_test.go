package netguest

import (
	"bytes"
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/netns"
	"perch.example/perch/internal/wire"
)

const self, peer addr.ID = 1, 2

func packet(from, to addr.ID, protocol byte, size int) []byte {
	p := binary.BigEndian.AppendUint16([]byte{0x6a, 0xbc, 0xde, 0xf0}, uint16(size-ipHeader))
	p = append(append(append(p, protocol, 64), from.Addr().AsSlice()...), to.Addr().AsSlice()...)
	return append(p, bytes.Repeat([]byte{0x10}, size-ipHeader)...)
}

func TestPackDrops(t *testing.T) {
	outside := packet(self, peer, unix.IPPROTO_TCP, 60)
	outside[24] = 0xff
	for want, p := range map[Drop][]byte{
		dropNone:          packet(self, peer, unix.IPPROTO_TCP, netns.MTU),
		DropTooBig:        packet(self, peer, unix.IPPROTO_TCP, netns.MTU+1),
		DropForeignSource: packet(3, peer, unix.IPPROTO_TCP, 60),
		DropNotATask:      outside,
		DropNotIPv6:       packet(self, peer, unix.IPPROTO_TCP, 60)[:59],
	} {
		if _, _, got := pack(self, p); got != want {
			t.Errorf("dropped as %q, want %q", got, want)
		}
	}
}

// With rightWord as its first word of data, the checksum of a UDP packet of 51 bytes comes to zero.
const rightWord = 0x3319

func TestZeroUDPChecksumIsSentAsOnesOnlyIfComputed(t *testing.T) {
	for word := range 1 << 16 {
		p := packet(self, peer, unix.IPPROTO_UDP, 51)
		clear(p[udpChecksum : udpChecksum+2])
		binary.BigEndian.PutUint16(p[udpChecksum+2:], uint16(word))
		var want uint16
		if word == rightWord {
			want = 0xffff
		}
		_, payload, _ := pack(self, p)
		if got := binary.BigEndian.Uint16(appendPacket(nil, self, peer, payload)[udpChecksum:]); got != want {
			t.Fatalf("with the word %#x the checksum is %#x, want %#x", word, got, want)
		}
	}
}

func TestOnlyAZeroUDPChecksumIsRewritten(t *testing.T) {
	for protocol, words := range map[byte]uint32{
		unix.IPPROTO_UDP: rightWord << 16, // a right checksum
		unix.IPPROTO_TCP: rightWord,       // what would be rewritten in UDP
	} {
		p := packet(self, peer, protocol, 51)
		binary.BigEndian.PutUint32(p[udpChecksum:], words)
		if _, payload, _ := pack(self, bytes.Clone(p)); !bytes.Equal(appendPacket(nil, self, peer, payload), p) {
			t.Errorf("%x travels as %x", p, payload)
		}
	}
}

func FuzzPacket(f *testing.F) {
	f.Add(packet(self, peer, unix.IPPROTO_TCP, netns.MTU))
	f.Add(packet(self, peer, unix.IPPROTO_ICMPV6, ipHeader))
	f.Add(packet(self, peer, unix.IPPROTO_TCP, 900)[netns.Elided:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if to, payload, drop := pack(self, bytes.Clone(data)); drop == dropNone && data[6] != unix.IPPROTO_UDP {
			if len(payload) > wire.MaxPayload || !isPacket(payload) || !bytes.Equal(appendPacket(nil, self, to, payload), data) {
				t.Fatalf("%x travels as %x", data, payload)
			}
		}
		// Whatever another task sends, it arrives from that task.
		if isPacket(data) && len(data) <= wire.MaxPayload {
			b := writeBatch{to: &device{Attachment: netns.Attachment{ID: self}}}
			if !b.add(peer, data) {
				t.Fatal("an empty batch is full")
			}
			if to, _, drop := pack(peer, b.packets[0][headroom:]); to != self || drop != dropNone {
				t.Fatalf("%x arrives for %v, or as %q", data, to, drop)
			}
		}
	})
}

func TestARunHasRoomToBeJoined(t *testing.T) {
	b := writeBatch{to: &device{Attachment: netns.Attachment{ID: self}}}
	_, payload, _ := pack(peer, packet(peer, self, unix.IPPROTO_TCP, netns.MTU))
	for b.add(peer, payload) {
	}
	for i, p := range b.packets {
		if head := cap(p) >= netns.MaxSegments*netns.MTU; head != (i%netns.MaxSegments == 0) {
			t.Errorf("packet %d has room for %d bytes", i, cap(p))
		}
	}
	if len(b.packets) != maxBatch {
		t.Errorf("the batch took %d packets", len(b.packets))
	}
}
