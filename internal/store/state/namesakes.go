package state

import (
	"fmt"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
)

// A restored store awaits a host that its backup lacks by address alone. So a clone can register that host's name first,
// which the store would otherwise have refused. If the original then returns with tasks, it must not be fenced: an
// empty clone gives the name back, and beside a clone that has tasks too, the original goes on under another name.
//
// A later restore, from a backup that lacks the clone, cannot tell that pair from a host and its replacement. So it keeps both,
// in whichever order they return, and the later has the name. Epochs settle any task that both have.

// usurperOf returns the host that has taken a nameless one's name since the restore, with the same certificate.
func (m *Machine) usurperOf(h *Host, header *census.Host) *Host {
	other := m.byName[header.Name]
	if !h.nameless() || other == nil || other.Off || other.Incarnation < uint64(m.Timeline()) || other.Member != header.Member {
		return nil
	}
	return other
}

// Usurper returns the empty host that the leader must switch off, so that this one gets its name back.
func (op *Rejoin) Usurper(m *Machine) *Host {
	h := m.byLocator[op.Locator]
	if h == nil || !h.nameless() || op.Base != h.Acked || op.Offset != 0 {
		return nil
	}
	a, header, copies, ok := op.read(h)
	if !ok || len(copies) == 0 && a.whole() || len(m.rivals(h, header, copies)) > 0 {
		return nil
	}
	if other := m.usurperOf(h, header); other != nil && !other.MayLose() {
		return other
	}
	return nil
}

// nameOnReturn returns the name under which a host rejoins: its own, or NAME@ADDRESS if a clone has that. Its agent
// never learns of the latter, so it keeps that name through later accounts.
func (m *Machine) nameOnReturn(h *Host, header *census.Host, hasTasks bool) string {
	other := nameAt(header.Name, h.Locator)
	if h.Name == other || hasTasks && (m.usurperOf(h, header) != nil || m.meetsLaterNamesake(h, header)) {
		return other
	}
	return header.Name
}

// nameAt returns NAME@ADDRESS.
func nameAt(name string, at addr.Locator) string { return withSuffix(name, "@"+at.String()) }

// withSuffix shortens a name as far as the suffix needs.
func withSuffix(name, suffix string) string {
	return strings.ToValidUTF8(name[:min(len(name), MaxName-len(suffix))], "") + suffix
}

// namesakeOf returns the host that has a nameless one's name and certificate, or nil. It is nil before cluster version 0.8.
func (m *Machine) namesakeOf(h *Host, header *census.Host) *Host {
	other := m.byName[header.Name]
	if m.edition < edition6 || !h.nameless() || other == nil || other == h || other.Off || other.Member != header.Member {
		return nil
	}
	return other
}

// meetsLaterNamesake reports whether a host that only a lost history knew finds its name with one that registered after it.
func (m *Machine) meetsLaterNamesake(h *Host, header *census.Host) bool {
	other := m.namesakeOf(h, header)
	return other != nil && other.Incarnation > header.Incarnation && m.isOfLostHistory(header.Incarnation)
}

// renameEarlierNamesake is for the other order of return. It takes the name from a host that may not have been replaced, and has
// something to lose, so that admit does not switch that host off.
func (m *Machine) renameEarlierNamesake(h *Host, header *census.Host) {
	other := m.namesakeOf(h, header)
	if other == nil || other.Incarnation > header.Incarnation {
		return
	}
	// Without a restore in between, the store that gave the name away knew the other host, so that was off. A host of lost
	// history may have been unknown to it even so, unless it is silent, as a host that was replaced would be.
	_, read := other.AccountRead()
	answers := other.Uncounted == 0 || read > 0
	mayBeUnknown := m.mayFollowARestore(header.Incarnation) || m.isOfLostHistory(other.Incarnation) && answers
	if !mayBeUnknown || !other.MayLose() || len(other.drains) > 0 { // admit waits for a drain to end
		return
	}
	name := nameAt(other.Name, other.Locator)
	if earlier := m.byName[name]; earlier != nil && earlier.Off { // The same machine has been renamed before.
		m.renameIfFree(earlier, withSuffix(name, fmt.Sprint("~", earlier.Incarnation)))
	}
	m.renameIfFree(other, name)
}

func (m *Machine) renameIfFree(h *Host, name string) {
	if m.byName[name] != nil {
		return
	}
	m.edit(h, func() {
		delete(m.byName, h.Name)
		h.Name, m.byName[name] = name, h
	})
	m.announce(feed.HostChanged, h)
}

// isOfLostHistory reports whether an incarnation began in the blind spot, even if its host has rejoined since.
func (m *Machine) isOfLostHistory(incarnation uint64) bool {
	blind := m.feed.BlindSpot()
	has := func(s feed.Span) bool { return uint64(s.After) < incarnation && incarnation < uint64(s.Before) }
	return has(blind.Span) || slices.ContainsFunc(blind.Earlier, has)
}

// mayFollowARestore reports whether an incarnation is so far into the blind spot that another timeline may have given it.
func (m *Machine) mayFollowARestore(incarnation uint64) bool {
	blind := m.feed.BlindSpot()
	has := func(s feed.Span) bool {
		return uint64(max(s.After+census.Margin, minTimeline)) <= incarnation && incarnation < uint64(s.Before)
	}
	return has(blind.Span) || slices.ContainsFunc(blind.Earlier, has)
}
