package loop

import (
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// leastShare is the fewest datagrams that are worth waking another thread for.
const leastShare = 24

// A fan sends a burst from several goroutines. The kernel takes far longer over a datagram than its sealing does.
type fan struct {
	loop  *Loop
	width int
	out   []transport.Datagram
	buf   []byte
}

// Fan returns a second sender, for bursts to many nodes, which uses up to width cores. What it is given has left
// before anything that is later given to Send. It may be called once, before Start.
func (l *Loop) Fan(width int) wire.Sender {
	l.fan = fan{loop: l, width: width}
	return &l.fan
}

func (f *fan) Send(to addr.Locator, m wire.Message) {
	if f.out, f.buf = f.loop.seal(f.out, f.buf, to, m); len(f.out) == f.width*flushAt {
		f.flush()
	}
}

func (f *fan) flush() {
	switch shares := min(f.width, len(f.out)/leastShare); {
	case len(f.out) == 0:
		return
	case shares < 2:
		f.loop.stats.SendFailed += uint64(f.loop.conn.Send(f.out))
	default:
		f.loop.stats.SendFailed += sendInShares(f.loop.conn, f.out, shares)
	}
	f.out, f.buf = f.out[:0], f.buf[:0]
}

func sendInShares(conn transport.PacketConn, out []transport.Datagram, shares int) (dropped uint64) {
	var others sync.WaitGroup
	var failed atomic.Uint64
	for ; shares > 1 && len(out) > 0; shares-- {
		n := max(len(out)/shares, 1)
		for n < len(out) && out[n].To == out[n-1].To { // a run to one node keeps its order
			n++
		}
		share := out[:n]
		others.Go(func() { failed.Add(uint64(conn.Send(share))) })
		out = out[n:]
	}
	dropped = uint64(conn.Send(out))
	others.Wait()
	return dropped + failed.Load()
}
