package state

import (
	"fmt"
	"slices"
)

// A cluster may have a budget of hosts that are out of service by drains: being emptied, or safe to switch off and not yet
// uncordoned. A drain that would pass it is Queued. It cordons nothing until the leader admits it, or its hosts would be
// out of service all the same.

// SetHostBudget sets that budget. Zero is none. Drains that have begun go on.
type SetHostBudget struct{ Hosts uint32 }

func (*SetHostBudget) opcode() opcode   { return opSetHostBudget }
func (op *SetHostBudget) code(c *codec) { number(c, &op.Hosts) }

func (op *SetHostBudget) check() error {
	if op.Hosts > MaxHosts {
		return fmt.Errorf("a budget can have at most %d hosts, not %d", MaxHosts, op.Hosts)
	}
	return nil
}

func (op *SetHostBudget) apply(m *Machine, _ request) Outcome {
	s := m.scheduler
	s.HostBudget = op.Hosts
	m.setScheduler(s)
	return Outcome{Status: Committed}
}

// withdrawSafe takes back the word that a host may be switched off, and leaves it out of service.
func (h *Host) withdrawSafe(e edition) {
	h.wasSafe, h.Safe = e >= edition6 && h.drained(), false
}

func (h *Host) drained() bool { return h.Safe || h.wasSafe }

func (h *Host) inService() bool { return !h.drained() && len(h.drains) == 0 }

// HostsOut returns how many hosts count against the budget.
func (m *Machine) HostsOut() int {
	out := m.drainedHosts
	for _, d := range m.drains {
		if d.Ended {
			continue
		}
		for _, id := range d.Hosts {
			if h := m.Host(id); !h.drained() && len(h.drains) > 0 && h.drains[0] == d {
				out++
			}
		}
	}
	return out
}

// present returns the hosts that a drain would have if it began now, by id.
func (d *Drain) present(m *Machine) []*Host {
	var hosts []*Host
	if d.Rack != "" {
		hosts = slices.Clone(m.racks[d.Rack])
	}
	for _, id := range d.Hosts {
		hosts = append(hosts, m.Host(id))
	}
	slices.SortFunc(hosts, byID)
	return slices.DeleteFunc(slices.Compact(hosts), func(h *Host) bool { return h.Retired })
}

// BudgetWait returns why a drain that has yet to begin must wait, or "". Drains take turns, so that small ones do not starve
// a large one. A drain with a deadline never waits, since its hosts are about to end anyway.
func (m *Machine) BudgetWait(d *Drain) string {
	budget := int(m.scheduler.HostBudget)
	if budget == 0 || d.Deadline > 0 {
		return ""
	}
	needed := countInService(d.present(m))
	if needed == 0 {
		return ""
	}
	if first := m.aheadOf(d); first != nil {
		return fmt.Sprintf("drain %s came first, and waits for the budget of %d hosts", first.ID(), budget)
	}
	if out := m.HostsOut(); out+needed > budget {
		return fmt.Sprintf("it needs %d of the budget of %d hosts, and %d are draining or drained; uncordon or retire those, or raise the budget", needed, budget, out)
	}
	return ""
}

func countInService(hosts []*Host) (count int) {
	for _, h := range hosts {
		if h.inService() {
			count++
		}
	}
	return count
}

// QueueWait returns why a queued drain must go on waiting, or "" if it is to begin or to fail now. It waits only for
// something that can end, since it holds up every drain behind it.
func (m *Machine) QueueWait(d *Drain) string {
	why := m.BudgetWait(d)
	if m.edition < edition6 {
		return why
	}
	hosts := d.present(m)
	if why != "" && countInService(hosts) > int(m.scheduler.HostBudget) && m.aheadOf(d) == nil {
		return "" // It has outgrown the whole budget.
	}
	if why != "" || d.hasDeadline() {
		return why
	}
	for _, h := range hosts {
		if other := h.MovedBy(); other != nil && !d.canWaitFor(other) {
			return fmt.Sprintf("drain %s is emptying host %q under other settings", other.ID(), h.Name)
		}
	}
	return ""
}

// aheadOf returns the first of the drains that were queued before one, or nil.
func (m *Machine) aheadOf(d *Drain) (first *Drain) {
	for _, other := range m.drains {
		if other.Queued && !other.Ended && other.Serial < d.Serial && (first == nil || other.Serial < first.Serial) {
			first = other
		}
	}
	return first
}

// withinBudget refuses a drain that would wait for ever.
func (m *Machine) withinBudget(d *Drain) (refusal Outcome, ok bool) {
	if budget := int(m.scheduler.HostBudget); len(d.Hosts) > budget && m.BudgetWait(d) != "" {
		return Refusal(WrongState, "the drain has %d hosts, and the cluster's budget is %d; drain fewer at a time, or raise the budget", len(d.Hosts), budget), false
	}
	return Outcome{}, true
}

// AdmitDrain begins a queued drain, if the budget allows it.
type AdmitDrain struct{ Drain Key }

func (*AdmitDrain) opcode() opcode   { return opAdmitDrain }
func (op *AdmitDrain) code(c *codec) { codeKey(c, &op.Drain) }
func (*AdmitDrain) check() error     { return nil }

// Applies reports whether the command would change anything.
func (op *AdmitDrain) Applies(m *Machine) bool {
	d := m.openDrain(op.Drain)
	return d != nil && d.Queued && m.QueueWait(d) == ""
}

func (op *AdmitDrain) amends(m *Machine) bool {
	return op.Applies(m) && slices.ContainsFunc(m.drains[op.Drain].present(m), m.untold)
}

func (op *AdmitDrain) apply(m *Machine, _ request) Outcome {
	if !op.Applies(m) {
		return outdated
	}
	d := m.drains[op.Drain]
	hosts := d.present(m)
	refusal, ok := m.mayEnter(d, hosts)
	if ok && m.edition >= edition6 {
		refusal, ok = m.mayLeaveQueue(*d, hosts)
	}
	if len(hosts) == 0 {
		refusal, ok = Refusal(NotFound, "all its hosts have been retired"), false
	}
	if h := m.mayBeAmong(d.Rack, hosts); h != nil {
		refusal, ok = uncounted(h), false
	}
	if !ok {
		m.endDrain(d, Outcome{Status: Aborted, Cause: Cancelled, Detail: "the drain had waited for the budget, and could not begin: " + refusal.Detail})
		return Outcome{Status: Committed}
	}
	// It is added afresh as the youngest, so that it takes no host from a drain that has overtaken it.
	m.sum -= d.sum
	m.counts.Drains--
	d.Queued, d.Serial = false, m.nextSerial()
	d.setHosts(hosts)
	defer m.because(Why{Origin: d.Origin})()
	m.beginDrain(d, hosts)
	return Outcome{Status: Committed}
}

// mayLeaveQueue refuses a queued drain, with the hosts that it has by now, where a new one would be refused.
func (m *Machine) mayLeaveQueue(d Drain, hosts []*Host) (refusal Outcome, ok bool) {
	d.setHosts(hosts)
	if refusal, ok := m.withinBudget(&d); !ok {
		return refusal, false
	}
	return m.mayEmpty(&d)
}
