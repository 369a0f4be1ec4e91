package conduit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"

	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/linux/ready"
)

// TLS cuts a piece into records of 16 KiB, copies each twice at either end, and reads only a few at a time. So ends that
// agree on it seal each piece whole, with AES-GCM under a key that their TLS session exports. Receipts stay in that session.
// See journal/copy-speed.md.

const (
	// recordsProtocol is the name by which they agree, in the handshake. Release 0.6 offers none.
	recordsProtocol = "perch-pieces-1"
	keyLabel        = "EXPORTER-" + recordsProtocol
	keySize         = 16
	tagSize         = 16
)

var headSize = binary.Size(head{})

// records are one connection's. Each is a head in the clear, the sealed data, and a tag for both. Its nonce is its number, so
// none can be dropped, repeated or moved.
type records struct {
	conn   io.ReadWriter
	cipher cipher.AEAD
	count  uint64
	buffer []byte
}

// beginRecords follows the secret, and does nothing unless both ends have agreed. The source waits for a byte from the
// target, since TLS would otherwise read past the secret.
func (l *line) beginRecords(isSource bool) error {
	state := l.secure.ConnectionState()
	if state.NegotiatedProtocol != recordsProtocol {
		return nil
	}
	exchange := l.secure.Write
	if isSource {
		exchange = l.secure.Read
	}
	if _, err := exchange(make([]byte, 1)); err != nil {
		return err
	}
	var err error
	l.records, err = newRecords(l.direct(), &state)
	return err
}

// direct returns the connection as a stream that keeps out of Go's poller, if it is the kernel's own.
func (l *line) direct() io.ReadWriter {
	if socket, is := l.Conn.(*net.TCPConn); is {
		if raw, err := socket.SyscallConn(); err == nil {
			return ready.Stream{Raw: raw}
		}
	}
	return l.Conn
}

func newRecords(conn io.ReadWriter, session *tls.ConnectionState) (*records, error) {
	key, err := session.ExportKeyingMaterial(keyLabel, nil, keySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return &records{conn: conn, cipher: gcm, buffer: make([]byte, headSize+transfer.MaxPiece+tagSize)}, nil
}

func (r *records) nextNonce() []byte {
	r.count++
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), r.count)
}

func (r *records) write(h head, data []byte) error {
	_, _ = binary.Encode(r.buffer, binary.BigEndian, h) // It fits.
	sealed := r.cipher.Seal(r.buffer[headSize:headSize], r.nextNonce(), data, r.buffer[:headSize])
	_, err := r.conn.Write(r.buffer[:headSize+len(sealed)])
	return err
}

// read puts the next record's data at the start of a buffer.
func (r *records) read(data []byte) (h head, err error) {
	if _, err := io.ReadFull(r.conn, r.buffer[:headSize]); err != nil {
		return h, err
	}
	_, _ = binary.Decode(r.buffer, binary.BigEndian, &h) // It is whole.
	if h.Length > transfer.MaxPiece {
		return h, errUnsound
	}
	sealed := r.buffer[headSize:][:h.Length+tagSize]
	if _, err := io.ReadFull(r.conn, sealed); err != nil {
		return h, err
	}
	_, err = r.cipher.Open(data[:0], r.nextNonce(), sealed, r.buffer[:headSize])
	return h, err
}
