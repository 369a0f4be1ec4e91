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

// A deafLink is a network on which a test can drop every datagram that is sent to an agent.
type deafLink struct {
	transport.Network
	deaf atomic.Bool
}

type deafConn struct {
	transport.PacketConn
	link *deafLink
}

func (n *deafLink) ListenPacket(l addr.Locator) (transport.PacketConn, error) {
	conn, err := n.Network.ListenPacket(l)
	return deafConn{conn, n}, err
}

func (c deafConn) Serve(handle func([][]byte)) error {
	return c.PacketConn.Serve(func(batch [][]byte) {
		if !c.link.deaf.Load() {
			handle(batch)
		}
	})
}

func TestAListenerThatHasStartedOutlivesARefusalOfItsRequest(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	a := c.startHost(host.Config{})
	l := must(a.Listen(c.ctx))
	if err := l.RepeatRequest(); err != nil {
		t.Fatalf("the listener was ended: %v", err)
	}
	must(a.Dial(c.ctx, l.ID()))
	must(l.Accept(c.ctx))
}

func TestListenEndsIfItsTaskWillNeverStart(t *testing.T) {
	t.Parallel()
	c, link := newCluster(t), &deafLink{Network: transport.OS}
	a := c.startHost(host.Config{Network: link})
	link.deaf.Store(true)
	defer link.deaf.Store(false)
	ended := make(chan error)
	go func() {
		_, err := a.Listen(c.ctx)
		ended <- err
	}()
	for len(c.programs()) == 0 {
		time.Sleep(time.Millisecond)
	}
	must(c.scheduler.DeleteTasks(c.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: c.programs()[0].ID}}}))
	if err := <-ended; err == nil || c.ctx.Err() != nil {
		t.Errorf("Listen returned %v", err)
	}
}

func TestListenAgainWaitsForItsAgentToReportTheLoss(t *testing.T) {
	t.Parallel()
	c, link := newCluster(t), &muteLink{Network: transport.OS}
	a := c.startHost(host.Config{Network: link})
	l := must(a.Listen(c.ctx))
	id := l.ID()
	link.muted.Store(true)
	l.Fail()
	defer time.AfterFunc(500*time.Millisecond, func() { link.muted.Store(false) }).Stop()
	if _, err := a.ListenAgain(c.ctx, id); err != nil {
		t.Fatal(err)
	}
	if _, err := a.ListenAgain(c.ctx, id); client.ReasonOf(err) != client.WrongState {
		t.Errorf("an address in use gave %v", err)
	}
}
