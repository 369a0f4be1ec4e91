package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/flat"
	"perch.example/perch/internal/wire"
)

// A host answers the packets for one bucket of tasks in the order in which they came. So while its receipts are late, they
// show how far it has got, and a packet that was sent after that point is still in its queue. That holds for all of a
// lane's tasks, so one that has never met the host sends it no copies either.

// A lateHost is one bucket of a host whose last receipt was overdue.
type lateHost struct {
	reached time.Time     // when the packet that it named was sent
	delay   time.Duration // that the receipt took, as far as that is believed
	until   time.Time     // from then on, a host that has given no other is silent
}

type lateHosts struct {
	flat.Map[uint64, lateHost]
	sweepAt int // a size
}

func bucketAt(host addr.Locator, task addr.ID) uint64 {
	return uint64(host)*wire.Buckets + uint64(wire.Bucket(task))
}

// note takes a new packet with a receipt. A number is a reading of the clock, so the packet that it names need not have been kept.
func (s *lateHosts) note(now time.Time, p *peer, m *wire.Data) {
	key, delay := bucketAt(m.Origin, m.Src.ID), time.Duration(p.arrivalOf(m)-m.Receipt.Highest(p.sent))
	if delay < overdueAfter {
		if s.Len() > 0 {
			s.Delete(key)
		}
		return
	}
	reached := now.Add(-m.Waited - delay)
	// The end of any outage brings a late receipt too, so only the host's own word that it is jammed counts for long.
	if !m.Jammed {
		delay = min(delay, maxFirstWait/2)
	}
	if s.Len() >= s.sweepAt {
		s.sweep(now)
	}
	if reached.After(s.Get(key).reached) {
		// A full link is late too, and drops. So no packet goes without a copy for longer than a stream would wait.
		*s.Add(key) = lateHost{reached: reached, delay: delay, until: now.Add(min(2*delay, streamBackoff))}
	}
}

// sweep runs each time that the number of hosts has doubled, so it needs no timer.
func (s *lateHosts) sweep(now time.Time) {
	var silent []uint64
	for key, h := range s.All() {
		if now.After(h.until) {
			silent = append(silent, key)
		}
	}
	for _, key := range silent {
		s.Delete(key)
	}
	s.sweepAt = max(2*s.Len(), fewPeers)
}

// lateHost returns what is known of the peer's, or zero if it is prompt or silent.
func (l *Lane) lateHost(now time.Time, p *peer) lateHost {
	if l.late.Len() == 0 {
		return lateHost{}
	}
	h := l.late.Get(bucketAt(p.host, p.id))
	if now.Add(-l.lag(now)).After(h.until) {
		return lateHost{}
	}
	return h
}

// holds reports whether a packet that was sent then is still in the host's queue. One that has just left it may have a
// receipt that waits for a reply to ride on.
func (h lateHost) holds(sent time.Time) bool {
	return h.delay > 0 && sent.Add(overdueAfter).After(h.reached)
}

// markPassed counts as overtaken the packets that a late host has got beyond.
func (r *registry) markPassed(h lateHost) {
	for r.overtaken < len(r.packets) && !h.holds(r.packets[r.overtaken].sent) {
		r.overtaken++
	}
}
