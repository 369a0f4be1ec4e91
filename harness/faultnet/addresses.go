package faultnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"

	"perch.example/perch/addr"
)

// A Node is a node's number within a run.
type Node int

// Scheduler is the node that calls the store's API. Cuts and deaths reach it, but the network's
// conditions do not, since they describe the links between hosts, routers and replicas.
const Scheduler Node = 0

// Addresses gives each node of a run a locator.
type Addresses interface {
	Locator(Node) addr.Locator
	// Node returns a number outside the run for a locator that is not the run's.
	Node(addr.Locator) Node
}

// Loopback gives every node its own address from 127.1.0.0 up, all with this port. Runs with different
// ports cannot meet.
type Loopback uint16

const (
	firstLoopback = 127<<24 | 1<<16

	// The ports lie below the kernel's ephemeral range, so no outgoing connection holds one.
	firstPort, portCount = 20000, 12000
)

// ClaimLoopback picks a port that no other run has, and keeps it until claim is closed.
func ClaimLoopback() (l Loopback, claim io.Closer, err error) {
	for range 100 {
		l = Loopback(firstPort + rand.IntN(portCount))
		if claim, err = l.claim(); err == nil {
			return l, claim, nil
		}
	}
	return 0, nil, fmt.Errorf("find a free loopback port: %w", err)
}

// claim binds the scheduler's address, on which nothing else listens. That also fails if some program
// has the port on every address.
func (l Loopback) claim() (io.Closer, error) {
	at := l.Locator(Scheduler).String()
	tcp, err := net.Listen("tcp4", at)
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(at)))
	return udp, errors.Join(err, tcp.Close())
}

// Locator implements Addresses.
func (l Loopback) Locator(n Node) addr.Locator {
	return addr.Locator(firstLoopback+n)<<16 | addr.Locator(l)
}

// Node implements Addresses.
func (l Loopback) Node(at addr.Locator) Node {
	if uint16(at) != uint16(l) {
		return -1
	}
	return Node(at>>16) - firstLoopback
}

// Table lists each node's locator, for a run on several machines.
type Table struct {
	locators []addr.Locator
	nodes    map[addr.Locator]Node
}

// NewTable returns the table in which node n is at locators[n]. A node that never listens may have 0.
func NewTable(locators []addr.Locator) (*Table, error) {
	t := &Table{locators: locators, nodes: make(map[addr.Locator]Node, len(locators))}
	for n, at := range locators {
		if _, taken := t.nodes[at]; taken {
			return nil, fmt.Errorf("two nodes would listen at %v", at)
		}
		if at != 0 {
			t.nodes[at] = Node(n)
		}
	}
	return t, nil
}

// Locator implements Addresses.
func (t *Table) Locator(n Node) addr.Locator { return t.locators[n] }

// Node implements Addresses.
func (t *Table) Node(at addr.Locator) Node {
	if n, ok := t.nodes[at]; ok {
		return n
	}
	return -1
}
