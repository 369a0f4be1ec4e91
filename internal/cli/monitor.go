package cli

import (
	"context"
	"errors"
	"net/netip"
	"strings"

	"perch.example/perch/host"
	"perch.example/perch/internal/node/metrics"
	"perch.example/perch/internal/node/metrics/hostnode"
	"perch.example/perch/internal/node/metrics/routernode"
	"perch.example/perch/internal/node/metrics/storenode"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/store"
)

// A metricsAddress is the flag --metrics-listen. Empty means no listener.
type metricsAddress string

func (m *metricsAddress) String() string { return string(*m) }
func (*metricsAddress) Type() string     { return "address" }

func (m *metricsAddress) Set(text string) error {
	if *m = metricsAddress(text); text != "" && m.addrPort().Port() == 0 {
		return errors.New("want IP:PORT, or :PORT for every address")
	}
	return nil
}

// addrPort returns the zero value if there is no listener.
func (m *metricsAddress) addrPort() netip.AddrPort {
	full := string(*m)
	if strings.HasPrefix(full, ":") {
		full = "0.0.0.0" + full
	}
	at, _ := netip.ParseAddrPort(full) // Set refuses what does not parse
	return at
}

func metricsOf(d daemon) metrics.Node {
	switch d := d.(type) {
	case *store.Store:
		return storenode.New(d)
	case *router.Router:
		return routernode.New(d)
	}
	return hostnode.New(d.(*host.Agent))
}

// awaitThreads returns once the node's threads have answered. It waits for no disk and no other node.
func awaitThreads(ctx context.Context, d daemon) {
	switch d := d.(type) {
	case *store.Store:
		d.Stats()
		_, _ = d.Health(ctx) // fails only if the replica is stopping
	case *router.Router:
		d.Stats()
	case *host.Agent:
		d.Stats()
	}
}
