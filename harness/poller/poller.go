// Package poller serves the sockets and deadlines of a process's hosts in rounds, as a network card's
// interrupt moderation does. It takes the place of Go's poller, and no packet or state passes through it from one
// host to another.
//
// Waking a process costs several times what a packet does, and tens of thousands of hosts on one machine would
// spend all its cores on that. The wait for a round is real delay, and is measured like any other.
package poller

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/loop"
)

const (
	// Rounds grow further apart by stretch times the wait for a core. Longer rounds cost less for each packet, and
	// they keep the machine's run queues short, so that a hot host or a router still gets the share that it needs.
	stretch = 8
	// MaxGap keeps a round trip under the 50 ms after which a host pings a quiet peer.
	MaxGap = 20 * time.Millisecond

	// burst is how many batches one socket may hand over before the others get a turn.
	burst = 16
)

// A Poller serves any number of lanes from one goroutine.
type Poller struct {
	gap    time.Duration
	origin time.Time // of the lanes' deadlines
	epoll  int       // nothing ever waits on it, so a packet's arrival wakes nobody
	alarm  *loop.Alarm

	mu    sync.Mutex
	lanes []*Lane // nil where one has closed; replaced, never changed

	events [128]unix.EpollEvent
	waited time.Duration // for a core, smoothed
}

// New returns a poller whose rounds start at least gap apart, unless it has a backlog. It lasts as long as its process.
func New(gap time.Duration) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	alarm, err := loop.NewAlarm()
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	return &Poller{gap: gap, origin: time.Now(), epoll: epoll, alarm: alarm}, nil
}

// Run makes rounds, and returns only on failure.
func (p *Poller) Run() error {
	due := time.Now()
	return p.alarm.Serve(func() {
		now := time.Now()
		p.waited += (min(now.Sub(due), MaxGap) - p.waited) / 8
		backlog := p.round()
		if due = now.Add(min(p.gap+stretch*p.waited, MaxGap)); backlog || time.Until(due) < 0 {
			due = time.Now()
		}
		p.alarm.Set(due)
	})
}

// round reports whether it left work undone. Sockets come first, so that no timer fires for want of an answer
// that has arrived.
func (p *Poller) round() (backlog bool) {
	// A raw call does not wake the scheduler's monitor thread, which would cost as much as this wake-up.
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		n = 0 // interrupted
	}
	p.mu.Lock()
	lanes := p.lanes
	p.mu.Unlock()
	backlog = int(n) == len(p.events)
	for _, event := range p.events[:n] {
		if l := lanes[event.Fd]; l != nil && l.receive() {
			backlog = true
		}
	}
	now := int64(time.Since(p.origin))
	for _, l := range lanes {
		if l != nil && l.due.Load() <= now && l.ring() {
			backlog = true
		}
	}
	return backlog
}

// put replaces one lane by another, and returns their index. Nil stands for any free place.
func (p *Poller) put(old, l *Lane) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes = slices.Clone(p.lanes)
	i := slices.Index(p.lanes, old)
	if i < 0 {
		i, p.lanes = len(p.lanes), append(p.lanes, nil)
	}
	p.lanes[i] = l
	return i
}
