package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
	"perch.example/perch/transport"
)

// A muteLink is a network on which a test can drop every datagram that an agent sends.
type muteLink struct {
	transport.Network
	muted atomic.Bool
}

type muteConn struct {
	transport.PacketConn
	link *muteLink
}

func (n *muteLink) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := n.Network.ListenPacket(l)
	return muteConn{conn, n}, err
}

func (c muteConn) Send(batch []transport.Datagram) int {
	if c.link.muted.Load() {
		return 0
	}
	return c.PacketConn.Send(batch)
}

// The source's datagrams are lost from before its release, until a while after it begins to stop.
func TestAHostThatStopsFirstDeliversItsReleases(t *testing.T) {
	t.Parallel()
	c, link := newCluster(t), &muteLink{Network: transport.OS}
	arriving := counterKind
	arriving.Restore = func(env *host.Env, state []byte) (host.Task, error) {
		link.muted.Store(true) // The target has the whole task, so it needs only the release.
		return counterKind.Restore(env, state)
	}
	source := c.startHost(host.Config{Network: link, Kinds: map[string]host.Kind{"counter": counterKind}})
	target := c.startHost(host.Config{Kinds: map[string]host.Kind{"counter": arriving}})
	id, moved := c.create("counter", source), make(chan error, 1)
	go func() { moved <- c.move(id, target) }()
	// A freeze is counted at its end, which here is the release.
	for source.Stats().FreezeTimes == (host.Histogram{}) {
		select {
		case err := <-moved:
			t.Fatalf("the move ended before its release: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	time.AfterFunc(200*time.Millisecond, func() { link.muted.Store(false) })
	check(source.Close())
	if err := <-moved; err != nil || c.state(id) != client.TaskRunning {
		t.Errorf("the move gave %v, and the task is %v", err, c.state(id))
	}
}
