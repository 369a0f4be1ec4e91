package cli

import (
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
	full := text
	if strings.HasPrefix(text, ":") {
		full = "0.0.0.0" + text
	}
	if at, err := netip.ParseAddrPort(full); text != "" && (err != nil || at.Port() == 0) {
		return errors.New("want IP:PORT, or :PORT for every address")
	}
	*m = metricsAddress(text)
	return nil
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
