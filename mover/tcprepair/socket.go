// Package tcprepair takes IPv6 TCP connections from one network namespace to another with Linux's TCP_REPAIR, in
// any state from SYN_SENT on. It takes IPv4 ones too, under mapped addresses. It needs
// CAP_NET_ADMIN, CAP_NET_RAW and Linux 5.15.
//
// What a socket has sent is restored as sent. The agents see to it that the peer gets it.
//
// Urgent data is not carried. [Dump] fails for a socket that has received some, but no call shows that a socket has some
// to send, and the agent can tell only from packets. So a program that sends with MSG_OOB must not dump that socket
// until SIOCOUTQ is zero.
package tcprepair

import (
	"math"
	"net/netip"

	"perch.example/perch/internal/base/packed"
)

// A Socket is the state of a connection.
type Socket struct {
	Local, Remote netip.AddrPort

	// Connecting says that the handshake has not been answered.
	Connecting bool
	// Closed says that this end has shut down its sending. Its FIN follows Unacked, and counts in Sent.
	Closed bool
	// Finished says that the peer has acknowledged that FIN.
	Finished bool
	// PeerClosed says that the peer's FIN follows Unread.
	PeerClosed bool
	// Reset says that the connection has failed.
	Reset bool

	// SendSeq and ReceiveSeq are the sequence numbers at which Unacked and Unread start.
	SendSeq, ReceiveSeq uint32
	Unacked, Unread     []byte
	// Sent is how much of Unacked has been sent.
	Sent   uint32
	Window Window

	// What the handshake settled.
	MSS                     uint16
	SendScale, ReceiveScale uint8
	SACK, Timestamps        bool
	Clock                   uint32

	// Interactive says that its acknowledgements wait to go with its replies. If they did not after a move, two ends
	// that use Nagle's algorithm would come to wait 40 ms for each other.
	Interactive bool

	// Options are the program's settings. Without them the socket gets the defaults.
	Options *Options

	mark mark
}

// Window is Linux's struct tcp_repair_window.
type Window struct {
	// UpdateSeq is the sequence number of the segment that last set Send.
	UpdateSeq, Send, MaxSend uint32
	// Receive was last advertised with the acknowledgement ReceiveFrom.
	Receive, ReceiveFrom uint32
}

// Options are the settings that a dump keeps. A program that makes others must make them again.
type Options struct {
	Congestion                string
	NoDelay, ReuseAddress     bool
	SendBuffer, ReceiveBuffer int
	// BufferLocks is SO_BUF_LOCK, which says whether the program chose those sizes.
	BufferLocks int
	// KeepAlive is the seconds of idleness, the seconds between probes and their count, or zeros if it is off.
	KeepAlive [3]int
	// UserTimeout is TCP_USER_TIMEOUT, in milliseconds.
	UserTimeout int
}

const encodingVersion = 1

// Append appends the socket's encoding.
func (s *Socket) Append(b []byte) []byte {
	b = append(b, encodingVersion)
	for _, end := range []netip.AddrPort{s.Local, s.Remote} {
		ip := end.Addr().As16()
		b = packed.AppendUints(append(b, ip[:]...), uint64(end.Port()))
	}
	b = packed.AppendBools(b, s.Connecting, s.Closed, s.Finished, s.PeerClosed, s.Reset, s.SACK, s.Timestamps, s.Interactive, s.Options != nil)
	for _, v := range s.numbers() {
		b = packed.AppendUints(b, uint64(*v))
	}
	b = append(packed.AppendUints(b, uint64(s.MSS)), s.SendScale, s.ReceiveScale)
	if o := s.Options; o != nil {
		b = packed.AppendBools(packed.AppendBlob(b, []byte(o.Congestion)), o.NoDelay, o.ReuseAddress)
		for _, v := range o.numbers() {
			b = packed.AppendUints(b, uint64(*v))
		}
	}
	return packed.AppendBlob(packed.AppendBlob(b, s.Unacked), s.Unread)
}

func (s *Socket) numbers() [9]*uint32 {
	w := &s.Window
	return [...]*uint32{&s.SendSeq, &s.ReceiveSeq, &s.Sent, &s.Clock, &w.UpdateSeq, &w.Send, &w.MaxSend, &w.Receive, &w.ReceiveFrom}
}

func (o *Options) numbers() [7]*int {
	return [...]*int{&o.SendBuffer, &o.ReceiveBuffer, &o.BufferLocks, &o.KeepAlive[0], &o.KeepAlive[1], &o.KeepAlive[2], &o.UserTimeout}
}

// Parse reads one socket from the start of b, whose memory the result shares, and returns the rest.
func Parse(b []byte) (s Socket, rest []byte, err error) {
	r := packed.NewReader(b)
	if version := r.Byte(); version != encodingVersion {
		r.Failf("the socket has format %d, and this build reads %d", version, encodingVersion)
	}
	for _, end := range []*netip.AddrPort{&s.Local, &s.Remote} {
		ip, _ := netip.AddrFromSlice(r.Bytes(16))
		*end = netip.AddrPortFrom(ip, uint16(r.UpTo(math.MaxUint16)))
	}
	var options bool
	for _, v := range []*bool{&s.Connecting, &s.Closed, &s.Finished, &s.PeerClosed, &s.Reset, &s.SACK, &s.Timestamps, &s.Interactive, &options} {
		*v = r.Bool()
	}
	for _, v := range s.numbers() {
		*v = uint32(r.UpTo(math.MaxUint32))
	}
	s.MSS, s.SendScale, s.ReceiveScale = uint16(r.UpTo(math.MaxUint16)), r.Byte(), r.Byte()
	if options {
		s.Options = &Options{Congestion: string(r.Blob()), NoDelay: r.Bool(), ReuseAddress: r.Bool()}
		for _, v := range s.Options.numbers() {
			*v = int(r.UpTo(math.MaxInt32))
		}
	}
	s.Unacked, s.Unread = r.Blob(), r.Blob()
	return s, r.Bytes(r.Len()), r.Err()
}
