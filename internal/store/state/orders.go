package state

import (
	"cmp"
	"iter"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// An order stands for count consecutive wire orders, which differ only in that each has the next
// identifier and version. Only a bulk creation has more than one. An order never changes once it
// is queued, so snapshots share the queues.
type order struct {
	last       uint64 // the number of the last of them
	count      uint32
	op         wire.Op
	task       addr.Mapping
	move       addr.Revision
	peer       addr.Locator
	kind, args string
	tenant     addr.Tenant
}

func codeOrder(c *codec, o *order) {
	number(c, &o.last)
	number(c, &o.count)
	number(c, &o.op)
	codeMapping(c, &o.task)
	number(c, &o.move)
	number(c, &o.peer)
	text(c, &o.kind)
	text(c, &o.args)
	added(c, edition3, func() { codeTenant(c, &o.tenant) })
}

// LastOrder returns the number of the newest order for this incarnation.
func (h *Host) LastOrder() uint64 {
	if len(h.orders) == 0 {
		return h.Acked
	}
	return h.orders[len(h.orders)-1].last
}

// OrdersAfter yields the orders that follow number n, which must be at least Acked.
func (h *Host) OrdersAfter(n uint64) iter.Seq[wire.Order] {
	return func(yield func(wire.Order) bool) {
		for _, o := range h.orders[h.findOrder(n+1):] {
			w := wire.Order{Op: o.op, Task: o.task, Move: o.move, Peer: o.peer, Kind: []byte(o.kind), Args: []byte(o.args), Tenant: o.tenant}
			before := o.last - uint64(o.count)
			for i := max(n, before) - before; i < uint64(o.count); i++ {
				w.Task.ID, w.Task.Version = o.task.ID+addr.ID(i), o.task.Version+addr.Revision(i)
				if !yield(w) {
					return
				}
			}
		}
	}
}

// findOrder returns the place in the queue of order number n.
func (h *Host) findOrder(n uint64) int {
	i, _ := slices.BinarySearchFunc(h.orders, n, func(o order, n uint64) int { return cmp.Compare(o.last, n) })
	return i
}

func (h *Host) backlogged() bool { return len(h.orders) >= MaxBacklog }

func (m *Machine) order(h *Host, o order) {
	o.count = max(o.count, 1)
	o.last = h.LastOrder() + uint64(o.count)
	h.orders = append(h.orders, o)
	m.sum += m.hashOrder(h, len(h.orders)-1)
	m.touched(h)
}

func (m *Machine) hashOrder(h *Host, i int) uint64 {
	return hash(m, uint64(h.ID), &h.orders[i], codeOrder)
}

func (m *Machine) touched(h *Host) {
	if e := m.effects; e != nil && (len(e.Hosts) == 0 || e.Hosts[len(e.Hosts)-1] != h.ID) {
		e.Hosts = append(e.Hosts, h.ID)
	}
}

// dropOrders forgets the orders up to number n.
func (m *Machine) dropOrders(h *Host, n uint64) {
	done := h.findOrder(n + 1)
	for i := range done {
		m.sum -= m.hashOrder(h, i)
	}
	if h.orders = h.orders[done:]; len(h.orders) == 0 {
		h.orders = nil
	}
	h.Acked = n
	m.rehash(h)
}

// Progress records what the leader has heard from a host.
type Progress struct {
	Host        HostID
	Incarnation uint64
	Applied     uint64
	Suspect     bool
	Unreachable bool
}

func (*Progress) opcode() opcode { return opProgress }

func (op *Progress) code(c *codec) {
	number(c, &op.Host)
	number(c, &op.Incarnation)
	number(c, &op.Applied)
	flag(c, &op.Suspect)
	added(c, edition2, func() { flag(c, &op.Unreachable) })
}

func (*Progress) check() error { return nil }

func (op *Progress) apply(m *Machine, _ request) Outcome {
	h := m.current(op.Host, op.Incarnation)
	if h == nil {
		return outdated
	}
	if op.Applied > h.Acked && op.Applied <= h.LastOrder() {
		m.dropOrders(h, op.Applied)
	}
	if h.Suspect != op.Suspect || h.Unreachable != op.Unreachable {
		m.edit(h, func() { h.Suspect, h.Unreachable = op.Suspect, op.Unreachable })
	}
	return Outcome{Status: Committed}
}

// outdated is the outcome of a leader's command that events have overtaken.
var outdated = Outcome{Status: Refused, Reason: WrongState}
