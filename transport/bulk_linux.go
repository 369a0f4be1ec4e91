package transport

import "perch.example/perch/addr"

// Bulk is the machine's network for a node that expects to keep several cores busy with long runs of full
// datagrams.
var Bulk Network = bulkNetwork{}

// A Segmenter is a PacketConn that is best given whole runs: equal datagrams to one place, which follow each
// other in memory.
type Segmenter interface {
	// Segments returns the longest run of datagrams of a size.
	Segments(size int) int
}

type bulkNetwork struct{ osNetwork }

type bulkConn struct{ *udpConn }

func (bulkNetwork) ListenPacket(l addr.Locator) (PacketConn, error) {
	c, err := listenUDP(l, false)
	if err != nil {
		return nil, err
	}
	return bulkConn{c}, nil
}

func (bulkConn) Segments(size int) int { return min(maxSegments, maxRun/size) }
