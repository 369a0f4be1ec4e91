// Package udpports keeps each datagram going to the same socket, where several UDP sockets share a port. Linux chooses by two
// things that no socket has by itself:
//
//   - Their order. Under SO_REUSEADDR the last to be bound gets everything. Under SO_REUSEPORT they form a group, and are numbered
//     as they join it.
//   - A hash of the datagram's ends, which picks a number in a group. Its keys differ in each namespace and after each boot.
//
// At the source a [Survey] gives each such socket a [Place], once [Prepare] has found this kernel's keys. The target binds the copies
// in the order of their places, fills their queues, and calls [Steer]. That gives each group a program of BPF which hashes with the
// source's keys. A later move reads the keys back from that program.
package udpports

import (
	"cmp"
	"fmt"
	"sync"

	"perch.example/perch/internal/linux/hidden"
)

// A Place is that of an unconnected socket with SO_REUSEADDR or SO_REUSEPORT.
type Place struct {
	// Order is higher for a socket that must be bound later.
	Order int
	// Group names the socket's among the task's, and has so many Sockets. Both are zero without SO_REUSEPORT.
	Group   uint32
	Sockets int
	// Keys is nil if the group's choice is not to be repeated.
	Keys *Keys `json:",omitempty"`
}

// The orders of a port's sockets start from these. Those that are in no group were bound before any group, or after one.
const beforeGroups, inGroups, afterGroups = 0, 1 << 24, 2 << 24

// Connected is the place of a connected socket. As in a server that gives each client one, it is bound after those that are not.
var Connected = Place{Order: 3 << 24}

// A Survey reads the sockets of a task that cannot run. Its zero value is ready, and it is safe for concurrent use.
type Survey struct {
	mu sync.Mutex
	// groups has the places in each group that has been met, by the kernel's addresses for the group and the socket.
	groups map[uint64]map[uint64]Place
}

// Place takes an unconnected socket that is bound, and has one of those options. Release 0.7 would not move a group that has
// been given a program, so steers says that the cluster is past it.
func (s *Survey) Place(socket hidden.File, steers bool) (Place, error) {
	group, err := socket.PortGroup()
	if err != nil {
		return Place{}, err
	}
	if group.Address == 0 {
		older, followsGroup, err := socket.OlderOnPort()
		if followsGroup {
			return Place{Order: afterGroups + older}, err
		}
		return Place{Order: beforeGroups + older}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups[group.Address] == nil {
		places, err := placesIn(group, steers)
		if err != nil {
			return Place{}, fmt.Errorf("read the sockets that share a UDP port: %w", err)
		}
		if s.groups == nil {
			s.groups = map[uint64]map[uint64]Place{}
		}
		s.groups[group.Address] = places
	}
	return s.groups[group.Address][group.Socket], nil
}

func placesIn(group hidden.PortGroup, steers bool) (map[uint64]Place, error) {
	members, err := group.Members()
	if err != nil {
		return nil, err
	}
	var keys *Keys
	if steers && len(members) > 1 {
		if keys, err = keysOf(group); err != nil {
			return nil, err
		}
	}
	places := make(map[uint64]Place, len(members))
	for i, socket := range members {
		places[socket] = Place{Order: inGroups + i, Group: group.ID, Sockets: len(members), Keys: keys}
	}
	return places, nil
}

// Compare sorts places in the order in which their sockets must be bound.
func Compare(a, b Place) int { return cmp.Compare(a.Order, b.Order) }

// A Tally counts the copies that a target has bound, by their groups.
type Tally map[uint32]int

// Completes counts one more, and reports whether its group is now whole and should be steered. A group that still counts a
// connected socket never is. Its numbers change with every client, so no program can rely on them.
func (t Tally) Completes(p Place) bool {
	if p.Keys == nil {
		return false
	}
	t[p.Group]++
	return t[p.Group] == p.Sockets
}
