package wire

import (
	"encoding/binary"
	"fmt"
)

// A Writer turns messages into records without allocating. The zero Writer is ready for use.
type Writer struct{ coder coder }

// AppendRecord appends a message to buf. One that breaks the format's limits is the caller's bug, and panics.
func (w *Writer) AppendRecord(buf []byte, m Message) []byte {
	start := len(buf)
	w.coder = coder{buf: append(buf, byte(m.Type()), 0, 0)}
	m.code(&w.coder)
	buf = w.coder.buf
	size := len(buf) - start - recordHead
	if tooLong := size > MaxBody && m.Type() != TypeData; tooLong || w.coder.bad {
		panic(fmt.Sprintf("wire: invalid %T of %d bytes", m, size))
	}
	binary.BigEndian.PutUint16(buf[start+1:], uint16(size))
	return buf
}

// A Reader returns the messages of one datagram at a time, without allocating. The zero Reader has none.
type Reader struct {
	records  []byte
	last     []byte
	old      bool
	coder    coder
	messages []reused // by type
}

// A reused message has its Age found once, since an assertion to an interface searches a table that is seldom cached.
type reused struct {
	Message
	age *Age // nil if it has none
}

// Reset turns to a datagram that a Filter has admitted.
func (r *Reader) Reset(d *Opened, overtaken bool) { r.records, r.old = d.records, overtaken }

// More reports whether Next has a record to read.
func (r *Reader) More() bool { return len(r.records) > 0 && r.records[0] != 0 }

// Next returns the next message, which is valid until the next call. An error costs only that record, if the
// next can be found.
func (r *Reader) Next() (Message, error) {
	r.coder = coder{buf: r.records, reading: true}
	var t Type
	var body []byte
	u8(&r.coder, &t)
	blob(&r.coder, &body)
	if r.coder.bad {
		r.records = nil
		return nil, ErrMalformed
	}
	r.last, r.records = r.records[:len(r.records)-len(r.coder.buf)], r.coder.buf
	if t >= typeEnd || makers[t] == nil {
		return nil, ErrUnknownType
	}
	if int(t) >= len(r.messages) {
		r.messages = append(r.messages, make([]reused, int(t)+1-len(r.messages))...)
	}
	m := &r.messages[t]
	if m.Message == nil {
		m.Message = makers[t]()
		if a, ok := m.Message.(aged); ok {
			m.age = a.age()
		}
	}
	r.coder.buf = body
	m.code(&r.coder)
	if r.coder.bad {
		return nil, ErrMalformed
	}
	if m.age != nil {
		m.age.Old = r.old
	}
	return m.Message, nil
}

// Last returns the record of the latest message, and whether its datagram was overtaken.
func (r *Reader) Last() (record []byte, overtaken bool) { return r.last, r.old }

// Again returns the message of a copy of what Last returned.
func (r *Reader) Again(record []byte, overtaken bool) Message {
	r.records, r.old = record, overtaken
	m, _ := r.Next() // it has been read without an error before
	return m
}

// CutRecord splits off the first of some records that are known to be whole.
func CutRecord(records []byte) (first, rest []byte) {
	n := recordHead + int(binary.BigEndian.Uint16(records[1:]))
	return records[:n], records[n:]
}
