package wire

import (
	"slices"

	"perch.example/perch/addr"
)

// maxRecords is the room for records in one datagram.
const maxRecords = MaxDatagram - Overhead

// An Outbox collects messages, and packs those of each channel into few datagrams of one size, which a kernel can
// take in one segmented send. It allocates only to grow. The zero Outbox is empty.
type Outbox struct {
	writer   Writer
	space    []byte // the records, in the order given
	records  []queuedRecord
	channels []queuedChannel // in the order of first use
	index    map[Channel]int32
	latest   int32 // the channel used last
	sealed   []byte
	sizes    []int
}

type queuedRecord struct {
	start, end int32 // in space
	next       int32 // of the same channel, or zero
}

type queuedChannel struct {
	Channel
	first, last int32
}

// fewChannels are quicker to search than to index.
const fewChannels = 8

// Send implements Sender.
func (o *Outbox) Send(to addr.Locator, m Message) {
	start := len(o.space)
	o.space = o.writer.AppendRecord(o.space, m)
	o.file(ChannelOf(to, m), start)
}

// SendRecord is Send for a message that a Writer has written.
func (o *Outbox) SendRecord(ch Channel, record []byte) {
	start := len(o.space)
	o.space = append(o.space, record...)
	o.file(ch, start)
}

// file puts the record that ends the space on its channel's list.
func (o *Outbox) file(ch Channel, start int) {
	n := int32(len(o.records))
	o.records = append(o.records, queuedRecord{start: int32(start), end: int32(len(o.space))})
	if o.find(ch) {
		q := &o.channels[o.latest]
		o.records[q.last].next, q.last = n, n
		return
	}
	o.latest = int32(len(o.channels))
	o.channels = append(o.channels, queuedChannel{ch, n, n})
	if o.latest >= fewChannels {
		if o.index == nil {
			o.index = map[Channel]int32{}
		}
		o.index[ch] = o.latest
	}
}

// find makes a channel the latest, if it is in use.
func (o *Outbox) find(ch Channel) bool {
	if len(o.channels) > 0 && o.channels[o.latest].Channel == ch {
		return true
	}
	for i := range min(len(o.channels), fewChannels) {
		if o.channels[i].Channel == ch {
			o.latest = int32(i)
			return true
		}
	}
	i, ok := o.index[ch]
	if ok {
		o.latest = i
	}
	return ok
}

// Size returns the bytes of the messages that wait.
func (o *Outbox) Size() int { return len(o.space) }

// Flush seals all that waits, and gives emit each datagram. Those of one channel are in order, and follow each other
// in memory. They stay valid until the next Flush.
func (o *Outbox) Flush(s *Sealer, emit func(ch Channel, datagram []byte)) {
	// Padding adds a third at most. Growing later would only break a run, and leave earlier datagrams valid.
	o.sealed = slices.Grow(o.sealed[:0], len(o.space)*4/3+len(o.records)*Overhead)
	for i := range o.channels {
		o.flushChannel(&o.channels[i], s, emit)
	}
	o.space, o.records, o.channels = o.space[:0], o.records[:0], o.channels[:0]
	clear(o.index)
}

func (o *Outbox) flushChannel(q *queuedChannel, s *Sealer, emit func(Channel, []byte)) {
	sizes := append(o.sizes[:0], 0)
	for i := q.first; ; i = o.records[i].next {
		size := int(o.records[i].end - o.records[i].start)
		if last := sizes[len(sizes)-1]; last > 0 && last+size > maxRecords {
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1] += size
		if i == q.last {
			break
		}
	}
	o.sizes = sizes

	longest, r := slices.Max(sizes), o.records[q.first]
	for i, size := range sizes {
		padded := size
		// A much shorter one ends the run instead. None is padded to a size that its path may not pass.
		if i < len(sizes)-1 && size >= longest*3/4 && longest <= maxRecords {
			padded = longest
		}
		start := len(o.sealed)
		plain := o.space[r.start:r.end]
		r = o.records[r.next]
		if len(plain) < padded {
			o.sealed = slices.Grow(o.sealed, Overhead+padded)
			plain = append(o.sealed[start+HeaderSize:start+HeaderSize], plain...)
			for len(plain) < size {
				plain = append(plain, o.space[r.start:r.end]...)
				r = o.records[r.next]
			}
			plain = plain[:padded]
			clear(plain[size:])
		}
		o.sealed = s.Seal(o.sealed, q.Channel, plain)
		emit(q.Channel, o.sealed[start:])
	}
}
