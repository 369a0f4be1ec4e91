package tcpstate

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/segment"
)

func info(fd *int) *unix.TCPInfo {
	return must(unix.GetsockoptTCPInfo(*fd, unix.SOL_TCP, unix.TCP_INFO))
}

func unread(fd *int) uint32 { return must(unix.IoctlGetUint32(*fd, unix.SIOCINQ)) }

// lose drops all that the task has sent.
func (k *task) lose() {
	k.emit()
	k.wire = nil
}

// relayResent delivers what the watch has resent, and nothing of the kernel's.
func (k *task) relayResent(to *task) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wire, k.resent = k.resent, nil
	k.deliver(to, len(k.wire))
}

func TestWatchResendsForARestoredSocket(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	server.move()
	must(unix.Write(*s, noise[:100]))
	server.lose()
	eventually(t, "the data arrives", func() bool {
		server.relayResent(client)
		return unread(c) == 100
	})
}

func TestWatchResendsToASilentPeer(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	client.watch.Unanswered(server.id.Addr())
	must(unix.Write(*c, noise[:100]))
	second := client.dial(server)
	client.lose()
	eventually(t, "the data and the SYN arrive", func() bool {
		client.relayResent(server)
		server.emit()
		server.deliver(client, len(server.wire))
		return unread(s) == 100 && info(second).State == stateEstablished
	})
}

func TestRousedSocketResendsAtOnce(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	must(unix.Write(*c, noise[:100]))
	eventually(t, "it has backed off", func() bool { return info(c).Backoff >= 3 })
	client.lose()
	must(0, client.watch.Rouse())
	client.emit()
	if backoff := info(c).Backoff; backoff > 1 {
		t.Errorf("it has still backed off %d times", backoff)
	}
	eventually(t, "the data arrives", func() bool {
		exchange(client, server)
		return unread(s) == 100
	})
}

// An agent that holds a task's packets for a while echoes them, so nothing says that it is silent.
func TestWatchResendsWhatASocketRepeats(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	must(unix.Write(*c, noise[:100]))
	eventually(t, "the data arrives", func() bool {
		must(0, client.Drain(0, func(p []byte) bool { client.watch.Sent(p); return true }))
		client.relayResent(server)
		return unread(s) == 100
	})
}

func TestRestoredPeerTakesWhatIsResent(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	client.move()
	must(unix.Write(*c, noise[:100]))
	client.lose()
	must(unix.Write(*s, noise[:100]))
	eventually(t, "the reply is acknowledged", func() bool {
		server.emit()
		server.deliver(client, len(server.wire))
		must(0, client.Drain(0, func(p []byte) bool {
			if t, _ := segment.Parse(p); t.Packet != nil && t.Bare() {
				client.send(p)
			}
			return true
		}))
		client.deliver(server, len(client.wire))
		return must(unix.IoctlGetUint32(*s, unix.SIOCOUTQ)) == 0
	})
	server.move()
	eventually(t, "the data arrives", func() bool {
		client.relayResent(server)
		return unread(s) == 100
	})
}

func TestSleeperIsRousedBeforeItHearsItsPeer(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, _ := connection(client, server)
	must(unix.Write(*c, noise[:100]))
	client.emit()
	sent, _ := segment.Parse(client.wire[len(client.wire)-1])
	eventually(t, "it has backed off", func() bool { return info(c).Backoff >= 3 })
	client.lose()
	must(0, client.watch.Rouse())
	half := segment.Header{From: sent.To(), To: sent.From(), Flags: segment.ACK, Seq: sent.Ack(), Ack: sent.Seq() + 50, Window: 1000}
	server.wire = [][]byte{half.Build().Packet}
	server.deliver(client, 1)
	client.emit()
	if backoff := info(c).Backoff; backoff > 1 {
		t.Errorf("it has still backed off %d times", backoff)
	}
}

// They are too many for each to be seen to repeat itself.
func TestWatchResendsEverySYN(t *testing.T) {
	t.Parallel()
	const count = 100
	client, server := newTasks(t, 1)
	for range count {
		client.dial(server)
	}
	client.lose()
	resent := map[uint16]int{}
	eventually(t, "each has been resent three times", func() bool {
		client.mu.Lock()
		packets := client.resent
		client.resent = nil
		client.mu.Unlock()
		for _, p := range packets {
			client.watch.Sent(p)
			s, _ := segment.Parse(p)
			resent[s.From().Port()]++
		}
		return len(resent) == count && slices.Min(slices.Collect(maps.Values(resent))) >= 3
	})
}

func TestOneSlowRoundTripPutsNoResendOff(t *testing.T) {
	s := socket{timer: 2 * time.Second, info: &unix.TCPInfo{Rtt: 700_000, Min_rtt: 700_000}}
	if s.oversleeps(resendAfter) || !s.oversleeps(time.Second/2) {
		t.Error("it should be resent for after half a second, and not at once")
	}
}

// A device is read for a moment after its task has let go of it.
func TestWatchWithoutADeviceKeepsNothing(t *testing.T) {
	w := NewWatch(1)
	packet := flow{addr.ID(1).Addr(), port, port}.toward(2, segment.ACK, 1, 1).Build(1).Packet
	w.Sent(packet)
	if w.Sent(packet); w.busy.Load() {
		t.Error("it would ask a kernel that it does not have")
	}
}

// Its timeout is still long, and a peer that moves forgets what it got out of order.
func TestWatchResendsWhatASocketSendsWhileItRecovers(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	must(0, unix.SetsockoptInt(*c, unix.SOL_TCP, unix.TCP_NODELAY, 1))
	client.watch.Unanswered(server.id.Addr())
	must(unix.Write(*c, noise[:100]))
	client.lose()
	client.watch.Received(flow{server.id.Addr(), 1, 1}.toward(client.id, segment.ACK, 1, 1).Build().Packet)
	must(unix.Write(*c, noise[:100]))
	client.lose()
	eventually(t, "the data arrives", func() bool {
		client.relayResent(server)
		return unread(s) == 200
	})
}

func TestWatchLetsGoOfABusyConnectionThatHasRecovered(t *testing.T) {
	w, f := NewWatch(1), flow{addr.ID(2).Addr(), port, port}
	w.Attach(new(stack))
	w.keeping, w.tending = false, new(time.Timer)
	send := func(seq uint32) {
		w.Sent(flow{addr.ID(1).Addr(), port, port}.toward(2, segment.ACK, seq, 1).Build(1).Packet)
	}
	send(1)
	send(1)
	w.kept[f].troubled = time.Now().Add(-keepAfter)
	if send(2); len(w.kept[f].segments) != 1 {
		t.Error("it would copy all that the connection ever sends")
	}
}

// BBR paces a restored socket by its first round trip, and would take seconds over a few packets.
func TestOutageIsNotARestoredSocketsFirstRoundTrip(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"lost", "late", "reversed", "left to the path"} {
		client, server := newTasks(t, 1)
		c, s := connection(client, server)
		must(0, client.watch.Prepare(t.Context()))
		const writes, size = 40, 75
		for range writes {
			must(unix.Write(*c, noise[:size]))
			client.lose()
		}
		client.move()
		client.pathWaits.Store(fate == "left to the path")
		began, late := time.Now(), client.wire
		eventually(t, "it has timed out twice", func() bool {
			client.lose()
			return info(c).Backoff >= 2
		})
		outage := time.Since(began)
		if client.pathWaits.Load() {
			client.mu.Lock()
			resent := len(client.resent)
			client.mu.Unlock()
			if resent > 0 {
				t.Errorf("it resent %d packets that the path still had", resent)
			}
		}
		if client.lose(); fate != "lost" {
			if client.wire = late; fate == "reversed" {
				slices.Reverse(late)
			}
			client.deliver(server, len(late))
		}
		eventually(t, "it has measured a round trip", func() bool {
			client.relayResent(server)
			server.emit()
			for len(server.wire) > 0 && info(c).Rtt == 0 {
				server.deliver(client, 1)
			}
			return info(c).Rtt != 0
		})
		if first := time.Duration(info(c).Min_rtt) * time.Microsecond; first >= outage/2 {
			t.Errorf("with its packets %s it measured %v after an outage of %v", fate, first, outage)
		}
		eventually(t, "the data arrives", func() bool {
			exchange(client, server)
			return unread(s) == writes*size
		})
	}
}

func TestResentPacketsCarryOnlyWhatWasSent(t *testing.T) {
	for seed := range uint64(300) {
		random, w, f := rand.New(rand.NewPCG(seed, 0)), NewWatch(1), flow{addr.ID(2).Addr(), port, port}
		w.Attach(new(stack))
		w.tending = new(time.Timer)
		first := -random.Uint32N(5000)
		for at := uint32(300 * (1 - min(seed%3, 1))); at < 301+uint32(seed)*100; {
			size := 1 + random.Uint32N([]uint32{100, 3000}[seed%2])
			w.keep(f, flow{addr.ID(1).Addr(), port, port}.toward(2, segment.ACK, first+at, 1).Build(noise[at:at+size]...))
			at += []uint32{size / 2, size, size, size, size + 7}[random.IntN(5)] // an overlap, or a gap
		}
		if seed%3 == 0 { // the socket repeats what it had sent before any was kept, and more
			w.keep(f, flow{addr.ID(1).Addr(), port, port}.toward(2, segment.ACK, first, 1).Build(noise[:1000]...))
		}
		packets := w.kept[f].again()
		var s segment.Segment
		for i, p := range packets {
			s, _ = segment.Parse(p)
			at := s.Seq() - first
			if len(p) > netns.MTU || i == 0 && at != 0 || !bytes.Equal(s.Data(), noise[at:][:len(s.Data())]) {
				t.Fatalf("seed %d: packet %d has %d bytes from %d", seed, i, len(s.Data()), at)
			}
		}
		if kept := w.kept[f].segments; len(packets) > resendPackets+1 || s.End() != kept[len(kept)-1].End() {
			t.Fatalf("seed %d: %d packets, which end at %d", seed, len(packets), s.End()-first)
		}
	}
}
