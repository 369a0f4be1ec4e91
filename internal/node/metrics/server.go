package metrics

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/singleflight"

	"perch.example/perch/internal/version"
)

const (
	// stuckAfter is far longer than any work on a node's thread, since a false alarm restarts the node.
	stuckAfter = 5 * time.Second

	// The port is open to anyone who can reach it, so all that it can cost is bounded.
	maxConnections = 32
	maxScrapes     = 4
	maxHeaderBytes = 8 << 10
	idleTimeout    = 2 * time.Minute
)

var (
	errStarting = errors.New("the node is starting; a host waits here until the store has registered it")
	errStuck    = errors.New("the node's thread does not answer")
)

// Config configures Serve.
type Config struct {
	Listen        string // as for net.Listen
	Role, Version string
	Logger        *slog.Logger
	// Expires, if set, returns when the certificate that the node has loaded stops working.
	Expires func() time.Time
	// LostLines, if set, counts the lines that the log did not take.
	LostLines func() uint64

	stuckAfter time.Duration // for tests
}

// A Server answers /metrics, /livez and /readyz over plain HTTP.
type Server struct {
	cfg      Config
	listener net.Listener
	http     *http.Server
	node     atomic.Pointer[Node]
	waiting  atomic.Pointer[error] // why there is no node yet
	checks   singleflight.Group    // so that a stuck node collects no goroutines
}

// Serve starts to answer at once, as alive but not ready until Show.
func Serve(cfg Config) (*Server, error) {
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	s := &Server{cfg: cfg, listener: listener}
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(s), links{}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	errorLog := slog.NewLogLogger(cfg.Logger.Handler(), slog.LevelWarn)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorLog: errorLog, MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { answer(w, s.Ready()) })
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) {
		err := s.Ready()
		if !errors.Is(err, errStuck) {
			err = nil // a restart would cure nothing else, and loses a host's tasks
		}
		answer(w, err)
	})
	s.http = &http.Server{
		Handler: mux, ErrorLog: errorLog, MaxHeaderBytes: maxHeaderBytes, ConnState: new(connections).track,
		ReadTimeout: stuckAfter, WriteTimeout: 3 * stuckAfter, IdleTimeout: idleTimeout,
	}
	go func() { _ = s.http.Serve(listener) }() // it ends with Close
	return s, nil
}

func answer(w http.ResponseWriter, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// Addr returns where the server listens.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// Show gives the server its node.
func (s *Server) Show(n Node) { s.node.Store(&n) }

// Waiting says why the node has not started yet.
func (s *Server) Waiting(why error) { s.waiting.Store(&why) }

// Close stops the server.
func (s *Server) Close() error { return s.http.Close() }

// Ready is the node's, except that it gives up on a node that is stuck.
func (s *Server) Ready() error {
	n := s.node.Load()
	if why := s.waiting.Load(); n == nil && why != nil {
		return fmt.Errorf("%w: %w", errStarting, *why)
	} else if n == nil {
		return errStarting
	}
	select {
	case result := <-s.checks.DoChan("", func() (any, error) { return nil, (*n).Ready() }):
		return result.Err
	case <-time.After(cmp.Or(s.cfg.stuckAfter, stuckAfter)):
		return errStuck
	}
}

// Report gives the metrics of every role, and then the node's.
func (s *Server) Report(out Sink) {
	info := prometheus.NewDesc(prefix+"build_info", "Always 1. The labels say what is running.", nil,
		prometheus.Labels{"role": s.cfg.Role, "version": s.cfg.Version})
	out <- prometheus.MustNewConstMetric(info, prometheus.GaugeValue, 1)
	out.Gauge("supported_version", "The highest cluster version that the node supports: 5 for 0.5.", float64(version.Latest))
	if s.cfg.Expires != nil {
		out.Gauge("certificate_end_timestamp_seconds", "When the node's certificate, or its authority, expires.", float64(s.cfg.Expires().Unix()))
	}
	if s.cfg.LostLines != nil {
		out.Counter("log_lines_lost", "Lines that were dropped because the log was stuck or broken.", s.cfg.LostLines())
	}
	err := s.Ready()
	out.Gauges("ready", "1 while /readyz succeeds.", "role", map[string]float64{s.cfg.Role: OneIf(err == nil)})
	if !errors.Is(err, errStarting) && !errors.Is(err, errStuck) {
		(*s.node.Load()).Report(out)
	}
}
