package zone

import (
	"context"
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
	// Each open question holds a socket for each try.
	maxOpen, maxOpenForHost = 2048, 256
	// A question is put again after retryAfter, or at a failure. Earlier tries stay open, since they may only be slow.
	tries, retryAfter = 3, time.Second
	// patience leaves time for the way back.
	patience = wire.DNSPatience - 200*time.Millisecond
	// shortPatience is for a name that a task has too. The asker turns to that one once the outside one has failed.
	shortPatience = 1500 * time.Millisecond
)

// A Forwarder passes tasks' questions to recursive resolvers. It keeps no answers. It is safe for concurrent use.
type Forwarder struct {
	upstreams []netip.AddrPort
	preferred atomic.Int64 // the one that last answered
	failures  atomic.Uint64

	mu      sync.Mutex
	open    int
	byHost  map[addr.Locator]int
	lookups map[dns.Question]*lookup
}

// A lookup is shared by all who ask its question meanwhile, so a resolver that starts afresh each second still gets a slow answer.
type lookup struct {
	began  time.Time
	done   chan struct{}
	answer *dns.Msg // nil if no upstream gave one
}

// NewForwarder needs at least one upstream.
func NewForwarder(upstreams []netip.AddrPort) *Forwarder {
	return &Forwarder{upstreams: upstreams, byHost: make(map[addr.Locator]int), lookups: make(map[dns.Question]*lookup)}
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

// Ask calls reply once, for a query that Answer found Foreign. alsoTask says that the name is a task's too. It returns
// when the upstreams have been heard or given up, which may be later.
func (f *Forwarder) Ask(ctx context.Context, host addr.Locator, query *dns.Msg, alsoTask bool, reply func(*dns.Msg)) {
	defer f.release(host)
	l := f.join(ctx, query.Question[0])
	var giveUp <-chan time.Time
	if alsoTask {
		giveUp = time.After(time.Until(l.began.Add(shortPatience)))
	}
	answer := Failure(query, dns.RcodeServerFailure)
	select {
	case <-giveUp:
	case <-l.done:
		if l.answer != nil {
			got := l.answer.Copy() // packing writes to the records
			answer.Rcode, answer.Answer, answer.Ns = got.Rcode, got.Answer, got.Ns
		}
	}
	reply(answer)
	<-l.done
}

// join returns the open lookup of a question, and starts one if there is none.
func (f *Forwarder) join(ctx context.Context, q dns.Question) *lookup {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.lookups[q]; l != nil {
		return l
	}
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	f.lookups[q] = l
	go func() {
		defer close(l.done)
		l.answer = f.resolve(ctx, q)
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.lookups, q)
	}()
	return l
}

// resolve returns the first good answer of any upstream, or nil.
func (f *Forwarder) resolve(ctx context.Context, q dns.Question) *dns.Msg {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type result struct {
		upstream int
		answer   *dns.Msg
	}
	results, first := make(chan result, tries), int(f.preferred.Load())
	for started, failed := 0, 0; failed < tries; {
		if started < tries {
			i := (first + started) % len(f.upstreams)
			go func() { results <- result{i, exchange(ctx, q, f.upstreams[i])} }()
			started++
		}
		select {
		case <-time.After(retryAfter):
		case r := <-results:
			if r.answer != nil {
				f.preferred.Store(int64(r.upstream))
				return r.answer
			}
			failed++
		}
	}
	f.preferred.Store(int64((first + tries) % len(f.upstreams)))
	f.failures.Add(1)
	return nil
}

// exchange returns nil unless the upstream answers. Only the question goes out, under a new id and port.
func exchange(ctx context.Context, q dns.Question, upstream netip.AddrPort) *dns.Msg {
	ask := new(dns.Msg).SetQuestion(q.Name, q.Qtype).SetEdns0(wire.MaxDNS, false)
	got, err := exchangeOver(ctx, "udp", ask, upstream)
	if got != nil && got.Truncated {
		got, err = exchangeOver(ctx, "tcp", ask, upstream)
	}
	switch {
	case err != nil, !got.Response, len(got.Question) != 1:
		return nil
	case got.Question[0].Qtype != q.Qtype, !strings.EqualFold(got.Question[0].Name, q.Name):
		return nil
	case got.Rcode != dns.RcodeSuccess && got.Rcode != dns.RcodeNameError:
		return nil
	}
	return got
}

func exchangeOver(ctx context.Context, network string, ask *dns.Msg, upstream netip.AddrPort) (*dns.Msg, error) {
	client := dns.Client{Net: network, Timeout: patience}
	conn, err := client.DialContext(ctx, upstream.String())
	if err != nil {
		return nil, err
	}
	hangUp := func() { _ = conn.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)() // the library heeds only the deadline
	got, _, err := client.ExchangeWithConnContext(ctx, ask, conn)
	return got, err
}
