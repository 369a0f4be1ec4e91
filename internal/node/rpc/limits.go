package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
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
	connections int
	files       func() uint64 // that the process may open
	cores       int           // that hosts' handshakes get a share of
	queue       time.Duration // that a host waits for its handshake
	read        time.Duration // for a whole request
	write       time.Duration // for each message of a response
	allowances  [classes]allowance
}

var defaultLimits = limits{
	connections: 65_536, files: fileLimit, cores: runtime.GOMAXPROCS(0), queue: longestQueue,
	read: 10 * time.Second, write: 10 * time.Second, allowances: defaultAllowances,
}

// spareFiles, or a quarter if that is less, are kept from callers for the node's own files and connections.
const spareFiles = 1024

// fileLimit is read each time, since an operator may change it under a running node.
func fileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for bad arguments
	return limit.Cur
}

// fit scales a limit on connections down, if the process may open too few files for all of them.
func (l *limits) fit(connections int64) int64 {
	files, all := int64(min(l.files(), math.MaxInt32)), int64(l.connections)
	return max(connections*min(files-min(files/4, spareFiles), all)/all, 1)
}

func busy(what string) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the server holds too many %s for this role; try again", what))
}

func tooLarge(limit int64) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is larger than %d MiB", limit>>20))
}

// A gate applies the limits to calls that send one message, as all public ones do.
type gate struct {
	limits
	shares     [classes]*share
	turnedAway atomic.Uint64
}

func newGate(l limits) *gate {
	g := &gate{limits: l}
	for c, a := range l.allowances {
		g.shares[c] = newShare(a)
	}
	return g
}

func (g *gate) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	paced := pacedWriter{w, http.NewResponseController(w), g.write}
	defer paced.arm() // for what is still buffered when the handler returns
	if err := g.run(paced, r, next); err != nil {
		g.turnedAway.Add(1)
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close") // or the server would wait for the rest of the body
		}
		_ = connect.NewErrorWriter().Write(paced, r, err)
	}
}

// run serves a call within its role's share, or returns why it cannot.
func (g *gate) run(w pacedWriter, r *http.Request, next http.Handler) error {
	share := g.shares[classOf(cluster.PeerRole(r.TLS))]
	defer share.open.Add(-1)
	if share.open.Add(1) > share.calls {
		return busy("calls")
	}
	if r.URL.Path == perchv1.StoreServiceWatchProcedure {
		defer share.watching.Add(-1)
		if share.watching.Add(1) > share.watches {
			return busy("watches")
		}
	}
	most := share.request
	if enveloped(r.Header.Get("Content-Type")) {
		most += envelopeBytes
	}
	if r.ContentLength > most {
		return tooLarge(share.request)
	}

	body := chargedReader{share: share, from: r.Body, most: most}
	defer func() { share.held.Add(-body.charged) }()
	_ = w.control.SetReadDeadline(time.Now().Add(g.read))
	request, err := io.ReadAll(&body)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("the request did not arrive in %v", g.read))
	} else if err != nil {
		return err
	}
	_ = w.control.SetReadDeadline(time.Time{}) // in HTTP/1.1 it would end a long call

	var weighed scale
	if err := weighed.weigh(request, r.Header.Get("Content-Type"), requestType(r.URL.Path)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	release, ok := share.reserve(r.Context(), callMemory(r.URL.Path, len(request), weighed.entries))
	if !ok {
		return busy("large calls")
	}
	defer release()
	r.Body = io.NopCloser(bytes.NewReader(request))
	next.ServeHTTP(w, r)
	return nil
}

// A chargedReader counts a request's bytes against a share as they arrive, so
// that announcing a large request reserves nothing.
type chargedReader struct {
	share               *share
	from                io.Reader
	most, size, charged int64
}

func (c *chargedReader) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.size += int64(n)
	if c.size > c.most {
		return n, tooLarge(c.share.request)
	}
	if more := c.size - smallRequest - c.charged; more > 0 {
		c.charged += more
		if c.share.held.Add(more) > c.share.requestBytes {
			return n, busy("large requests")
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
