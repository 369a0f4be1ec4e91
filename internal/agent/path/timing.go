package path

import "time"

// Every wait on the path derives from the promise that a stream resumes within 2 s. A stream that has backed off
// sends once a second, so its next packet must find any way that is open within the other second.
const (
	promise       = 2 * time.Second
	streamBackoff = time.Second
	recovery      = promise - streamBackoff

	// retryFor is how long a packet is sent again.
	retryFor = recovery * 4 / 5
	// trustFor is how long an echo vouches for a path. It is longer than a stream delays an acknowledgement, or the
	// last packet of each exchange would cost an echo.
	trustFor = recovery / 8

	// The wait for an echo starts at minWait through a router and twice that otherwise, or at the round trip if that
	// is longer, up to maxFirstWait. It doubles up to maxWait. Routers are tried in doubling numbers too, so that
	// the last of 16 is reached in about 130 ms.
	minWait      = recovery / 125
	maxFirstWait = recovery / 4
	maxWait      = recovery / 5
	// roundTripHalfLife is how fast late echoes are forgotten once they stop.
	roundTripHalfLife = recovery / 2
	// A packet that takes lateAfter has been in a queue. A peer is looked for once it has been silent for patienceFor
	// times the delay, which for that one leaves time to recover.
	lateAfter   = (promise - recovery) / patienceFor
	patienceFor = 16
	// The end of any outage looks like congestion, so minBackoff leaves time to get round a fault that follows it. It
	// covers the next packet of a stream that has backed off, and maxBackoff covers one that is slow to come.
	minBackoff = streamBackoff + 2*maxWait
	maxBackoff = promise
	// A host is jammed once packets have taken over jamDelay at times jamAfter apart, and for jamLasts after the latest.
	jamDelay = recovery / 4
	jamAfter = recovery / 2
	jamLasts = 2 * promise
	// A lane is starved while it is further behind its input than the wait for an echo.
	starvedAbove = 2 * minWait
	// A packet with no receipt after overdueAfter is late. That is half of the shortest timeout of TCP and of streams.
	overdueAfter = maxWait / 2
	// QueueAfter is how far a lane may fall behind a socket or a device before TCP waits in its intake or an outlet.
	// Those copy each packet, so they begin only when TCP's timeouts come near, and not in a busy service's usual bursts.
	QueueAfter = overdueAfter / 2
	// tcpBackoff is the longest that the kernel's TCP waits before it sends a segment again.
	tcpBackoff = 2 * time.Minute
	// A segment that is sent again after renumberAfter gets a new number, since a window is sure to keep only recovery.
	renumberAfter = recovery / 2
	// echoDelay is how long an echo or a receipt waits for a reply to ride on.
	echoDelay = minWait / 2

	// clockSlack is how far a packet's number may be from its host's clock, and that from the latest clock it has met.
	clockSlack = recovery / 100
	// forgetAfter is how long a task remembers a quiet peer at least. A new peer whose clock is further behind may
	// lose one packet.
	forgetAfter = 2 * promise
)
