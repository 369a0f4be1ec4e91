package netguest

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/agent/path"
)

const (
	// A device that has had no turn for this long was idle, or else its agent has stalled.
	longGap = time.Second
	// These bound what is then read ahead. Only TCP gains by it.
	backlogBytes, backlogPackets, backlogOthers = 4 << 20, 4096, turnReads

	// A thawed task is given burstSegments of the TCP data that has waited, and then its device is read. Its program
	// answers the rest within burstLasts.
	burstSegments, burstLasts = 256, time.Second
	// The host's lanes stand still meanwhile, and the program may send without end. So each of those segments pays for
	// only readsEach, and the whole thaw for thawBytes.
	readsEach, thawBytes = 3, 16 << 20
)

// unread follows whether a device's turns leave packets in it.
type unread struct {
	since time.Time // when they began to, or zero
	// Until burstEnds, a queue counts as long from its start, since it can fill the device before it has lasted.
	burstEnds time.Time
}

// note follows each turn.
func (u *unread) note(now time.Time, more bool) {
	switch {
	case !more:
		u.since = time.Time{}
	case u.since.IsZero() && now.Before(u.burstEnds):
		u.since = now.Add(-path.QueueAfter)
	case u.since.IsZero():
		u.since = now
	}
}

// pressed reports whether that has lasted so long that the path keeps small TCP segments in an outlet.
func (u *unread) pressed(now time.Time) bool {
	return !u.since.IsZero() && now.Sub(u.since) >= path.QueueAfter
}

// makeRoom reads a device that is being given the packets of a freeze. Each draws an acknowledgement and a reply, and those of
// thousands of connections would overflow it. No agent has a copy of what is dropped there, and a restored socket that
// has measured the freeze resends only after seconds. It stops at about most bytes, and returns how many it has read.
func (d *device) makeRoom(now time.Time, most int) (size int) {
	d.behind.burstEnds = now.Add(burstLasts)
	d.behind.note(now, true)
	for range readsEach * burstSegments / turnReads {
		if d.watch == nil || size >= most {
			break
		}
		bytes, more := d.readSome(now, turnReads, 1)
		size += bytes
		if !more {
			break
		}
	}
	return size
}

// sendBacklog is the turn that follows such a gap. It looks at all that waits before it sends any.
func (d *device) sendBacklog(now time.Time) (size int) {
	f := &d.buffers().in
	var packets [][]byte
	var offloads []offload
	for others := 0; size < backlogBytes && len(packets) < backlogPackets && others < backlogOthers; {
		packet, errno := d.read(f)
		if errno != 0 { // the next turn meets any that lasts
			break
		} else if !isIPv6(packet) || packet[atNextHeader] != unix.IPPROTO_TCP {
			others++
		}
		packets, offloads, size = append(packets, bytes.Clone(packet)), append(offloads, f.offload), size+len(packet)
	}
	if len(packets) >= turnReads { // the agent has stalled, so this is a backlog of all that time
		d.behind.since = now.Add(-longGap)
	}
	withheld := d.tap.Stale(packets)
	for i, packet := range packets {
		if !withheld[i] {
			d.forward(now, packet, offloads[i])
		}
	}
	return size
}
