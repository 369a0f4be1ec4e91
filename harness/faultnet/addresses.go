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

// Loopback gives every node its own address from 127.1.0.0 up, and one of runPorts ports from this one up. Runs with
// different ports cannot meet.
type Loopback uint16

const (
	firstLoopback = 127<<24 | 1<<16

	// The ports lie below the kernel's ephemeral range, so no outgoing connection holds one.
	firstPort, portCount = 20000, 12000

	// For a datagram that finds no socket, Linux walks every socket that has its port. If 7,200 hosts shared one, each
	// packet for a dead node would take half a millisecond from the others, where a real one costs them nothing.
	runPorts = 64
)

// ClaimLoopback picks a port that no other run has, and keeps it until claim is closed.
func ClaimLoopback() (l Loopback, claim io.Closer, err error) {
	for range 100 {
		l = Loopback(firstPort + runPorts*rand.IntN(portCount/runPorts))
		if claim, err = l.claim(); err == nil {
			return l, claim, nil
		}
	}
	return 0, nil, fmt.Errorf("find a free loopback port: %w", err)
}

// claim binds the scheduler's address, on which nothing else listens. That also fails if some program
// has one of the ports on every address.
func (l Loopback) claim() (io.Closer, error) {
	var held closers
	for i := range addr.Locator(runPorts) {
		port, err := claimPort((l.Locator(Scheduler) + i).String())
		if err != nil {
			return nil, errors.Join(err, held.Close())
		}
		held = append(held, port)
	}
	return held, nil
}

type closers []io.Closer

func (all closers) Close() (err error) {
	for _, c := range all {
		err = errors.Join(err, c.Close())
	}
	return err
}

func claimPort(at string) (io.Closer, error) {
	tcp, err := net.Listen("tcp4", at)
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(at)))
	return udp, errors.Join(err, tcp.Close())
}

// Locator implements Addresses.
func (l Loopback) Locator(n Node) addr.Locator {
	return addr.Locator(firstLoopback+n)<<16 | addr.Locator(Node(l)+n%runPorts)
}

// Node implements Addresses.
func (l Loopback) Node(at addr.Locator) Node {
	if n := Node(at>>16) - firstLoopback; n >= 0 && l.Locator(n) == at {
		return n
	}
	return -1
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
