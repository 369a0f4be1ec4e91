package zone

import (
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"

	"perch.example/perch/internal/wire"
)

const (
	// maxConnections are served at once. The library closes one that idles for 8 s.
	maxConnections = 1024
	readBuffer     = 4 << 20
)

// A Server answers outside clients, over UDP and TCP. It never forwards, so it is no open resolver.
type Server struct {
	servers []*dns.Server
	serving sync.WaitGroup
}

// Serve calls answer in parallel, and failed if a socket does. No answer within the zones needs truncating.
func Serve(at netip.AddrPort, answer func(*dns.Msg) *dns.Msg, failed func(error)) (*Server, error) {
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	if err != nil {
		return nil, err
	}
	_ = udp.SetReadBuffer(readBuffer) // a smaller one only drops more of a burst
	tcp, err := net.Listen("tcp", at.String())
	if err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	s := &Server{servers: []*dns.Server{{PacketConn: udp, UDPSize: wire.MaxDNS}, {Listener: netutil.LimitListener(tcp, maxConnections)}}}
	for _, server := range s.servers {
		server.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			if reply := answer(query); reply != nil {
				_ = w.WriteMsg(reply) // the client asks again
			}
		})
		started := make(chan struct{})
		start := sync.OnceFunc(func() { close(started) })
		server.NotifyStartedFunc = start
		s.serving.Go(func() {
			defer start()
			if err := server.ActivateAndServe(); err != nil {
				failed(err)
			}
		})
		<-started // one that has yet to start cannot be shut down
	}
	return s, nil
}

// Close waits for the questions that are being answered.
func (s *Server) Close() (err error) {
	for _, server := range s.servers {
		err = errors.Join(err, server.Shutdown())
	}
	s.serving.Wait()
	return err
}
