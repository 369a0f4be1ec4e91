package zone

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// Each open question holds a socket.
	maxOpen, maxOpenForHost = 2048, 256
	// tries share wire.DNSPatience, less one share for the way back.
	tries = 3
)

// A Forwarder passes tasks' questions to recursive resolvers. It keeps no answers. It is safe for concurrent use.
type Forwarder struct {
	upstreams []netip.AddrPort
	preferred atomic.Int64 // the one that last answered
	failures  atomic.Uint64

	mu     sync.Mutex
	open   int
	byHost map[addr.Locator]int
}

// NewForwarder needs at least one upstream.
func NewForwarder(upstreams []netip.AddrPort) *Forwarder {
	return &Forwarder{upstreams: upstreams, byHost: make(map[addr.Locator]int)}
}

// Failures counts the questions that found no room, or that no upstream answered.
func (f *Forwarder) Failures() uint64 { return f.failures.Load() }

// Admit takes a place for one call of Ask, or reports that there is none.
func (f *Forwarder) Admit(host addr.Locator) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open == maxOpen || f.byHost[host] == maxOpenForHost {
		f.failures.Add(1)
		return false
	}
	f.open++
	f.byHost[host]++
	return true
}

func (f *Forwarder) release(host addr.Locator) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open--
	if f.byHost[host]--; f.byHost[host] == 0 {
		delete(f.byHost, host)
	}
}

// Ask returns the reply to a query that Answer found Foreign. Only the question goes out, under a new id and port.
func (f *Forwarder) Ask(ctx context.Context, host addr.Locator, query *dns.Msg) *dns.Msg {
	defer f.release(host)
	q := query.Question[0]
	ask := new(dns.Msg).SetQuestion(q.Name, q.Qtype).SetEdns0(wire.MaxDNS, false)
	first := int(f.preferred.Load())
	for try := range tries {
		i := (first + try) % len(f.upstreams)
		got, err := exchange(ctx, ask, f.upstreams[i])
		if err == nil && (got.Rcode == dns.RcodeSuccess || got.Rcode == dns.RcodeNameError) {
			f.preferred.Store(int64(i))
			reply := Failure(query, got.Rcode)
			reply.Answer, reply.Ns = got.Answer, got.Ns
			return reply
		}
	}
	f.preferred.Store(int64((first + tries) % len(f.upstreams)))
	f.failures.Add(1)
	return Failure(query, dns.RcodeServerFailure)
}

var errOtherQuestion = errors.New("the reply is to another question")

func exchange(ctx context.Context, ask *dns.Msg, upstream netip.AddrPort) (*dns.Msg, error) {
	const patience = wire.DNSPatience / (tries + 1)
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(patience))
	defer cancel()
	got, _, err := new(dns.Client).ExchangeContext(ctx, ask, upstream.String())
	if got != nil && got.Truncated {
		got, _, err = (&dns.Client{Net: "tcp"}).ExchangeContext(ctx, ask, upstream.String())
	}
	if err != nil {
		return nil, err
	}
	if want := ask.Question[0]; !got.Response || len(got.Question) != 1 || got.Question[0].Qtype != want.Qtype || !strings.EqualFold(got.Question[0].Name, want.Name) {
		return nil, errOtherQuestion
	}
	return got, nil
}
