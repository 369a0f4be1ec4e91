// Package wire owns every datagram that Perch nodes exchange, and the two interfaces through which
// pure protocol logic meets the network. It does no I/O and imports only addr.
//
// A datagram is, with integers big-endian:
//
//	version u8 | type u8 | key id u8 | nonce 12 B | sealed(sender u64 | body) | tag 16 B
//
// The seal is AES-256-GCM. Its associated data is the first three bytes and the receiver's locator,
// so a datagram cannot be replayed to another node, and a replay to the same node shows in its Age. Each
// message's code method is its layout.
package wire

import (
	"slices"
	"time"

	"perch.example/perch/addr"
)

const (
	// Version is the format that this build speaks.
	Version = 1

	// MaxDatagram fits a 1,400-byte MTU, so that one tunnelled link in a 1,500-byte network does not
	// make large packets vanish.
	MaxDatagram = 1372

	// MaxBody is the most that a message may take.
	MaxBody = MaxDatagram - headerSize - senderSize - tagSize

	// MaxPayload is the most that a task may put in one packet.
	MaxPayload = 1270

	clearSize  = 3
	nonceSize  = 12
	headerSize = clearSize + nonceSize
	senderSize = 8
	tagSize    = 16
)

// Type tells messages apart. It travels in the clear, authenticated.
type Type uint8

// The message types. Their numbers are part of the format.
const (
	TypeData Type = iota + 1
	TypeHints
	TypeLookup
	TypePing
	TypeHandoff
	TypeOrders
	TypeReport
	TypeRouterStatus
	TypeStoreStatus
	TypeBulletin
	TypeResend
	TypeQuery
	TypeAccount
	TypeProbe
	TypeSighting
	TypeCensus
	TypeHoldings
	TypeKeyCheck
	TypeDetour
	TypeSubscribe
	TypeReceipt
	typeEnd
)

// Message is the content of one datagram.
type Message interface {
	Type() Type
	code(*coder)
}

func newMessage(t Type) Message {
	switch t {
	case TypeData:
		return new(Data)
	case TypeHints:
		return new(Hints)
	case TypeLookup:
		return new(Lookup)
	case TypePing:
		return new(Ping)
	case TypeHandoff:
		return new(Handoff)
	case TypeOrders:
		return new(Orders)
	case TypeReport:
		return new(Report)
	case TypeRouterStatus:
		return new(RouterStatus)
	case TypeStoreStatus:
		return new(StoreStatus)
	case TypeBulletin:
		return new(Bulletin)
	case TypeResend:
		return new(Resend)
	case TypeQuery:
		return new(Query)
	case TypeAccount:
		return new(Account)
	case TypeProbe:
		return new(Probe)
	case TypeSighting:
		return new(Sighting)
	case TypeCensus:
		return new(Census)
	case TypeHoldings:
		return new(Holdings)
	case TypeKeyCheck:
		return new(KeyCheck)
	case TypeDetour:
		return new(Detour)
	case TypeSubscribe:
		return new(Subscribe)
	case TypeReceipt:
		return new(Receipt)
	default:
		return nil
	}
}

// IsHint reports whether a sealed datagram exists only to correct caches.
func IsHint(datagram []byte) bool {
	return len(datagram) > 1 && slices.Contains([]Type{TypeHints, TypeBulletin, TypeReceipt}, Type(datagram[1]))
}

// Sender sends datagrams, which may be lost, delayed, reordered or duplicated.
type Sender interface {
	// Send never blocks and keeps no reference to m.
	Send(to addr.Locator, m Message)
}

// Node is protocol logic with no clock, socket or goroutine of its own. Calls never overlap.
type Node interface {
	// Receive handles an authentic message. The node may change m, but m and the bytes that it
	// points to are reused after the call.
	Receive(now time.Time, from addr.Locator, m Message)
	// Tick does the work that is due. It is also called after each batch of messages, which is the
	// place to flush what was batched, so it must be cheap when nothing is due.
	Tick(now time.Time)
	// Deadline returns when Tick next has work, or the zero time for never.
	Deadline() time.Time
}
