package rpc

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"strings"
	"time"

	"perch.example/perch/cluster"
)

// followCertificates returns a configuration under which each handshake uses the
// certificates that are then in force, and notes the peer's authority.
func followCertificates(c *cluster.Cluster, as cluster.Role) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := c.ServerTLS(as)
		if err != nil {
			return nil, err
		}
		conn := hello.Conn.(*meteredConn)
		config.NextProtos = []string{"h2", "http/1.1"}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			chain := state.VerifiedChains[0]
			authority := chain[len(chain)-1]
			if conn.authority.Store(authority); !c.Trusts(authority) {
				return errors.New("the peer's authority was retired during the handshake")
			}
			return nil
		}
		return config, nil
	}}
}

// dropDistrusted closes the connections of peers whose authority has been retired.
// Those that have a new certificate connect again.
func (s *Server) dropDistrusted(c *cluster.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn := range s.open {
		if authority := conn.authority.Load(); authority != nil && !c.Trusts(authority) {
			_ = conn.Conn.Close() // its reader then fails, and forgets it
		}
	}
}

// warnEvery bounds the warnings about certificates, since anyone can connect.
const warnEvery = 10 * time.Second

// A handshakeLog is an http.Server's ErrorLog, whose writes never overlap. Most lines are of handshakes that
// a client gave up on, but one about a certificate may be the only sign of a node that cannot join.
type handshakeLog struct {
	logger *slog.Logger
	warned time.Time
}

func (h *handshakeLog) Write(b []byte) (int, error) {
	line := strings.TrimSpace(string(b))
	if strings.Contains(line, "certificate") && time.Since(h.warned) >= warnEvery {
		h.warned = time.Now()
		h.logger.Warn("a connection failed over a certificate; check that peer's clock and cluster directory", "error", line)
	} else {
		h.logger.Debug(line)
	}
	return len(b), nil
}
