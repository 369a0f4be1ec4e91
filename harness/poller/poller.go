// Package poller serves the sockets and deadlines of a process's hosts in rounds, as a network card's
// interrupt moderation does. It takes the place of Go's poller, and no packet or state passes through it from one
// host to another.
//
// Waking a process costs several times what a packet does, and tens of thousands of hosts on one machine would
// spend all its cores on that. The wait for a round is real delay, and is measured like any other.
package poller

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/node/loop"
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

// A Poller serves any number of lanes, one at a time.
type Poller struct {
	origin time.Time // of the lanes' deadlines
	epoll  int
	alarm  *loop.Alarm
	// bell is a copy of epoll that Go's poller watches. Once it is closed, a packet's arrival wakes nobody.
	bell *os.File
	gap  atomic.Int64 // zero until Batch

	mu    sync.Mutex
	lanes []*Lane // nil where one has closed; replaced, never changed

	serving sync.Mutex // held for a round, and guards events
	events  [128]unix.EpollEvent
}

// New returns a poller that serves each packet as it comes, until Batch. It lasts as long as its process.
func New() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	p := &Poller{origin: time.Now(), epoll: epoll}
	if err = unix.SetNonblock(bell, true); err == nil {
		p.alarm, err = loop.NewAlarm()
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(bell), unix.Close(epoll))
	}
	p.bell = os.NewFile(uintptr(bell), "epoll")
	return p, nil
}

// Batch makes rounds start at least gap apart, unless there is a backlog.
func (p *Poller) Batch(gap time.Duration) {
	p.gap.Store(int64(gap))
	_ = p.bell.Close() // fails only the second time
}

// Run makes rounds, and returns only on failure.
func (p *Poller) Run() error {
	go p.answerBell()
	due := time.Now()
	var waited time.Duration // for a core, smoothed
	return p.alarm.Serve(func() {
		now := time.Now()
		waited += (min(now.Sub(due), MaxGap) - waited) / 8
		gap := cmp.Or(time.Duration(p.gap.Load()), MaxGap)
		switch p.round() {
		case light:
			gap = min(gap+stretch*waited, MaxGap)
		case busy: // a hot host's rounds are already worth their wake-ups
		case behind:
			gap = 0
		}
		if due = now.Add(gap); time.Until(due) < 0 {
			due = time.Now()
		}
		p.alarm.Set(due)
	})
}

// answerBell ends when the bell is closed. Should it fail before, the alarm's rounds still serve every socket.
func (p *Poller) answerBell() {
	raw, err := p.bell.SyscallConn()
	for err == nil {
		err = raw.Read(func(uintptr) bool { return p.round() == behind })
	}
}

// load is how much a round found.
type load int

const (
	light  load = iota
	busy        // a socket filled a batch
	behind      // work was left undone
)

// round reads the sockets first, so that no timer fires for want of an answer that has arrived.
func (p *Poller) round() (found load) {
	p.serving.Lock()
	defer p.serving.Unlock()
	// A raw call does not wake the scheduler's monitor thread, which would cost as much as this wake-up.
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		n = 0 // interrupted
	}
	p.mu.Lock()
	lanes := p.lanes
	p.mu.Unlock()
	if int(n) == len(p.events) {
		found = behind
	}
	for _, event := range p.events[:n] {
		if l := lanes[event.Fd]; l != nil {
			found = max(found, l.receive())
		}
	}
	now := int64(time.Since(p.origin))
	for _, l := range lanes {
		if l != nil && l.due.Load() <= now && l.ring() {
			found = behind
		}
	}
	return found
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
