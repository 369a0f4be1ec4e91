package layout

import (
	"testing"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

func TestEveryNodeHasItsOwnAddressOnItsProcessesMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		between := func(name string, lo, hi int) int { return rapid.IntRange(lo, hi).Draw(t, name) }
		hosts := between("hosts", 1, 60)
		l := &Layout{Loopback: 20000, Spares: between("spares", 0, 9), Fleet: scenario.Fleet{
			Hosts: hosts, Processes: between("processes", 1, hosts), StoreReplicas: between("replicas", 1, 5), Routers: between("routers", 1, 4),
		}}
		for i := range between("workers", 0, 6) {
			l.Workers = append(l.Workers, Ports{First: addr.Locator(127<<24|i+1)<<16 | 10000, Count: 100})
		}
		l.Dedicated = between("dedicated", 0, max(len(l.Workers)-1, 0))
		addresses, err := l.Addresses()
		if err != nil {
			t.Fatal(err)
		}
		seen, sharing := map[addr.Locator]bool{}, map[scenario.Node]int{}
		for _, role := range []scenario.Role{scenario.Replica, scenario.Router, scenario.Host} {
			for _, n := range l.All(role) {
				at, m := addresses.Locator(l.Number(n)), l.Machine(n)
				switch {
				case seen[at] || addresses.Node(at) != l.Number(n) || int(l.Number(n)) >= l.Size():
					t.Fatalf("%v has the address %v and the number %d", n, at, l.Number(n))
				case len(l.Workers) > 0 && at>>16 != l.Workers[m].First>>16, m != l.Machine(l.Process(n)):
					t.Fatalf("%v is on machine %d, at %v", n, m, at)
				case l.Dedicated > 0 && (m < l.Dedicated) == (role == scenario.Host):
					t.Fatalf("%v is on machine %d, and %d are dedicated", n, m, l.Dedicated)
				}
				seen[at] = true
				sharing[l.Process(n)]++
			}
		}
		for first, n := range sharing {
			if l.Sharing(first) != n {
				t.Fatalf("the process of %v has %d nodes, and Sharing says %d", first, n, l.Sharing(first))
			}
		}
	})
}

func TestWorkersWithTooFewPortsAreRefused(t *testing.T) {
	l := &Layout{
		Fleet:   scenario.Fleet{Hosts: 8, Processes: 8, StoreReplicas: 1, Routers: 1},
		Workers: []Ports{{First: 127<<40 | 1<<16 | 10000, Count: 9}},
	}
	if _, err := l.Addresses(); err == nil {
		t.Error("ten nodes were placed on nine ports")
	}
}

func TestHostIndex(t *testing.T) {
	for name, want := range map[string]int{Name(Host(12)): 12, "": -1, "7": -1, "router-1": -1, "host--1": -1} {
		if got := HostIndex(name); got != want {
			t.Errorf("HostIndex(%q) = %d, want %d", name, got, want)
		}
	}
}
