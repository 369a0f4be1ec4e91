package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"perch.example/perch/internal/mapping/feed"
)

// A CordonEntry is one reason why a host, or any host that joins a rack, takes no tasks. Lists of them
// are replaced and never changed, so snapshots share them.
type CordonEntry struct {
	Reason string // may be empty
	Drain  Key    // the open drain that rests on it, if any
}

func codeCordons(c *codec, all *[]CordonEntry) {
	list(c, all, func(c *codec, e *CordonEntry) {
		text(c, &e.Reason)
		codeOptionalKey(c, &e.Drain)
	})
}

func withEntries(all []CordonEntry, more ...CordonEntry) []CordonEntry {
	for _, e := range more {
		if !slices.Contains(all, e) {
			all = append(slices.Clip(all), e)
		}
	}
	return all
}

func withoutEntries(all []CordonEntry, lift func(CordonEntry) bool) []CordonEntry {
	return slices.DeleteFunc(slices.Clone(all), lift)
}

func reasons(all []CordonEntry) []string {
	var texts []string
	for _, e := range all {
		texts = append(texts, e.Reason)
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// CordonReasons returns why the host is cordoned, sorted. The empty reason is that of a cordon which gave none.
func (h *Host) CordonReasons() []string { return reasons(h.Cordons) }

// setCordons is the only way to change whether a host is cordoned. A host that can be given tasks is not safe.
func (m *Machine) setCordons(h *Host, all []CordonEntry) {
	before := h.CordonReasons()
	m.edit(h, func() {
		h.Cordons, h.Cordoned = all, len(all) > 0
		h.Safe, h.wasSafe = h.Safe && h.Cordoned, h.wasSafe && h.Cordoned
	})
	if before != nil && h.Cordoned && !slices.Equal(before, h.CordonReasons()) {
		m.announce(feed.HostChanged, h)
	}
}

func (m *Machine) setRackCordons(rack string, all []CordonEntry) {
	if old := m.rackCordons[rack]; old != nil {
		m.sum -= hash(m, 0, &rackCordon{rack, old}, codeRackCordon)
		delete(m.rackCordons, rack)
	}
	if len(all) > 0 {
		m.sum += hash(m, 0, &rackCordon{rack, all}, codeRackCordon)
		m.rackCordons[rack] = all
	}
}

// cordon adds an entry to hosts, and to a rack unless its name is empty.
func (m *Machine) cordon(rack string, hosts []*Host, e CordonEntry) {
	if rack != "" {
		m.setRackCordons(rack, withEntries(m.rackCordons[rack], e))
	}
	for _, h := range hosts {
		m.setCordons(h, withEntries(h.Cordons, e))
		m.tellCordon(h)
	}
}

// untold reports whether routers lack a host's cordon, as they do if a census made it only because the host was off.
func (m *Machine) untold(h *Host) bool { return h.Cordoned && !m.feed.HasCordon(uint32(h.ID)) }

// tellCordon must follow whatever gives such a cordon a meaning, or the next census would lift it.
func (m *Machine) tellCordon(h *Host) {
	if m.amended && m.untold(h) {
		m.announce(feed.HostCordoned, h)
	}
}

// joined puts a host that has just come into its rack under the rack's cordons and drains.
func (m *Machine) joined(h *Host) {
	entries := m.rackCordons[h.Rack]
	if entries == nil {
		return
	}
	m.setCordons(h, withEntries(h.Cordons, entries...))
	for _, e := range entries {
		if d := m.openDrain(e.Drain); d != nil {
			m.enrol(d, h)
		}
	}
}

// retiredFrom ends a rack's plain cordon with the rack, as retiring a host ends the host's. One that has a
// reason stays for the machines that replace them.
func (m *Machine) retiredFrom(rack string) {
	if m.racks[rack] == nil {
		m.setRackCordons(rack, withoutEntries(m.rackCordons[rack], func(e CordonEntry) bool { return e == CordonEntry{} }))
	}
}

// A Selection names a rack, some hosts, or both.
type Selection struct {
	Rack  string
	Hosts []string
}

func (s *Selection) code(c *codec) {
	text(c, &s.Rack)
	texts(c, &s.Hosts)
}

func (s *Selection) check() error {
	if s.Rack == "" && len(s.Hosts) == 0 {
		return errors.New("name a rack or some hosts")
	}
	return cmp.Or(checkOptional("a rack", s.Rack), checkTexts("a host name", s.Hosts, MaxBulk, MaxName))
}

// resolve returns the hosts by id, each once, or else nil and a refusal.
func (s *Selection) resolve(m *Machine) ([]*Host, Outcome) {
	var hosts []*Host
	if s.Rack != "" {
		if hosts = slices.Clone(m.racks[s.Rack]); hosts == nil {
			return nil, noRack(s.Rack)
		}
	}
	for _, name := range s.Hosts {
		h := m.byName[name]
		if h == nil || h.Retired {
			return nil, noHost(name)
		}
		hosts = append(hosts, h)
	}
	slices.SortFunc(hosts, byID)
	return slices.Compact(hosts), Outcome{}
}

// hasUntold reports whether routers lack the cordon of any of the hosts.
func (s *Selection) hasUntold(m *Machine) bool {
	hosts, _ := s.resolve(m)
	return slices.ContainsFunc(hosts, m.untold)
}

func noRack(name string) Outcome { return Refusal(NotFound, "there is no rack %q", name) }

// Cordon stops hosts from taking new tasks, and so too any host that joins the rack. With Undo it lifts
// the cordons that have that reason, or with All every one, and takes the hosts out of the drains that rest on them.
type Cordon struct {
	Selection
	Undo   bool
	Reason string
	All    bool
}

func (*Cordon) opcode() opcode { return opCordon }

func (op *Cordon) code(c *codec) {
	op.Selection.code(c)
	flag(c, &op.Undo)
	added(c, edition2, func() {
		text(c, &op.Reason)
		flag(c, &op.All)
	})
}

func (op *Cordon) check() error {
	if op.All && op.Reason != "" {
		return errors.New("lift either one reason or all")
	}
	return cmp.Or(op.Selection.check(), checkOptional("a reason", op.Reason))
}

func (op *Cordon) apply(m *Machine, _ request) Outcome {
	hosts, refusal := op.resolve(m)
	vacantRack := len(op.Hosts) == 0 && m.rackCordons[op.Rack] != nil // a cordon may outlive the rack's hosts
	switch {
	case hosts == nil && !vacantRack:
		return refusal
	case m.edition < edition2:
		m.cordon1(hosts, op.Undo)
		return Outcome{Status: Committed}
	case op.Undo:
		return op.lift(m, hosts)
	}
	if i := slices.IndexFunc(hosts, (*Host).nameless); i >= 0 && m.branched() { // its record ends when it gives its name
		return uncounted(hosts[i])
	}
	if refusal, full := m.tooManyReasons(op.Rack, hosts, op.Reason); full {
		return refusal
	}
	m.cordon(op.Rack, hosts, CordonEntry{Reason: op.Reason})
	return Outcome{Status: Committed}
}

func (m *Machine) tooManyReasons(rack string, hosts []*Host, reason string) (Outcome, bool) {
	full := func(all []CordonEntry) bool {
		return len(all) >= MaxReasons && len(reasons(withEntries(all, CordonEntry{Reason: reason}))) > MaxReasons
	}
	if full(m.rackCordons[rack]) {
		return Refusal(WrongState, "rack %q is already cordoned for %d reasons", rack, MaxReasons), true
	}
	if i := slices.IndexFunc(hosts, func(h *Host) bool { return full(h.Cordons) }); i >= 0 {
		return Refusal(WrongState, "host %q is already cordoned for %d reasons", hosts[i].Name, MaxReasons), true
	}
	return Outcome{}, false
}

func (op *Cordon) lifts(e CordonEntry) bool { return op.All || e.Reason == op.Reason }

// amends reports whether a cordon has news for the routers, or an uncordon leaves its rack cordoned and none of the
// rack's hosts to show it.
func (op *Cordon) amends(m *Machine) bool {
	if !op.Undo {
		return op.hasUntold(m)
	}
	stays := func(all []CordonEntry) bool { return len(withoutEntries(all, op.lifts)) > 0 }
	return stays(m.rackCordons[op.Rack]) && !slices.ContainsFunc(m.racks[op.Rack], func(h *Host) bool { return stays(h.Cordons) })
}

// lift counts the hosts that other reasons keep cordoned, and names the first, or else a rack that they do.
func (op *Cordon) lift(m *Machine, hosts []*Host) Outcome {
	o, racks := Outcome{Status: Committed}, make(map[string]bool)
	m.setRackCordons(op.Rack, withoutEntries(m.rackCordons[op.Rack], op.lifts))
	for _, h := range hosts {
		before := h.Cordons
		m.setCordons(h, withoutEntries(before, op.lifts))
		for _, e := range before {
			if d := m.openDrain(e.Drain); d != nil && op.lifts(e) {
				m.withdraw(d, h)
			}
		}
		racks[h.Rack] = true
		if !h.Cordoned {
			continue
		}
		if o.Count++; o.Count == 1 {
			o.Detail = fmt.Sprintf("host %q stays cordoned for %s", h.Name, quoted(h.CordonReasons()))
		}
	}
	// A rack whose hosts were all uncordoned by name is back in service too.
	for rack := range racks {
		m.setRackCordons(rack, withoutEntries(m.rackCordons[rack], func(e CordonEntry) bool {
			return op.lifts(e) && !slices.ContainsFunc(m.racks[rack], func(h *Host) bool { return slices.ContainsFunc(h.Cordons, op.lifts) })
		}))
	}
	if left := m.rackCordons[op.Rack]; m.amended && o.Count == 0 && left != nil {
		o.Detail = fmt.Sprintf("rack %q stays cordoned for %s", op.Rack, quoted(reasons(left)))
	}
	return o
}

func quoted(all []string) string {
	texts := make([]string, len(all))
	for i, s := range all {
		texts[i] = fmt.Sprintf("%q", s)
	}
	return strings.Join(texts, ", ")
}

type rackCordon struct {
	rack    string
	entries []CordonEntry
}

func codeRackCordon(c *codec, r *rackCordon) {
	text(c, &r.rack)
	codeCordons(c, &r.entries)
}

// rackCordons is the section of a snapshot that holds them, by rack.
type rackCordons []rackCordon

func freezeRackCordons(m *Machine) section {
	var all rackCordons
	for _, rack := range slices.Sorted(maps.Keys(m.rackCordons)) {
		all = append(all, rackCordon{rack, m.rackCordons[rack]})
	}
	return &all
}

func (all *rackCordons) code(c *codec) { list(c, (*[]rackCordon)(all), codeRackCordon) }

func (all *rackCordons) install(m *Machine) error {
	for _, r := range *all {
		m.setRackCordons(r.rack, r.entries)
	}
	return nil
}
