package loop

import (
	"crypto/rand"
	"errors"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// flushAt bounds the bytes that wait to be sent, and so how long a datagram waits behind others.
const flushAt = 128 << 10

type sender interface {
	Send(batch []transport.Datagram) (dropped int)
}

// A station is what one thread needs to seal, open and count datagrams. None of that needs a node's lock.
type station struct {
	mu     sync.Mutex // guards the rest
	loop   *Loop
	conn   sender
	sealer *wire.Sealer
	opener *wire.Opener
	reader wire.Reader
	outbox wire.Outbox
	stats  Stats

	queued, queuedBytes int // ever

	opened  []wire.Opened
	reading *wire.Opened // the one that begin last turned to
	out     []transport.Datagram
}

func (s *station) init(l *Loop, conn sender, keys []wire.Key) (err error) {
	s.loop, s.conn, s.opener = l, conn, wire.NewOpener(l.self, keys)
	s.sealer, err = wire.NewSealer(l.self, keys, rand.Reader)
	return err
}

func (s *station) setKeys(keys []wire.Key) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.sealer.SetKeys(keys)
	if err == nil {
		s.opener.SetKeys(keys)
	}
	return err
}

// open decrypts a batch in place, and returns the authentic datagrams. They are valid until the next call.
func (s *station) open(batch [][]byte) []wire.Opened {
	s.opened = s.opened[:0]
	for _, datagram := range batch {
		s.stats.PacketsIn++
		s.stats.BytesIn += uint64(len(datagram))
		d, err := s.opener.Open(datagram)
		if err != nil {
			s.stats.drop(err)
			s.loop.complaints.explain(datagram, err)
			if errors.Is(err, wire.ErrUnauthenticated) {
				s.loop.unknownKey(datagram)
			}
			continue
		}
		if d.Steer.Control() {
			s.stats.ControlBytesIn += uint64(len(datagram))
		}
		s.opened = append(s.opened, d)
	}
	return s.opened
}

// next returns the next message of the datagram that begin turned to, or nil. It is valid until the next call.
func (s *station) next() wire.Message {
	for s.reader.More() {
		m, err := s.reader.Next()
		if err == nil {
			return m
		}
		s.stats.drop(err)
		if errors.Is(err, wire.ErrMalformed) {
			s.loop.complaints.unreadable(s.reading.From, s.reading.Steer)
		}
	}
	return nil
}

// begin turns to a datagram, unless it is a replay.
func (s *station) begin(d *wire.Opened) {
	f := &s.loop.filter
	if len(s.loop.lanes) > 0 && !d.Steer.Control() {
		f = &s.loop.laneOf(d.Steer.Bucket()).filter
	}
	f.mu.Lock()
	overtaken, err := f.Admit(d)
	f.mu.Unlock()
	if err != nil {
		s.stats.drop(err)
	} else {
		s.reading = d
		s.reader.Reset(d, overtaken)
	}
}

// A filter is one socket's. It has a lock for the rare datagram that comes to another.
type filter struct {
	mu sync.Mutex
	wire.Filter
}

func (s *station) queue(to addr.Locator, m wire.Message) {
	before := s.outbox.Size()
	s.outbox.Send(to, m)
	s.queued, s.queuedBytes = s.queued+1, s.queuedBytes+s.outbox.Size()-before
}

func (s *station) flush() { s.send(&s.outbox) }

func (s *station) send(box *wire.Outbox) { s.sendWith(s.sealer, box) }

func (s *station) sendWith(sealer *wire.Sealer, box *wire.Outbox) {
	if box.Size() == 0 {
		return
	}
	box.Flush(sealer, func(ch wire.Channel, datagram []byte) {
		s.out = append(s.out, transport.Datagram{To: ch.To, Data: datagram, Class: ch.Class, Port: ch.Steer.Port()})
		s.stats.PacketsOut++
		s.stats.BytesOut += uint64(len(datagram))
		if ch.Steer.Control() {
			s.stats.ControlBytesOut += uint64(len(datagram))
		}
	})
	s.stats.SendFailed += uint64(s.conn.Send(s.out))
	s.out = s.out[:0]
}
