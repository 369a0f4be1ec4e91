package tcpstate

import (
	"cmp"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

func TestNewWatchOfTheSameDeviceGoesOnResending(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	if client.watch.Stalled() != nil {
		t.Error("a task that is not stalled has TCP state")
	}
	client.watch.Unanswered(server.id.Addr())
	must(unix.Write(*c, noise[:100]))
	client.lose()
	eventually(t, "it has stalled", func() bool { return client.watch.Stalled() != nil })
	for range 2 {
		l := must(Parse(client.watch.Stalled().Append(nil)))
		client.watch.Attach(nil)
		client.watch = NewWatch(client.id)
		client.watch.Attach(client.stack)
		client.watch.Inherit(l)
	}
	client.mu.Lock()
	client.resent = nil
	client.mu.Unlock()
	eventually(t, "the data arrives", func() bool {
		client.relayResent(server)
		return unread(s) == 100
	})
}

// lend gives the task a new Watch of the same device, and sends what that returns.
func (k *task) lend() {
	l := k.watch.Stalled()
	if l != nil {
		l = must(Parse(l.Append(nil)))
	}
	k.watch.Attach(nil)
	k.watch = NewWatch(k.id)
	k.watch.Attach(k.stack)
	k.send(k.watch.Inherit(l)...)
}

// No Watch lasts until its first turn to resend, or is told that the peer is silent.
func TestARunOfMovesWithinAMachineGoesOnResending(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	client.lend()
	must(unix.Write(*c, noise[:100]))
	for range 3 {
		client.lose()
		client.lend()
	}
	if client.deliver(server, len(client.wire)); unread(s) != 100 {
		t.Errorf("%d bytes have arrived", unread(s))
	}
}

func TestAWindowThatHasJustClosedIsProbedAfterAMoveWithinAMachine(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	eventually(t, "the window has closed", func() bool {
		// No write passes an open window, since only the stopped timer would fill one that is smaller than a segment.
		if now := info(c); now.Unacked == 0 && now.Notsent_bytes == 0 {
			must(unix.Write(*c, noise[:cmp.Or(min(now.Snd_wnd, 10_000), 10_000)]))
		}
		exchange(client, server)
		return info(c).Snd_wnd == 0 && info(c).Unacked == 0 && info(c).Notsent_bytes > 0
	})
	client.watch.mu.Lock()
	var probe []byte // the socket's first, which its stopped timer would send
	for f, shut := range client.watch.shut {
		probe = f.from(client.id, segment.ACK, shut.next-1, 0).Build().Packet
	}
	client.watch.mu.Unlock()
	client.lend()
	client.lend()
	for buf := make([]byte, 1<<16); unread(s) > 0; {
		must(unix.Read(*s, buf))
	}
	server.lose()
	client.watch.Sent(probe)
	client.lose()
	client.lend()
	client.deliver(server, len(client.wire))
	server.emit()
	if server.deliver(client, len(server.wire)); info(c).Snd_wnd == 0 {
		t.Error("the sender does not know that the window is open")
	}
}
