package ipv4

import (
	"net/netip"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/aliases"
)

// A Directory has the aliases that the routers have told a gateway. The zero value is ready, and is safe for concurrent use.
type Directory struct {
	mu    sync.RWMutex
	other map[netip.Addr]netip.Addr // both ways
}

// Shown returns an address's alias, or else the zero Addr.
func (d *Directory) Shown(a netip.Addr) netip.Addr {
	if id, _ := addr.IDFrom(a); id >= aliases.FirstLate {
		return d.find(a)
	} else if alias, fixed := choice(a, 0); fixed {
		return alias
	}
	return netip.Addr{}
}

// Meant undoes Shown.
func (d *Directory) Meant(alias netip.Addr) netip.Addr {
	if late.Contains(alias) {
		return d.find(alias)
	}
	return fixedMeaning(alias)
}

func (d *Directory) find(a netip.Addr) netip.Addr {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.other[a]
}

// Lacks returns what to ask the routers, if an IPv4 packet is for an alias that they have yet to tell of.
func (d *Directory) Lacks(packet []byte) (sought aliases.Entry, ok bool) {
	p, _ := parse(packet, false)
	if !late.Contains(p.to) || d.find(p.to).IsValid() {
		return sought, false
	}
	return aliases.Entry{Alias: aliases.Number(number(p.to) % aliases.Count)}, true
}

// Learn takes a router's reply, and reports whether it completes the entry.
func (d *Directory) Learn(sought aliases.Entry, reply []byte) bool {
	found, refused := aliases.ReadReply(reply)
	task, alias := found.Task, nth(late, uint32(found.Alias))
	d.mu.Lock()
	defer d.mu.Unlock()
	if refused && !d.other[Own(sought.Task)].IsValid() { // under routers of release 0.5, the first to come has it
		task, alias = sought.Task, Own(sought.Task)
	}
	if task == 0 {
		return false
	} else if d.other == nil || len(d.other) >= 2*mostLate {
		d.other = map[netip.Addr]netip.Addr{}
	}
	delete(d.other, d.other[alias])
	d.other[task.Addr()], d.other[alias] = alias, task.Addr()
	return true
}
