package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// MaxRequestBytes is the largest request message.
const MaxRequestBytes = 8 << 20

const (
	// envelopeBytes precede a message in gRPC and in streaming calls.
	envelopeBytes = 5
	// smallRequest bytes of each request are free, so that large uploads cannot shut out moves.
	smallRequest = 8 << 10
)

// limits bound what callers of the public API can make a server hold.
type limits struct {
	connections  int
	cores        int           // that hosts' handshakes get a share of
	queue        time.Duration // that a host waits for its handshake
	calls        int64
	requestBytes int64         // of all open calls together
	read         time.Duration // for a whole request
	write        time.Duration // for each message of a response
}

var defaultLimits = limits{
	connections: 65_536, cores: runtime.GOMAXPROCS(0), queue: longestQueue,
	calls: 65_536, requestBytes: 128 << 20, read: 10 * time.Second, write: 10 * time.Second,
}

func busy() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("the server holds too many requests; try again"))
}

func tooLarge() error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is larger than %d MiB", MaxRequestBytes>>20))
}

// A gate applies the limits to calls that send one message, as all public ones do.
type gate struct {
	limits
	open, held atomic.Int64
	turnedAway atomic.Uint64
}

func (g *gate) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	paced := pacedWriter{w, http.NewResponseController(w), g.write}
	defer paced.arm() // for what is still buffered when the handler returns
	defer g.open.Add(-1)
	body := chargedReader{gate: g, from: r.Body}
	defer func() { g.held.Add(-body.charged) }()

	var request []byte
	var err error
	switch {
	case g.open.Add(1) > g.calls:
		err = busy()
	case r.ContentLength > MaxRequestBytes+envelopeBytes:
		err = tooLarge()
	default:
		_ = paced.control.SetReadDeadline(time.Now().Add(g.read))
		if request, err = io.ReadAll(&body); errors.Is(err, os.ErrDeadlineExceeded) {
			err = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("the request did not arrive in %v", g.read))
		}
	}
	if err != nil {
		g.turnedAway.Add(1)
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close") // or the server would wait for the rest of the body
		}
		_ = connect.NewErrorWriter().Write(paced, r, err)
		return
	}
	_ = paced.control.SetReadDeadline(time.Time{}) // in HTTP/1.1 it would end a long call
	r.Body = io.NopCloser(bytes.NewReader(request))
	next.ServeHTTP(paced, r)
}

// A chargedReader counts a request's bytes against the gate as they arrive, so
// that announcing a large request reserves nothing.
type chargedReader struct {
	gate          *gate
	from          io.Reader
	size, charged int64
}

func (c *chargedReader) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	if c.size += int64(n); c.size > MaxRequestBytes+envelopeBytes {
		return n, tooLarge()
	}
	if more := c.size - smallRequest - c.charged; more > 0 {
		c.charged += more
		if c.gate.held.Add(more) > c.gate.requestBytes {
			return n, busy()
		}
	}
	return n, err
}

// A pacedWriter ends a call whose client stops reading. The connection's own
// timeout does not: HTTP/2 lets one stream stall on a connection that is healthy.
type pacedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	timeout time.Duration
}

func (w pacedWriter) arm()    { _ = w.control.SetWriteDeadline(time.Now().Add(w.timeout)) }
func (w pacedWriter) disarm() { _ = w.control.SetWriteDeadline(time.Time{}) }

func (w pacedWriter) Write(p []byte) (int, error) {
	w.arm()
	defer w.disarm()
	return w.ResponseWriter.Write(p)
}

func (w pacedWriter) Flush() {
	w.arm()
	defer w.disarm()
	_ = w.control.Flush() // the next Write reports a failure
}

func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
