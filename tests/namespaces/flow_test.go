package namespaces

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// A pulse records when something last happened, and its longest pause.
type pulse struct {
	mu      sync.Mutex
	last    time.Time
	longest time.Duration
	bytes   int
}

func (p *pulse) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.last.IsZero() {
		p.longest = max(p.longest, now.Sub(p.last))
	}
	p.last, p.bytes = now, p.bytes+len(b)
	return len(b), nil
}

func (p *pulse) read() (bytes int, longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes, p.longest.Round(100 * time.Microsecond)
}

// A flow sends random bytes to an echo server, and checks each one that comes back.
type flow struct {
	pulse
	site   *site
	window int
	failed chan error
}

const flowBlock = 1000

// flow keeps up to a number of blocks on their way.
func (s *site) flow(conn net.Conn, blocks int) *flow {
	f := &flow{site: s, window: blocks * flowBlock, failed: make(chan error, 2)}
	seed, room := [32]byte{byte(blocks)}, make(chan struct{}, blocks)
	go func() {
		defer close(room)
		source, block := rand.NewChaCha8(seed), make([]byte, flowBlock)
		for {
			select {
			case room <- struct{}{}:
			case <-s.ctx.Done():
				return
			}
			_, _ = source.Read(block)
			if _, err := conn.Write(block); err != nil {
				f.failed <- err
				return
			}
		}
	}()
	go func() {
		source, got, want := rand.NewChaCha8(seed), make([]byte, flowBlock), make([]byte, flowBlock)
		for {
			_, _ = source.Read(want)
			_, err := io.ReadFull(conn, got)
			if err == nil && !bytes.Equal(got, want) {
				err = errors.New("wrong bytes came back")
			}
			if err != nil {
				f.failed <- err
				return
			}
			_, _ = f.Write(got)
			<-room
		}
	}()
	f.flows()
	return f
}

// flows waits until bytes that had not been sent yet have come back.
func (f *flow) flows() {
	f.site.Helper()
	before, _ := f.read()
	f.site.eventually("the connection carries new bytes", func() bool {
		select {
		case err := <-f.failed:
			f.site.Fatalf("after %d bytes: %v", before, err)
		default:
		}
		now, _ := f.read()
		return now > before+f.window
	})
}

func (t *task) echo(port uint16) {
	l := t.listen(port)
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			stop := t.site.ctx.Done()
			go func() { _, _ = io.Copy(conn, struct{ io.Reader }{conn}) }()
			go func() {
				<-stop
				conn.Close()
			}()
		}
	}()
}
