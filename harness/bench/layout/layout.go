// Package layout owns where each node of a run lives: its number, name, address, process and machine.
// It does no I/O, so every process of a run works out the same answers by itself.
package layout

import (
	"fmt"
	"strconv"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/scenario"
)

// ID returns the identifier of one of a plan's tasks. A new store issues them in order from 1.
func ID(task int) addr.ID { return addr.ID(task + 1) }

// Task undoes ID.
func Task(id addr.ID) int { return int(id) - 1 }

// SpareRack holds the hosts that hop events add.
const SpareRack = "spare"

// Ports is a run of ports on one machine's address.
type Ports struct {
	First addr.Locator
	Count int
}

// A Layout places the nodes of a fleet.
type Layout struct {
	Fleet  scenario.Fleet
	Spares int
	// TCP gives each host a node of the role scenario.Tasks, which has its index and machine, and no number.
	TCP bool

	// Loopback addresses a run on one machine. It is unused if there are Workers.
	Loopback faultnet.Loopback
	// Workers has the ports that each machine offers. The first Dedicated of them run the replicas and
	// routers, and no hosts. If that is 0, every machine takes its share of each role.
	Workers   []Ports
	Dedicated int
}

// Count returns how many nodes have a role.
func (l *Layout) Count(role scenario.Role) int {
	switch role {
	case scenario.Replica:
		return l.Fleet.StoreReplicas
	case scenario.Router:
		return l.Fleet.Routers
	case scenario.Host:
		return l.Fleet.Hosts + l.Spares
	case scenario.Tasks:
		if l.TCP {
			return l.Count(scenario.Host)
		}
	}
	return 0
}

// All returns the nodes that have a role.
func (l *Layout) All(role scenario.Role) []scenario.Node {
	nodes := make([]scenario.Node, l.Count(role))
	for i := range nodes {
		nodes[i] = scenario.Node{Role: role, Index: i}
	}
	return nodes
}

// Has reports whether n is a node of the run.
func (l *Layout) Has(n scenario.Node) bool { return n.Index >= 0 && n.Index < l.Count(n.Role) }

func (l *Layout) servers() int { return l.Fleet.StoreReplicas + l.Fleet.Routers }

// Size returns how many numbers the run uses, the scheduler's included.
func (l *Layout) Size() int { return 1 + l.servers() + l.Count(scenario.Host) }

// Number returns a node's place on the fault board: the scheduler, replicas, routers, then hosts.
func (l *Layout) Number(n scenario.Node) faultnet.Node {
	first := 1
	switch n.Role {
	case scenario.Router:
		first += l.Fleet.StoreReplicas
	case scenario.Host:
		first += l.servers()
	}
	return faultnet.Node(first + n.Index)
}

// Numbered is the inverse of Number.
func (l *Layout) Numbered(number faultnet.Node) scenario.Node {
	switch i := int(number) - 1; {
	case i >= l.servers():
		return Host(i - l.servers())
	case i >= l.Fleet.StoreReplicas:
		return scenario.Node{Role: scenario.Router, Index: i - l.Fleet.StoreReplicas}
	default:
		return scenario.Node{Role: scenario.Replica, Index: i}
	}
}

// ZoneName returns the zone that a node names, which is none in a fleet that has only one.
func (l *Layout) ZoneName(n scenario.Node) string {
	if l.Fleet.Zones < 2 {
		return ""
	}
	return "zone-" + strconv.Itoa(l.Fleet.ZoneOf(n))
}

// HostProcesses returns how many processes run hosts. Spares have their own if the other hosts do.
func (l *Layout) HostProcesses() int {
	if l.Fleet.Processes == l.Fleet.Hosts {
		return l.Count(scenario.Host)
	}
	return l.Fleet.Processes
}

// Process returns the first node of the process that runs n, which names that process. Hosts are dealt
// out in turn, so that a rack's hosts do not share one process's cores.
func (l *Layout) Process(n scenario.Node) scenario.Node {
	if n.Role == scenario.Host {
		n.Index %= l.HostProcesses()
	}
	return n
}

// Sharing returns how many nodes run in the process of n.
func (l *Layout) Sharing(n scenario.Node) int {
	if n.Role != scenario.Host {
		return 1
	}
	return (l.Count(n.Role)-l.Process(n).Index-1)/l.HostProcesses() + 1
}

// Machine returns the index of the machine that runs n.
func (l *Layout) Machine(n scenario.Node) int {
	if n.Role == scenario.Tasks {
		n.Role = scenario.Host
	}
	machines, place := max(len(l.Workers), 1), int(l.Number(l.Process(n)))-1
	switch {
	case l.Dedicated == 0:
		return place % machines
	case n.Role == scenario.Host:
		return l.Dedicated + (place-l.servers())%(machines-l.Dedicated)
	default:
		return place % l.Dedicated
	}
}

// Addresses gives each node its locator, or says why the workers cannot hold the fleet.
func (l *Layout) Addresses() (faultnet.Addresses, error) {
	if l.Dedicated < 0 || l.Dedicated >= max(len(l.Workers), 1) {
		return nil, fmt.Errorf("%d dedicated workers of %d leave none for hosts", l.Dedicated, len(l.Workers))
	}
	if len(l.Workers) == 0 {
		return l.Loopback, nil
	}
	locators, used := make([]addr.Locator, l.Size()), make([]int, len(l.Workers))
	for _, role := range []scenario.Role{scenario.Replica, scenario.Router, scenario.Host} {
		for _, n := range l.All(role) {
			m := l.Machine(n)
			locators[l.Number(n)] = l.Workers[m].First + addr.Locator(used[m])
			used[m]++
		}
	}
	for m, w := range l.Workers {
		if used[m] > w.Count {
			return nil, fmt.Errorf("the worker at %v needs %d ports and offers %d", w.First.AddrPort().Addr(), used[m], w.Count)
		}
	}
	return faultnet.NewTable(locators)
}

// Name returns what the store and the run's files call a node.
func Name(n scenario.Node) string { return string(n.Role) + "-" + strconv.Itoa(n.Index) }

// Host returns the node of the host with this index.
func Host(index int) scenario.Node { return scenario.Node{Role: scenario.Host, Index: index} }

// TasksOf returns the node of a host's tasks.
func TasksOf(host scenario.Node) scenario.Node {
	return scenario.Node{Role: scenario.Tasks, Index: host.Index}
}

// HostIndex undoes Name. It returns -1 for anything but a host's name.
func HostIndex(name string) int {
	number, ok := strings.CutPrefix(name, string(scenario.Host)+"-")
	if index, err := strconv.Atoi(number); ok && err == nil && index >= 0 {
		return index
	}
	return -1
}

// RackName returns what the store calls a rack.
func RackName(rack int) string { return "rack-" + strconv.Itoa(rack) }

// RackOf returns the name of a host's rack.
func (l *Layout) RackOf(host int) string {
	if host >= l.Fleet.Hosts {
		return SpareRack
	}
	return RackName(l.Fleet.RackOf(host))
}
