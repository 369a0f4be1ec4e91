package wire

import (
	"encoding/binary"

	"perch.example/perch/addr"
)

// maxSeries is one series from each host of a large fleet, in about 2 MiB.
const maxSeries = 1 << 16

// Age is part of each message whose arrival is itself taken as news. It is not sent: Codec.Open sets it.
type Age struct {
	// Old means that this datagram, or a later one of its type from the same sender, has been opened before. It is
	// a replay, a duplicate or overtaken. What it says was true once, but it is no sign that the sender lives.
	Old bool
}

func (a *Age) age() *Age { return a }

type aged interface{ age() *Age }

// newest keeps the highest nonce of each series, which is the datagrams of one type from one Codec. Nonces count
// up from a random point, so their high bits name the Codec. A sender that restarts thus starts a new series
// with no handshake, and its earlier ones stay closed.
//
// Types are kept apart so that a router's pong is not made old by the packets that it forwards.
type newest struct {
	index  map[uint64]int32
	series []series // a ring, once it is full
	oldest int32
}

type series struct {
	key   uint64
	count uint32
}

// advance reports whether an authentic datagram is the newest of its series so far.
func (n *newest) advance(from addr.Locator, t Type, nonce []byte) bool {
	s := series{addr.Mix(binary.BigEndian.Uint64(nonce), uint64(from)<<8|uint64(t)), binary.BigEndian.Uint32(nonce[8:])}
	i, known := n.index[s.key]
	switch {
	case known && s.count <= n.series[i].count:
		return false
	case known:
	case len(n.series) < maxSeries:
		i, n.series = int32(len(n.series)), append(n.series, s)
		n.index[s.key] = i
	default:
		i, n.oldest = n.oldest, (n.oldest+1)%maxSeries
		delete(n.index, n.series[i].key)
		n.index[s.key] = i
	}
	n.series[i] = s
	return true
}
