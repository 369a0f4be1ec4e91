package host_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/host"
)

// closedByPeer returns both ends of a stream whose sender has seen the receiver's close.
func closedByPeer(t *testing.T, how func(*host.Conn) error) (c *testCluster, sender, receiver *host.Conn) {
	c = newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	listener := must(b.Listen(c.ctx))
	sender = must(a.Dial(c.ctx, listener.ID()))
	receiver = must(listener.Accept(c.ctx))
	check(how(receiver))
	if _, err := sender.Receive(c.ctx); !errors.Is(err, io.EOF) {
		t.Fatalf("the peer's close came as %v", err)
	}
	return c, sender, receiver
}

func TestNoEOFForAMessageThatThePeerDropped(t *testing.T) {
	t.Parallel()
	c, sender, _ := closedByPeer(t, (*host.Conn).Close)
	check(sender.Send(c.ctx, []byte("never read")))
	check(sender.CloseSend())
	if _, err := sender.Receive(c.ctx); !errors.Is(err, host.ErrReset) {
		t.Fatalf("the peer dropped the message, and Receive gave %v", err)
	}
}

func TestEOFAfterCloseSendMeansDelivered(t *testing.T) {
	t.Parallel()
	c, sender, receiver := closedByPeer(t, (*host.Conn).CloseSend)
	check(sender.Send(c.ctx, make([]byte, host.MaxMessage/2)))
	check(sender.CloseSend())
	if _, err := sender.Receive(c.ctx); !errors.Is(err, io.EOF) {
		t.Fatalf("Receive gave %v", err)
	}
	check(sender.Close())
	if msg := must(receiver.Receive(c.ctx)); len(msg) != host.MaxMessage/2 {
		t.Fatalf("the peer has %d bytes", len(msg))
	}
}

func TestStreamsToADeletedTaskFailPromptly(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	echo := c.create(host.EchoKind, b)
	used, idle := must(a.Dial(c.ctx, echo)), must(a.Dial(c.ctx, echo))
	must(c.scheduler.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{echo}}))
	for b.Stats().Tasks > 0 && c.ctx.Err() == nil { // the store answers without a host that is 300 ms late
		time.Sleep(time.Millisecond)
	}
	check(used.Send(c.ctx, []byte("anyone?")))
	for _, conn := range []*host.Conn{used, idle} {
		if _, err := conn.Receive(c.ctx); !errors.Is(err, host.ErrPeerGone) {
			t.Errorf("an open stream gave %v", err)
		}
	}
	if _, err := a.Dial(c.ctx, echo); !errors.Is(err, host.ErrPeerGone) {
		t.Errorf("a new one gave %v", err)
	}
}

func TestCloseDeliversTheReplyToAnUnreadUpload(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	listener := must(b.Listen(c.ctx))
	// The first fits in the receiver's window. Of the second, some is still to come at the close.
	for _, kib := range []int{1500, 3000} {
		uploader := must(a.Dial(c.ctx, listener.ID()))
		before := b.Stats().Streams.PacketsReceived
		for range kib {
			check(uploader.Send(c.ctx, make([]byte, 1024)))
		}
		check(uploader.CloseSend())
		for b.Stats().Streams.PacketsReceived < before+1200 {
			check(c.ctx.Err())
			time.Sleep(time.Millisecond)
		}
		server := must(listener.Accept(c.ctx))
		check(errors.Join(server.Send(c.ctx, make([]byte, 100_000)), server.Close()))
		if reply, err := uploader.Receive(c.ctx); len(reply) != 100_000 {
			t.Fatalf("after %d KiB the reply had %d bytes: %v", kib, len(reply), err)
		}
		if _, err := uploader.Receive(c.ctx); kib == 3000 && !errors.Is(err, host.ErrReset) {
			t.Errorf("an upload that never all arrived ended with %v", err)
		}
	}
}

func TestAListenerHoldsLittleForStreamsThatNobodyReads(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	a, b := c.startHost(host.Config{}), c.startHost(host.Config{})
	l := must(b.Listen(c.ctx))
	const streams, each, size = 128, 16, 64 << 10 // 1 MiB on each
	for range streams {
		conn := must(a.Dial(c.ctx, l.ID()))
		for range each {
			check(conn.Send(c.ctx, make([]byte, size)))
		}
	}
	for sent := uint64(0); sent != a.Stats().Streams.PacketsSent; time.Sleep(300 * time.Millisecond) {
		sent = a.Stats().Streams.PacketsSent
		check(c.ctx.Err())
	}
	if taken := b.Stats().Streams.MessagesReceived; taken > (64<<20+streams*256<<10)/size+streams {
		t.Errorf("%d messages wait for Receive", taken)
	}
	for range streams {
		conn := must(l.Accept(c.ctx))
		for range each {
			must(conn.Receive(c.ctx))
		}
	}
}

func TestSmallMessagesPastTheLimitStaySmall(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	a := c.startHost(host.Config{})
	conn := must(a.Dial(c.ctx, c.create(host.EchoKind, a)))
	messages := make([][]byte, 100_000)
	for i := range messages {
		messages[i] = bytes.Repeat([]byte{byte(i)}, i%3)
	}
	messages = append(messages, make([]byte, 1000))
	if held := must(conn.Spill(messages)); held > 1<<20+2*len(messages) {
		t.Errorf("it holds %d bytes", held)
	}
	for i, want := range messages {
		if i == len(messages)/2 { // it has room again, and this must not overtake
			must(conn.Spill([][]byte{[]byte("last")}))
		}
		if got := must(conn.Receive(c.ctx)); !bytes.Equal(got, want) {
			t.Fatalf("message %d is %x, want %x", i, got, want)
		}
	}
	if got, held := must(conn.Receive(c.ctx)), must(conn.Spill(nil)); string(got) != "last" || held != 0 {
		t.Errorf("the last message is %q, and %d bytes are left", got, held)
	}
}

// hog keeps its host starved of CPU.
type hog struct {
	host.Base
	timer *host.Timer
	env   *host.Env
	turns *atomic.Int32
}

func (*hog) Message(*host.Stream, []byte) {}
func (h *hog) Resume()                    { h.timer = h.env.NewTimer(h.turn); h.turn() }

func (h *hog) turn() {
	h.timer.Set(time.Now().Add(time.Millisecond))
	time.Sleep(40 * time.Millisecond)
	h.turns.Add(1)
}

func TestOnAStarvedHostSendWaitsOnlyAtItsStatedLimit(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var turns atomic.Int32
	kind := host.Kind{
		New:     func(env *host.Env, _ []byte) (host.Task, error) { return &hog{env: env, turns: &turns}, nil },
		Restore: func(*host.Env, []byte) (host.Task, error) { return nil, errors.ErrUnsupported },
	}
	a, b := c.startHost(host.Config{Kinds: map[string]host.Kind{"hog": kind}}), c.startHost(host.Config{})
	conn := must(a.Dial(c.ctx, must(b.Listen(c.ctx)).ID()))
	for c.create("hog", a); turns.Load() < 20; time.Sleep(10 * time.Millisecond) {
		check(c.ctx.Err())
	}
	ended, cancel := context.WithCancel(c.ctx) // so a Send that has to wait fails
	cancel()
	for range 2 {
		if err := conn.Send(ended, make([]byte, host.MaxMessage-100)); err != nil {
			t.Fatalf("below 2 MiB, Send gave %v", err)
		}
	}
}
