package stream

import (
	"errors"

	"perch.example/perch/addr"
)

const MaxMessage = 1 << 20

var (
	ErrFull      = errors.New("stream: send buffer is full")
	ErrTooLarge  = errors.New("stream: message is over 1 MiB")
	ErrClosed    = errors.New("stream: closed")
	ErrReset     = errors.New("stream: reset by peer")
	ErrRestarted = errors.New("stream: peer was restarted")
	ErrTimeout   = errors.New("stream: peer has been silent too long")
	ErrTooMany   = errors.New("stream: task has too many streams")
)

type ID uint64

type Stats struct {
	Opened, Accepted, MessagesSent, MessagesReceived, PacketsSent, PacketsReceived uint64
	Retransmitted, Timeouts                                                        uint64
}

type Stream struct {
	Label uint64
	Data  any
}

func (s *Stream) ID() ID                { return 0 }
func (s *Stream) Peer() addr.ID         { return 0 }
func (s *Stream) Dialed() bool          { return false }
func (s *Stream) Established() bool     { return false }
func (s *Stream) Send(msg []byte) error { return ErrClosed }
func (s *Stream) Buffered() int         { return 0 }
func (s *Stream) Close()                {}
func (s *Stream) Reset()                {}
func (s *Stream) Pause()                {}
func (s *Stream) Unpause()              {}
