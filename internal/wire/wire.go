package wire

import (
	"fmt"
	"time"

	"perch.example/perch/addr"
)

const (
	// Version is the format that this build speaks.
	Version = 2

	// LeastMTU is what every path must pass. One tunnelled link in a 1,500-byte network leaves that much.
	LeastMTU = 1400
	// LongestMTU is the most that is used of a path that has been shown to pass more.
	LongestMTU = 9000

	// MaxDatagram fits LeastMTU, behind the headers of IPv4 and UDP.
	MaxDatagram = LeastMTU - 28
	// MaxLongDatagram and MaxLongPayload are for an IP packet on a path of LongestMTU.
	MaxLongDatagram = MaxDatagram + LongestMTU - LeastMTU
	MaxLongPayload  = MaxPayload + LongestMTU - LeastMTU

	// MaxBody is the most that a message may take.
	MaxBody = MaxDatagram - Overhead - recordHead

	// MaxPayload is the most that a task may put in one packet.
	MaxPayload = 1270

	// Overhead is what a datagram takes beside its records.
	Overhead = HeaderSize + TagSize
	// HeaderSize is the length of the part in the clear.
	HeaderSize = numberAt + 4
	// TagSize is the length of the authentication tag.
	TagSize = 16

	// SteerAt is the offset of the [Steer] byte.
	SteerAt = 1
	// SaltAt is the offset of the salt, which is random and the same in all that one Sealer sends for a long time.
	SaltAt = senderAt + 6

	keyAt      = 2
	senderAt   = 3
	saltSize   = 10
	numberAt   = SaltAt + saltSize
	recordHead = 3
)

// Type tells messages apart. Its numbers are part of the format, and run from 1 to 127.
type Type uint8

const typeEnd Type = 128

// Message is the content of one record.
type Message interface {
	Type() Type
	code(*coder)
}

// makers has a constructor for each type that this build knows.
var makers [typeEnd]func() Message

// register makes a type of message readable. Call it beside the type, as
//
//	var _ = register[Ping]()
func register[T any, P interface {
	*T
	Message
}]() Type {
	t := P(new(T)).Type()
	if t == 0 || t >= typeEnd || makers[t] != nil {
		panic(fmt.Sprintf("wire: %T cannot have type %d", P(nil), t))
	}
	makers[t] = func() Message { return P(new(T)) }
	return t
}

// Age is part of each message whose arrival is itself taken as news. It is not sent: [Reader] sets it.
type Age struct {
	// Old means that a later datagram of the same series came first. What the message says was true once, but may
	// have been superseded, and it is no sign that the sender lives.
	Old bool
}

func (a *Age) age() *Age { return a }

type aged interface{ age() *Age }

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
