package conduit

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/wait"
)

// After the secret, a source sends pieces and a target sends transfer.Receipts, in big-endian fields. A piece's data follows its head.
type head struct {
	State, Final    bool
	Offset, Total   uint64
	Trailer, Length uint32
}

const (
	// lowerEffort is the DSCP of RFC 8622, which a preface has. bulkPriority is the kernel's TC_PRIO_BULK.
	lowerEffort, bulkPriority = 1 << 2, 2
	// maxUnsent keeps a backlog out of the kernel, where no cap or priority reaches it.
	maxUnsent = transfer.MaxPiece
	// receiptGap spaces the receipts of a large preface. Two for each piece took a twentieth of both hosts' work for a copy.
	receiptGap = time.Millisecond
)

var errUnsound = errors.New("the source sent a malformed piece")

// A line is one connection, as TLS sees it. It writes all of a piece's records in one system call.
type line struct {
	net.Conn
	secure    *tls.Conn
	gathering atomic.Bool
	gathered  []byte
}

func (l *line) Write(p []byte) (int, error) {
	if !l.gathering.Load() {
		return l.Conn.Write(p)
	}
	l.gathered = append(l.gathered, p...)
	return len(p), nil
}

// close drops what is unsent, which an aborted move would go on sending.
func (l *line) close() {
	l.dropUnsentAtClose()
	_ = l.Close()
}

func (l *line) dropUnsentAtClose() {
	l.tune(func(fd int) { _ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) })
}

// tune sets options that a connection works without.
func (l *line) tune(set func(fd int)) {
	if socket, ok := l.Conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { set(int(fd)) })
		}
	}
}

func (l *line) setUrgent(urgent bool) {
	class, priority := lowerEffort, bulkPriority
	if urgent {
		class, priority = 0, 0
	}
	l.tune(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, class)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, priority)
	})
}

// A bell wakes one goroutine.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func (b bell) wait(ctx context.Context) {
	select {
	case <-b:
	case <-ctx.Done():
	}
}

// repeat calls each function again and again, side by side, until one fails or ctx ends. It closes the line.
func (l *line) repeat(ctx context.Context, steps ...func(context.Context) error) error {
	all, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, l.close)
	for _, step := range steps {
		all.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step(ctx)
			}
			return err
		})
	}
	return all.Wait()
}

func (l *line) tuneSender() {
	l.tune(func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") // which fills a link, and not its buffer
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}

func (l *line) send(ctx context.Context, out *transfer.Outlet, sent *atomic.Uint64) error {
	l.tuneSender()
	more, urgent := make(bell, 1), true
	out.Open(more.ring)
	defer out.Close()
	return l.repeat(ctx, func(ctx context.Context) error {
		p, ok := out.Next()
		if !ok {
			more.wait(ctx)
			return nil
		}
		if p.State != urgent {
			urgent = p.State
			l.setUrgent(urgent)
		}
		sent.Add(uint64(len(p.Data)))
		return l.writePiece(p)
	}, func(context.Context) error {
		var r transfer.Receipt
		err := binary.Read(l.secure, binary.BigEndian, &r)
		if err == nil {
			out.Confirm(r)
		}
		return err
	})
}

func (l *line) writePiece(p transfer.Piece) error {
	l.gathered = l.gathered[:0]
	l.gathering.Store(true)
	err := binary.Write(l.secure, binary.BigEndian, head{p.State, p.Final, p.Offset, p.Total, p.Trailer, uint32(len(p.Data))})
	if err == nil {
		_, err = l.secure.Write(p.Data)
	}
	if l.gathering.Store(false); err == nil {
		_, err = l.Conn.Write(l.gathered)
	}
	return err
}

func (l *line) receive(ctx context.Context, in *transfer.Inlet, enter func(func(time.Time)) bool) error {
	room, news := make(bell, 1), make(bell, 1)
	in.Open(func() { room.ring(); news.ring() })
	defer in.Close()
	buffer := transfer.NewBuffer()
	var told transfer.Receipt
	return l.repeat(ctx, func(ctx context.Context) error {
		if !in.HasRoom() {
			room.wait(ctx)
			return nil
		}
		p, err := l.readPiece(buffer)
		if err != nil {
			return err
		}
		took, ok := in.Add(p)
		if !ok {
			return errUnsound
		}
		if took.Kept {
			buffer = transfer.NewBuffer()
		}
		if took.Complete {
			enter(in.Finish)
		}
		return nil
	}, func(ctx context.Context) error {
		news.wait(ctx)
		r := in.Receipt()
		if r == told {
			return nil
		}
		inBulk := !r.State && r.Received >= told.Received+transfer.MaxPiece/2
		told = r
		if err := binary.Write(l.secure, binary.BigEndian, r); err != nil {
			return err
		}
		if inBulk {
			wait.For(ctx, receiptGap)
		}
		return nil
	})
}

func (l *line) readPiece(buffer []byte) (p transfer.Piece, err error) {
	var h head
	if err := binary.Read(l.secure, binary.BigEndian, &h); err != nil {
		return p, err
	} else if h.Length > transfer.MaxPiece {
		return p, errUnsound
	}
	p = transfer.Piece{State: h.State, Final: h.Final, Offset: h.Offset, Total: h.Total, Trailer: h.Trailer, Data: buffer[:h.Length]}
	_, err = io.ReadFull(l.secure, p.Data)
	return p, err
}
