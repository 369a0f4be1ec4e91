package hidden

// A Policy is what set_mempolicy or mbind has chosen. It is zero for the default.
type Policy struct {
	// Mode has its flags too, as those calls take them. Nodes has a bit for each, as they were given.
	Mode  uint64
	Nodes [16]uint64
	// HasHome says that set_mempolicy_home_node has added to it.
	HasHome bool `json:",omitempty"`
}

var (
	threadsPolicy            = memberOf("task_struct", "mempolicy")
	policyMode, policyFlags  = memberOf("mempolicy", "mode"), memberOf("mempolicy", "flags")
	policyNodes, policyGiven = memberOf("mempolicy", "nodes"), memberOf("mempolicy", "w.user_nodemask")
	policyHome               = memberOf("mempolicy", "home_node")
)

// MemoryPolicy returns the thread's own.
func (t Thread) MemoryPolicy() (Policy, error) {
	if !t.HasMemoryPolicy {
		return Policy{}, nil
	}
	w := walk{Probe: t.probe}
	at := w.read(t.address, threadsPolicy)
	if w.err != nil {
		return Policy{}, w.err
	}
	return t.PolicyAt(at)
}

// PolicyAt takes the kernel's address of one, which may be zero.
func (t Thread) PolicyAt(at uint64) (p Policy, _ error) {
	if at == 0 || t.probe == nil {
		return p, nil
	}
	const balancing, relative, static = 1 << 13, 1 << 14, 1 << 15 // These are MPOL_F_NUMA_BALANCING, RELATIVE_NODES and STATIC_NODES.
	w, nodes := walk{Probe: t.probe}, policyNodes
	p.Mode = w.read(at, policyMode) | w.read(at, policyFlags)&(balancing|relative|static)
	if p.Mode&(relative|static) != 0 {
		nodes = policyGiven
	}
	for i := range min(len(p.Nodes), t.probe.nodeWords) {
		p.Nodes[i] = w.element(at+w.offset(nodes), i)
	}
	p.HasHome = w.ways[policyHome] != nil && int32(w.read(at, policyHome)) >= 0 // It came with Linux 5.17.
	return p, w.err
}
