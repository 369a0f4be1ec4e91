package loop

import (
	"sync/atomic"
	"time"

	"perch.example/perch/internal/stage"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// bulkSender encrypts large batches on many cores and sends them in order, all outside the node's lock.
type bulkSender struct {
	stage  *stage.Stage[outBatch]
	next   *outBatch
	failed atomic.Uint64
}

type outBatch struct {
	cipher wire.Cipher
	out    []transport.Datagram
	buf    []byte
}

func newBulkSender(conn transport.PacketConn) *bulkSender {
	s := &bulkSender{next: new(outBatch)}
	s.stage = stage.NewPrepared(func(b *outBatch) {
		for _, d := range b.out {
			b.cipher.Encrypt(d.Data, d.To)
		}
	}, func(b *outBatch) { s.failed.Add(uint64(conn.Send(b.out))) })
	return s
}

// send takes a batch that is only encoded and the buffer that it points into, and returns empty ones.
func (s *bulkSender) send(cipher wire.Cipher, out []transport.Datagram, buf []byte) ([]transport.Datagram, []byte) {
	*s.next = outBatch{cipher, out, buf}
	s.next = s.stage.Submit(s.next, len(out))
	return s.next.out[:0], s.next.buf[:0]
}

// inBatch has copies of datagrams, since the socket's buffers are reused at its next read.
type inBatch struct {
	cipher    wire.Cipher
	datagrams [][]byte
	errs      []error // of decrypting each
	buf       []byte
}

// serveBulk is Serve with large batches decrypted on many cores. The node gets them in order.
func (l *Loop) serveBulk() error {
	arrivals := stage.NewPrepared(func(b *inBatch) {
		for _, datagram := range b.datagrams {
			b.errs = append(b.errs, b.cipher.Decrypt(datagram, l.self))
		}
	}, func(b *inBatch) {
		l.Do(func(now time.Time) {
			for i, datagram := range b.datagrams {
				if err := b.errs[i]; err != nil {
					l.take(now, datagram, 0, nil, err)
				} else {
					from, m, err := l.codec.Decode(datagram)
					l.take(now, datagram, from, m, err)
				}
			}
		})
	})
	defer arrivals.Wait()
	b := new(inBatch)
	return l.conn.Serve(func(batch [][]byte) {
		*b = inBatch{l.codec.Cipher(), b.datagrams[:0], b.errs[:0], b.buf[:0]}
		for _, datagram := range batch {
			b.buf = append(b.buf, datagram...)
			b.datagrams = append(b.datagrams, b.buf[len(b.buf)-len(datagram):])
		}
		b = arrivals.Submit(b, len(batch))
	})
}
