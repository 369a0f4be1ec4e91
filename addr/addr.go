// Package addr defines the names that every other part of Perch speaks in: which task (ID),
// which host (Locator), and the versioned pairing of the two (Mapping). It imports nothing of Perch.
package addr

import (
	"encoding/binary"
	"fmt"
	"net/netip"
)

// prefix stands in the locator's place in every address that a task sees.
const prefix = 0xfd70_6572_6368_0000

// Prefix returns the IPv6 network that holds every task's permanent address.
func Prefix() netip.Prefix { return netip.PrefixFrom(ID(0).Addr(), 64) }

// ID names a task for ever. The store issues identifiers from 1 and never reuses one.
type ID uint64

// Addr returns the task's permanent IPv6 address.
func (id ID) Addr() netip.Addr {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:8], prefix)
	binary.BigEndian.PutUint64(b[8:], uint64(id))
	return netip.AddrFrom16(b)
}

func (id ID) String() string { return id.Addr().String() }

// IDFrom returns the identifier in a task's address, and false for any other address.
func IDFrom(a netip.Addr) (ID, bool) {
	b := a.As16()
	id := ID(binary.BigEndian.Uint64(b[8:]))
	if binary.BigEndian.Uint64(b[:8]) != prefix || id == 0 || a.Zone() != "" {
		return 0, false
	}
	return id, true
}

// ParseID reads a task's address, such as fd70:6572:6368::2a.
func ParseID(s string) (ID, error) {
	if a, err := netip.ParseAddr(s); err == nil {
		if id, ok := IDFrom(a); ok {
			return id, nil
		}
	}
	return 0, fmt.Errorf("%q is not a task address: want one in %v, such as %v", s, Prefix(), ID(42))
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Unlike ParseID, it takes the zero ID, which MarshalText writes too.
func (id *ID) UnmarshalText(b []byte) (err error) {
	if string(b) == ID(0).String() {
		*id = 0
		return nil
	}
	*id, err = ParseID(string(b))
	return err
}

// Locator names a node by where it listens: an IPv4 address above a port, which serves both UDP
// and TCP. Forwarding therefore needs no host table. Zero means nowhere.
type Locator uint64

// LocatorFrom returns the locator of an endpoint that other nodes can send to.
func LocatorFrom(ap netip.AddrPort) (Locator, error) {
	a := ap.Addr().Unmap()
	if !a.Is4() || a.IsUnspecified() || a.IsMulticast() || ap.Port() == 0 {
		return 0, fmt.Errorf("%v is not a node address: want a unicast IPv4 address and a port, such as 192.0.2.1:7400", ap)
	}
	b := a.As4()
	return Locator(binary.BigEndian.Uint32(b[:]))<<16 | Locator(ap.Port()), nil
}

// ParseLocator reads a node's address, such as 192.0.2.1:7400.
func ParseLocator(s string) (Locator, error) {
	ap, err := netip.ParseAddrPort(s)
	if err != nil {
		return 0, fmt.Errorf("%q is not a node address: want an IPv4 address and a port, such as 192.0.2.1:7400", s)
	}
	return LocatorFrom(ap)
}

// AddrPort returns the node's endpoint.
func (l Locator) AddrPort() netip.AddrPort {
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], uint32(l>>16))
	return netip.AddrPortFrom(netip.AddrFrom4(b), uint16(l))
}

const nowhere = "nowhere"

func (l Locator) String() string {
	if l == 0 {
		return nowhere
	}
	return l.AddrPort().String()
}

// MarshalText implements encoding.TextMarshaler.
func (l Locator) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Locator) UnmarshalText(b []byte) (err error) {
	if string(b) == nowhere {
		*l = 0
		return nil
	}
	*l, err = ParseLocator(string(b))
	return err
}

// Revision counts the store's committed changes. It never wraps, and has no gaps except for a leap after a restore or a vouch.
type Revision uint64

// Mapping says where a task is. A deleted or lost task has no Locator.
type Mapping struct {
	ID      ID
	Locator Locator
	// Version is the revision that committed the mapping, so one version means one locator.
	Version Revision
	// Epoch is the task's incarnation. It starts at 1, survives moves, and rises when the task is
	// lost or deleted, which tells a surviving old copy apart from the real one.
	Epoch uint32
}
