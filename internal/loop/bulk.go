package loop

import (
	"sync/atomic"

	"perch.example/perch/internal/stage"
	"perch.example/perch/transport"
)

// bulkSender makes the system calls for large batches outside the node's lock, while the next is sealed.
type bulkSender struct {
	stage  *stage.Stage[sealed]
	next   *sealed
	failed atomic.Uint64
}

type sealed struct {
	out []transport.Datagram
	buf []byte
}

func newBulkSender(conn transport.PacketConn) *bulkSender {
	b := &bulkSender{next: new(sealed)}
	b.stage = stage.New(func(s *sealed) { b.failed.Add(uint64(conn.Send(s.out))) })
	return b
}

// send takes a batch and the buffer that it points into, and returns empty ones.
func (b *bulkSender) send(out []transport.Datagram, buf []byte) ([]transport.Datagram, []byte) {
	b.next.out, b.next.buf = out, buf
	b.next = b.stage.Submit(b.next, len(out))
	return b.next.out[:0], b.next.buf[:0]
}
