package containers

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"perch.example/perch/harness/scenario"
)

func load(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	must(t, err)
	return s
}

func TestSourcesTargetsAndClientsShareNoWorkerIfThereAreEnough(t *testing.T) {
	sites := func(nodes ...[]*node) (all []int) {
		for _, n := range slices.Concat(nodes...) {
			all = append(all, n.site)
		}
		return all
	}
	for _, c := range []struct {
		workers, dedicated int
		want               string // of servers, sources, targets and clients
	}{
		{0, 0, "[0 0 0 0 0] [0] [0 0 0 0 0] [0 0]"},
		{2, 0, "[1 2 1 2 1] [1] [2 1 2 1 2] [1 2]"},
		{3, 0, "[3 3 3 3 3] [1] [2 2 2 2 2] [3 3]"},
		{6, 1, "[1 1 1 1 1] [2] [3 4 5 3 4] [6 6]"},
		{9, 1, "[1 1 1 1 1] [2] [3 4 5 6 7] [8 9]"},
	} {
		l, err := newLayout(load(t, "full-host"), c.workers, c.dedicated)
		must(t, err)
		if got := fmt.Sprint(sites(l.replicas, l.routers), sites(l.sources), sites(l.targets), sites(l.clients)); got != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}

func TestTheWholeRackNeedsWorkers(t *testing.T) {
	s := load(t, "whole-rack")
	for _, workers := range []int{0, 3} {
		if _, err := newLayout(s, workers, 0); err == nil || !strings.Contains(err.Error(), "more --workers") {
			t.Errorf("%d workers gave %v", workers, err)
		}
	}
	s.Fleet.Hosts = 900
	l, err := newLayout(s, 100, 3)
	must(t, err)
	taken := map[netip.Addr]bool{network.Addr(): true}
	for _, n := range l.all {
		if taken[n.address] || !network.Contains(n.address) || n.locator().AddrPort().Addr() != n.address {
			t.Fatalf("%s has the address %v", n.name, n.address)
		}
		taken[n.address] = true
	}
}
