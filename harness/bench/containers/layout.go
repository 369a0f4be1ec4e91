package containers

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

// Every switch has the first address of the run's network, and serves the images to its own machines.
var network = netip.MustParsePrefix("198.18.0.1/16")

const nodePort = 7400

// A role is what a node is for.
type role string

const (
	operatorRole role = "operator" // runs nothing; the coordinator calls the store from there
	replicaRole  role = "replica"
	routerRole   role = "router"
	hostRole     role = "host"
	clientRole   role = "client" // a host that is added for the traffic
)

// A node is one of a run's, as every site knows it.
type node struct {
	name    string
	role    role
	index   int // among those of its role
	address netip.Addr
	site    int // 0 is the coordinator's, and the workers follow
}

func (n *node) locator() addr.Locator {
	at, _ := addr.LocatorFrom(netip.AddrPortFrom(n.address, nodePort)) // The network has only valid addresses.
	return at
}

func hardwareAddress(of netip.Addr) net.HardwareAddr { return append([]byte{2, 0}, of.AsSlice()...) }

// A layout names and places a run's nodes. It does no I/O, so every site works out the same.
type layout struct {
	all                               []*node
	named                             map[string]*node
	operator                          *node
	replicas, routers, hosts, clients []*node
	// sources are the hosts on which the containers start, and targets are the others.
	sources, targets []*node
}

func newLayout(s *scenario.Scenario, workers, dedicated int) (*layout, error) {
	if dedicated < 0 || dedicated >= max(workers, 1) {
		return nil, fmt.Errorf("%d dedicated workers of %d leave none for hosts", dedicated, workers)
	}
	l, f := &layout{named: map[string]*node{}}, s.Fleet
	l.operator = l.add(operatorRole, 1)[0]
	l.replicas = l.add(replicaRole, f.StoreReplicas)
	l.routers = l.add(routerRole, f.Routers)
	l.hosts = l.add(hostRole, f.Hosts)
	l.clients = l.add(clientRole, s.Containers.ClientHosts)
	first, end := f.RackHosts(s.Containers.Rack)
	l.sources, l.targets = l.hosts[first:end], slices.Concat(l.hosts[:first], l.hosts[end:])
	if workers > 0 {
		l.place(workers, dedicated)
	}
	return l, l.checkRoom(s)
}

func (l *layout) add(r role, count int) (added []*node) {
	base := binary.BigEndian.Uint32(network.Addr().AsSlice())
	for i := range count {
		address, _ := netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, base+1+uint32(len(l.all))))
		n := &node{name: fmt.Sprint(r, "-", i), role: r, index: i, address: address}
		l.all, l.named[n.name], added = append(l.all, n), n, append(added, n)
	}
	return added
}

// place gives the workers out in order: the dedicated ones, then the sources', the targets' and the clients'. Those three
// sides share no worker if there are enough, since each side's CPU is measured. A spare worker goes to the most crowded side.
func (l *layout) place(workers, dedicated int) {
	deal := func(nodes []*node, firstSite, sites int) {
		for i, n := range nodes {
			n.site = firstSite + i%sites
		}
	}
	sides := [][]*node{l.sources, l.targets, l.clients}
	first, count := 1+dedicated, workers-dedicated
	if count < len(sides) {
		deal(slices.Concat(sides...), first, count)
	} else {
		shares := []int{1, 1, 1}
		for range count - len(sides) {
			crowded := 0
			for side := range sides {
				if len(sides[side])*shares[crowded] > len(sides[crowded])*shares[side] {
					crowded = side
				}
			}
			shares[crowded]++
		}
		next := first
		for side, nodes := range sides {
			first, count = next, shares[side]
			deal(nodes, first, count)
			next += count
		}
	}
	// Without dedicated workers, replicas and routers share the clients'.
	if dedicated > 0 {
		first, count = 1, dedicated
	}
	deal(slices.Concat(l.replicas, l.routers), first, count)
}

// checkRoom refuses what one kernel cannot hold.
func (l *layout) checkRoom(s *scenario.Scenario) error {
	const maxContainers, maxNodes = 1000, 100
	nodes, containers := map[int]int{}, map[int]int{}
	for _, n := range l.all[1:] {
		nodes[n.site]++
	}
	for _, n := range l.sources {
		containers[n.site] += s.Fleet.Tasks
	}
	for site, count := range nodes {
		if held := containers[site] / len(l.sources); held > maxContainers || count > maxNodes {
			return fmt.Errorf("%s would put %d containers and %d nodes on one machine, which holds at most %d and %d; use more --workers, or play a smaller scenario",
				s.Name, held, count, maxContainers, maxNodes)
		}
	}
	return nil
}

func rackName(rack int) string { return fmt.Sprint("rack-", rack) }
