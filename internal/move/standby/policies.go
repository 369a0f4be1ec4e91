//go:build amd64

package standby

import "golang.org/x/sys/unix"

// A memoryPolicy is what set_mempolicy has chosen for a thread, and is zero for the default. It has only the first 64 nodes.
// The witness finds any other, and any node that the target lacks.
type memoryPolicy struct {
	Mode  uint64 `kernel:"mempolicy.mode|"`
	Flags uint64 `kernel:"mempolicy.flags|"`
	Nodes uint64 `kernel:"mempolicy.nodes|"`
	// Given are the nodes as the thread named them, if it asked that they be kept so.
	Given uint64 `kernel:"mempolicy.w.user_nodemask|"`
}

// apply adds the call by which a thread takes it.
func (p memoryPolicy) apply(s *stub) {
	const balancing, relative, static = 1 << 13, 1 << 14, 1 << 15 // These are MPOL_F_NUMA_BALANCING, RELATIVE_NODES and STATIC_NODES.
	const nodeCount = 65                                          // The kernel reads one bit less.
	nodes := p.Nodes
	if p.Flags&(relative|static) != 0 {
		nodes = p.Given
	}
	s.add(unix.SYS_SET_MEMPOLICY, p.Mode|p.Flags&(balancing|relative|static), s.placeWords(nodes), nodeCount)
}
