package netguest

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// A fixedRoom is the bytes that are left.
type fixedRoom int

func (*fixedRoom) Dropped()              {}
func (r *fixedRoom) Unreserve(bytes int) { *r += fixedRoom(bytes) }
func (r *fixedRoom) Reserve(bytes int) bool {
	fits := bytes <= int(*r)
	if fits {
		*r -= fixedRoom(bytes)
	}
	return fits
}

func TestWakingTasksShareTheHostsRoom(t *testing.T) {
	payload := udpPayload(outsider, self.Addr(), wire.Inward)
	whole := fixedRoom(3 * (len(payload) + waitingOverhead))
	room, runtime := new(whole), new(Runtime)
	first, second := &guest{runtime: runtime, waking: true, room: room}, &guest{runtime: runtime, waking: true, room: room}
	for _, g := range []*guest{first, first, second, second} {
		g.Deliver(time.Time{}, peer, 0, payload)
	}
	if len(first.waiting) != 2 || len(second.waiting) != 1 {
		t.Fatalf("%d and %d packets wait, in room for 3", len(first.waiting), len(second.waiting))
	}
	for _, g := range []*guest{first, second} {
		g.running, g.waking = true, false
		new(timer.Heap).Set(&g.reconnect, time.Unix(1, 0)) // its device would not open, so it answers nothing
		g.flow(time.Time{})
	}
	if *room != whole {
		t.Errorf("%d of %d bytes are free again", *room, whole)
	}
}

func TestRepeatsOfAFreezeAreDeliveredOnce(t *testing.T) {
	segment := func(seq, ack byte, data string) []byte {
		header := [keptHeader + atOptions]byte{keptNextHeader: unix.IPPROTO_TCP, keptHeader + atDataOffset: 5 << 4, keptHeader + atFlags: bitACK}
		header[keptHeader+atSequence], header[keptHeader+atAck] = seq, ack
		return append(header[:], data...)
	}
	datagram := udpPayload(outsider, self.Addr(), wire.Inward)
	news := []waitingPacket{
		{peer, segment(1, 1, "a")}, {peer, segment(2, 1, "b")}, {peer, segment(1, 1, "ab")}, {peer, segment(1, 2, "a")}, {peer + 1, segment(1, 1, "a")},
		{peer, segment(3, 1, "")}, {peer, segment(3, 1, "")}, {peer, datagram}, {peer, datagram},
	}
	g := &guest{waiting: slices.Concat(news, news[:5])}
	if g.dropRepeats(); !reflect.DeepEqual(g.waiting, news) {
		t.Errorf("these wait: %v", g.waiting)
	}
}
