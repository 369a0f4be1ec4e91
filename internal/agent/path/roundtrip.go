package path

import "time"

// roundTrip estimates how long echoes take, as TCP does, from packets that were not retried. One serves all of a lane's
// peers, since most of the delay that matters is overload. It fades without samples, so that a peer's pause does not
// slow the recovery from the next fault.
type roundTrip struct {
	mean, deviation time.Duration
	at              time.Time // of the last sample
}

func (r *roundTrip) halvings(now time.Time) uint {
	return uint(max(now.Sub(r.at), 0) / roundTripHalfLife)
}

func (r *roundTrip) add(now time.Time, sample time.Duration) {
	sample = min(sample, 2*(r.timeout(now)+minWait), maxFirstWait) // one straggler or replay does little
	n := r.halvings(now)
	r.mean, r.deviation, r.at = r.mean>>n, r.deviation>>n, now
	gap := sample - r.mean
	r.mean += gap / 8
	r.deviation += (gap.Abs() - r.deviation) / 4
}

// timeout returns a time that few echoes take.
func (r *roundTrip) timeout(now time.Time) time.Duration {
	return min(r.mean+4*r.deviation, maxFirstWait) >> r.halvings(now)
}

// lateness is how long one peer's last echo took. An overloaded host is late for thousands of senders, whose other
// peers are prompt. Their lanes' estimates and budgets would let each of them retry, and so keep it overloaded.
type lateness struct {
	took time.Duration
	sent tick // the echoed packet's number, so that a replay says nothing new
}

// latenessLasts lets the latest echo that a flight waits for cover the next packet of a stream that has backed off.
const latenessLasts = retryFor + streamBackoff

// timeout returns a time that the peer's next echo is unlikely to take.
func (l lateness) timeout(clock tick) time.Duration {
	if clock > l.sent+ticks(latenessLasts) {
		return 0
	}
	return min(2*l.took, maxFirstWait)
}
