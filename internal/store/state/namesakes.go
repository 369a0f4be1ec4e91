package state

import (
	"strings"

	"perch.example/perch/internal/mapping/census"
)

// A restored store awaits a host that its backup lacks by address alone. So a clone can register that host's name first,
// which the store would otherwise have refused. If the original then returns with tasks, it must not be fenced: an
// empty clone gives the name back, and beside a clone that has tasks too, the original goes on under another name.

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
	suffix := "@" + h.Locator.String()
	other := strings.ToValidUTF8(header.Name[:min(len(header.Name), MaxName-len(suffix))], "") + suffix
	if h.Name == other || hasTasks && m.usurperOf(h, header) != nil {
		return other
	}
	return header.Name
}
