package criu

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// CRIU drops NUMA policies. They are given back with the same numbers of nodes, as affinities are. The kernel leaves out the
// nodes that the target lacks, and refuses a policy that then has none. Pages that have arrived stay where they are.

var errHomeNode = errors.New("a NUMA policy has a home node, which cannot be carried")

func threadPolicyTrait() trait {
	read := func(s subject) (hidden.Policy, error) { return s.hidden().MemoryPolicy() }
	t := newTrait("NUMA policy", read, func(s subject, p hidden.Policy) error {
		return trace.Visit(s.pid, func(g trace.Guest) error {
			_, err := g.CallWith(&p.Nodes, unix.SYS_SET_MEMPOLICY, p.Mode, trace.Data, nodeCount(p))
			return err
		})
	})
	t.suffices = suffices(narrows)
	return t
}

// nodeCount is the argument maxnode, of which the kernel reads one bit less.
func nodeCount(p hidden.Policy) uint64 { return uint64(64*len(p.Nodes) + 1) }

// narrows reports whether a copy's policy is the source's, but for nodes that the target lacks.
func narrows(has, wanted hidden.Policy) bool {
	for i, nodes := range has.Nodes {
		if nodes&^wanted.Nodes[i] != 0 {
			return false
		}
	}
	return has.Mode == wanted.Mode
}

// An areaPolicy is what mbind has chosen for adjacent areas.
type areaPolicy struct {
	precopy.Span
	hidden.Policy
}

func areaPolicyTrait() trait {
	t := newTrait("NUMA policies of areas", readAreaPolicies, func(s subject, all []areaPolicy) error {
		return trace.Visit(s.pid, func(g trace.Guest) error {
			for _, a := range all {
				if _, err := g.CallWith(&a.Nodes, unix.SYS_MBIND, a.Start, a.Size(), a.Mode, trace.Data, nodeCount(a.Policy), 0); err != nil {
					return err
				}
			}
			return nil
		})
	})
	t.suffices = suffices(func(has, wanted []areaPolicy) bool {
		return slices.EqualFunc(has, wanted, func(has, wanted areaPolicy) bool {
			return has.Span == wanted.Span && narrows(has.Policy, wanted.Policy)
		})
	})
	return t
}

func readAreaPolicies(s subject) (all []areaPolicy, _ error) {
	mappings, err := s.mappings()
	if err != nil {
		return nil, err
	}
	for _, m := range mappings {
		p, err := s.hidden().PolicyAt(m.Policy)
		switch last := len(all) - 1; {
		case err != nil:
			return nil, err
		case p.HasHome:
			return nil, errHomeNode
		case m.Policy == 0:
		case last >= 0 && all[last].End == m.Start && all[last].Policy == p:
			all[last].End = m.End
		default:
			all = append(all, areaPolicy{m.Span, p})
		}
	}
	return all, nil
}
