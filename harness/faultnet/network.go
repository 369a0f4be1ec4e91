package faultnet

import (
	"math/rand/v2"
	"sync"
	"time"

	"perch.example/perch/transport"
)

// Conditions describe every link of a run. The zero value is a perfect network.
type Conditions struct {
	// Delay is one way, and each packet takes up to Jitter longer.
	Delay, Jitter time.Duration
	// FarDelay is added to and from the nodes that Far picks. It needs Far.
	FarDelay time.Duration
	Far      func(Node) bool
	// Loss and Duplicate are fractions of datagrams.
	Loss, Duplicate float64
	// Each datagram that carries hints is held for a further time in this range.
	MinHintDelay, MaxHintDelay time.Duration
}

func (c Conditions) delaysAll() bool { return c.Delay > 0 || c.Jitter > 0 || c.FarDelay > 0 }

// A Network is one node's transport.Network for one of its lives.
type Network struct {
	inner      transport.Network
	board      *Board
	addresses  Addresses
	conditions Conditions
	self       Node
	life       uint64

	mu   sync.Mutex // guards rand
	rand *rand.Rand
}

// New returns the network of a node that is up. It falls silent for good when the node is killed.
func New(board *Board, addresses Addresses, self Node, conditions Conditions, seed uint64) *Network {
	life := board.life(self)
	return &Network{
		inner: transport.OS, board: board, addresses: addresses, conditions: conditions, self: self, life: life,
		rand: rand.New(rand.NewPCG(seed, uint64(self)<<32|life)),
	}
}

// Over makes the node's sockets those of inner in place of the machine's. It must precede their use.
func (n *Network) Over(inner transport.Network) { n.inner = inner }

// Dead reports whether the node has been killed since New.
func (n *Network) Dead() bool { return !up(n.life) || n.board.life(n.self) != n.life }

func (n *Network) chance(p float64) bool {
	if p <= 0 {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.rand.Float64() < p
}

func (n *Network) between(lo, hi time.Duration) time.Duration {
	if hi <= lo {
		return lo
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return lo + time.Duration(n.rand.Int64N(int64(hi-lo)+1))
}

// transit draws one packet's time on the wire.
func (n *Network) transit(peer Node) time.Duration {
	least := n.conditions.Delay
	if n.conditions.FarDelay > 0 && n.conditions.Far(peer) {
		least += n.conditions.FarDelay
	}
	return n.between(least, least+n.conditions.Jitter)
}
