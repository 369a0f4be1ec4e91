package loop

import (
	"errors"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// ListenMany is Listen for n loops that share one address. It returns a single loop if the network is
// no transport.Spreader.
func ListenMany(network transport.Network, self addr.Locator, keys []wire.Key, n int) ([]*Loop, error) {
	spreader, ok := transport.Or(network).(transport.Spreader)
	if !ok {
		l, err := Listen(network, self, keys)
		if err != nil {
			return nil, err
		}
		return []*Loop{l}, nil
	}
	conns, err := spreader.ListenPackets(self, n)
	var loops []*Loop
	for _, conn := range conns {
		if l, failed := newServedLoop(network, conn, self, keys); failed != nil {
			err = failed
		} else {
			loops = append(loops, l)
		}
	}
	if err != nil {
		for _, l := range loops {
			err = errors.Join(err, l.Close())
		}
		return nil, err
	}
	return loops, nil
}
