package netguest

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/agent/path"
	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

const (
	// A device that is busy is about to be closed by the other agent of a move.
	firstReconnect = 5 * time.Millisecond
	maxReconnect   = time.Second

	// maxWaiting bounds the bytes that wait while a task wakes.
	maxWaiting      = path.MaxHeldPerTask
	waitingOverhead = 64 // for each packet, so that small ones count too

	// After a longFreeze, the packets that were held get backlogWait to arrive, so that the tap can see whose senders have timed out.
	longFreeze, backlogWait = time.Second, 100 * time.Millisecond
)

// guest is one copy of a task. Its fields belong to the loop, but where they say otherwise.
type guest struct {
	runtime *Runtime
	port    *agent.Port
	device  *device // nil while it has no namespace
	tap     tap
	// attached is the record as connect last read it, even if the device has gone.
	attached netns.Attachment
	// ended is its Ended, which outlasts its removal.
	ended string

	running, stopped bool
	peer             addr.Locator // the other host of its latest move
	way              way          // how that move takes it
	cold             bool         // that move leaves its memory and connections behind
	unclaimed        bool         // it has not run, and no namespace here is its own yet
	newcomer         bool         // it came from another machine, so a used namespace here is one that it left behind
	left             bool         // the last process had begun to discard it
	revived          bool         // its next Resume is under a new epoch
	dropped          string       // the token of an attachment that is being removed
	released         string       // the token of one whose runtime has called DEL

	frozenAt time.Time // in its latest move, as far as this process has seen

	cancel context.CancelFunc // ends the latest step of a move
	// pack gathers the TCP state, once. It is set while the task is frozen for another machine.
	pack func() (*tcpstate.State, error)

	// While it wakes, packets wait here: the kernel would answer those for a missing socket with a reset.
	waking     bool
	waiting    []waitingPacket
	waitingLen int
	room       room // the host's, which they count against

	knocks []waitingPacket // found it vacant

	unstick     timer.Timer
	unstickWait time.Duration

	reconnect  timer.Timer
	wait       time.Duration
	connecting sync.Mutex // held off the loop, by connect
	// peers are for any namespace that is attached before its sockets have been restored. connecting guards them.
	peers tcpstate.Peers

	aliases *ipv4.Aliases
	told    int // how far a move has sent them

	moving atomic.Value // the token in ending, for those outside its chores

	// These belong to its chores.
	isMachine bool       // it is the machine's own address
	format    partFormat // of its latest move

	ending *ending  // nil unless one is due
	outbox [][]byte // to send before the device is read again
}

type waitingPacket struct {
	from    addr.ID
	payload []byte
}

// room is the part of a port that bounds held packets.
type room interface {
	Reserve(bytes int) bool
	Unreserve(bytes int)
	Dropped() // counts a packet that has found none
}

func (r *Runtime) newGuest(port *agent.Port) *guest {
	g := &guest{runtime: r, port: port, room: port, tap: tap{tcpstate.NewWatch(port.ID())}, aliases: ipv4.NewAliases(port.ID()), cancel: func() {}}
	g.reconnect.Fire = func(time.Time) { g.wake() }
	g.unstick.Fire = func(time.Time) { r.later(port.ID(), g.resumeUnasked, nil) }
	r.guests[port.ID()] = g
	return g
}

// Resume implements agent.Guest.
func (g *guest) Resume(now time.Time, done agent.Done) {
	r := g.runtime
	g.running, g.unclaimed, g.pack, g.wait = true, false, nil, firstReconnect
	if g.way != carried {
		g.waking = g.device == nil
		g.sendOutbox(now)
		g.flow(now)
		g.wake()
		done(now, nil)
		return
	}
	stamp.At("agent: resume")
	g.noteFallback()
	g.waking = true
	adopted, late := g.device == nil, !g.frozenAt.IsZero() && now.Sub(g.frozenAt) > longFreeze
	revived := g.revived
	g.revived, late = false, late && !revived
	var err error
	thaw := func(now time.Time) {
		if g.stopped {
			return
		}
		if err == nil {
			if late {
				g.tap.Late(g.waitingHeaders)
				g.outbox = g.tap.Lead(g.outbox)
			} else {
				g.dropRepeats()
			}
			stamp.At("agent: thaw")
			g.tap.Thaw()
			g.way, g.waking = 0, g.device == nil
			g.sendOutbox(now)
			g.flow(now)
			r.later(g.port.ID(), g.closeEnding, nil)
			g.wake()
		}
		done(now, err)
	}
	r.later(g.port.ID(), func() {
		if revived {
			if err = g.renew(); err != nil {
				return
			}
		} else if adopted {
			_, _ = g.connect() // wake tries again
			g.mend()
		}
		if err = g.resumeProcesses(); err == nil {
			err = g.checkAttached(adopted)
		}
		if late {
			time.Sleep(backlogWait - time.Since(now))
		}
	}, func(now time.Time) {
		if !late || err != nil || g.stopped {
			thaw(now)
			return
		}
		held := wholePackets(g.waiting, g.port.ID())
		r.later(g.port.ID(), func() { g.outbox = g.tap.CatchUp(g.outbox, held) }, thaw)
	})
}

// wholePackets yields waiting packets with their checksums. It may run off the loop, which changes none that it has queued.
func wholePackets(waiting []waitingPacket, to addr.ID) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var packet []byte
		for _, p := range waiting {
			if packet = appendUnpacked(packet[:0], p.from, to, p.payload); isUnsummed(p.payload) {
				field := checksumField(packet[atNextHeader])
				seedChecksum(packet, field)
				finishChecksum(packet[ipHeader:], field)
			}
			if !yield(packet) {
				return
			}
		}
	}
}

func (g *guest) sendOutbox(now time.Time) {
	for _, packet := range tcpstate.Unheard(g.outbox, g.waitingHeaders) {
		if g.device != nil {
			g.device.send(now, packet)
		}
	}
	g.outbox = nil
}

// waitingHeaders yields the start of each waiting packet.
func (g *guest) waitingHeaders(yield func([]byte) bool) {
	const longest = wire.OutsideHeader + 61 // a TCP header, and enough to show that data follows
	var packet []byte
	for _, p := range g.waiting {
		if packet = appendUnpacked(packet[:0], p.from, g.port.ID(), p.payload[:min(len(p.payload), longest)]); !yield(packet) {
			return
		}
	}
}

// flow lets packets pass, the waiting ones first, if the task is awake.
func (g *guest) flow(now time.Time) {
	if !g.running || g.waking {
		return
	}
	if g.device != nil {
		g.device.start()
	}
	segments, bytesLeft := 0, thawBytes
	for _, p := range g.waiting {
		if g.device != nil && segments == burstSegments {
			segments = 0
			bytesLeft -= g.device.makeRoom(now, bytesLeft)
		}
		if wire.NeedsAck(p.payload) {
			segments++
		}
		g.Deliver(now, p.from, 0, p.payload)
	}
	g.dropWaiting()
}

// dropRepeats removes the waiting segments that say only what an earlier one does. Each connection that timed out in the
// freeze has sent some, and each would cost as much as a request and draw an acknowledgement of its own.
func (g *guest) dropRepeats() {
	type segmentKey struct {
		from   addr.ID
		length int
		header string // any outsider's address, and TCP's header as far as its flags
	}
	seen := map[segmentKey]bool{}
	g.waiting = slices.DeleteFunc(g.waiting, func(p waitingPacket) bool {
		if !wire.NeedsAck(p.payload) {
			return false
		}
		_, start := keptOf(p.payload)
		key := segmentKey{p.from, len(p.payload), string(p.payload[keptHeader : start+atWindow])}
		repeat := seen[key]
		seen[key] = true
		return repeat
	})
}

func (g *guest) dropWaiting() {
	g.room.Unreserve(g.waitingLen)
	g.waiting, g.waitingLen = nil, 0
}

// wake brings the task's device in line with its attachment, and keeps trying.
func (g *guest) wake() {
	r := g.runtime
	var err error
	r.later(g.port.ID(), func() {
		if _, err = g.connect(); errors.Is(err, netns.ErrBusy) {
			g.askBack()
		}
	}, func(now time.Time) {
		if !g.running || g.pack != nil || g.waking && g.way == carried { // a move has overtaken it
			return
		}
		if err != nil {
			if g.wait < maxReconnect && 2*g.wait >= maxReconnect {
				r.cfg.Logger.Warn("cannot open the task's device; still trying", "task", g.port.ID(), "error", err)
			}
			g.wait = min(2*g.wait, maxReconnect)
			g.port.Timers().Set(&g.reconnect, now.Add(g.wait))
		}
		g.waking = g.device == nil && errors.Is(err, netns.ErrBusy)
		g.flow(now)
	})
}

// Deliver implements agent.Guest.
func (g *guest) Deliver(now time.Time, from addr.ID, _ uint32, payload []byte) {
	switch r := g.runtime; {
	case !isPacket(payload) || wire.WayOf(payload) == wire.Outward:
		r.drop(DropNotIPv6)
	case g.isMachine && wire.WayOf(payload) == wire.Inward: // or a gateway would lead round the machine's firewall
		r.drop(DropForeignSource)
	case g.waking && g.waitingLen < maxWaiting && g.room.Reserve(len(payload)+waitingOverhead):
		g.waiting = append(g.waiting, waitingPacket{from, bytes.Clone(payload)})
		g.waitingLen += len(payload) + waitingOverhead
	case g.waking || g.device == nil:
		g.room.Dropped()
		r.drop(DropDetached)
		g.knock(from, payload)
	default:
		g.device.deliver(now, from, payload)
	}
}

// Stop implements agent.Guest.
func (g *guest) Stop(now time.Time, why agent.StopReason) {
	r, d, id := g.runtime, g.device, g.port.ID()
	fate := fates[why]
	if fate == mover.Abandoned && g.running { // the source had released it, and its Resume has failed
		fate = mover.Lost
	}
	g.running, g.stopped, g.pack = false, true, nil
	g.dropWaiting()
	g.cancel()
	g.port.Timers().Stop(&g.reconnect)
	g.showStuck(now, false)
	if r.guests[id] == g {
		delete(r.guests, id)
	}
	if d != nil {
		d.pause()
	}
	g.setDevice(nil)
	livesOn := why == agent.StopShutdown || g.unclaimed || why == agent.StopMoved && g.way == lent
	last := &ending{Task: r.taskFor(id, g.peer), Epoch: g.port.Epoch(), Moved: why == agent.StopMoved, released: g.released}
	last.Task.Fate = fate
	if d != nil {
		last.attach(&d.Attachment)
	}
	if d != nil && !livesOn && (g.way != carried || last.Moved) && !last.needless() {
		// The keeper is about to forget the task, so only this would tell the next process that it has ended, and how.
		_ = r.saveEnding(last)
	}
	r.later(id, func() {
		waits := g.ending != nil && g.ending.Arriving && g.ending.Task.Untouched // its namespace is for the next try too
		if d != nil && !livesOn && !waits && !d.Machine && (last.Moved || d.Network == "") {
			_ = netns.Abandon(d.namespace) // its sockets time out by themselves too
		}
		if d != nil {
			_ = d.close() // nothing is buffered
		}
		if why == agent.StopShutdown || livesOn && g.ending == nil {
			return
		}
		if e := g.ending; e != nil {
			if e.Attachment == nil { // the record has the newer path
				e.attach(last.Attachment)
			}
			e.Moved, e.Task.Fate, last = last.Moved, last.Task.Fate, e
		} else {
			last.Spontaneous = true
		}
		r.discard(last)
	}, nil)
}
