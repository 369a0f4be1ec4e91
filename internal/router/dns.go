package router

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/aliases"
	"perch.example/perch/internal/router/zone"
	"perch.example/perch/internal/wire"
)

// dnsCounts are by result. Lanes and the server for outside clients share them.
type dnsCounts [zone.Results]atomic.Uint64

// A Forward takes a task's question about an outside name, and later sends the host ticket with the reply filled in.
// alsoTask says that a task has that name too. It reports false if it has no room. It is called in parallel.
type Forward func(host addr.Locator, ticket wire.DNS, query *dns.Msg, alsoTask bool) bool

// names returns the table, and how far its names hold. It needs the lock.
func (v *view) names(now time.Time, by zone.Asker) zone.Table {
	if t := v.trust; (t.witness || t.current) && (t.sponsored || !by.Outside) && v.modeAt(now) != CatchingUp {
		return zone.Table{State: v.state, Current: t.current}
	}
	return zone.Table{}
}

func (v *view) resolve(now time.Time, by zone.Asker, query *dns.Msg) (*dns.Msg, addr.Tenant, zone.Result) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return zone.Answer(query, by, v.names(now, by))
}

// search says what a task will find if it goes on to look for an outside name in the zone.
func (v *view) search(now time.Time, tenant addr.Tenant, query *dns.Msg) zone.Prospect {
	v.mu.RLock()
	defer v.mu.RUnlock()
	by := zone.Asker{Tenant: tenant}
	return zone.Search(query.Question[0], by, v.names(now, by))
}

// findAlias reports false if another router may know better.
func (v *view) findAlias(now time.Time, sought aliases.Entry) (aliases.Entry, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	found, sure := v.aliases.Find(v.state.Table(), sought)
	return found, found.Task != 0 || sure && v.names(now, zone.Asker{}).Current
}

func (l *Lane) answerDNS(now time.Time, from addr.Locator, m *wire.DNS) {
	query := new(dns.Msg)
	if m.Reply || query.Unpack(m.Message) != nil {
		l.view.questions[zone.Rejected].Add(1)
		return
	}
	if sought, ok := aliases.Sought(query); ok {
		if found, sure := l.view.findAlias(now, sought); sure {
			sendDNS(l.sender, from, wire.DNS{Task: m.Task, Ticket: m.Ticket, Reply: true, Tenant: m.Tenant}, query, found.Reply(query))
		}
		return
	}
	reply, owner, result := l.view.resolve(now, zone.Asker{Tenant: m.Tenant}, query)
	ticket := wire.DNS{Task: m.Task, Ticket: m.Ticket, Reply: true, Tenant: owner}
	switch l.view.questions[result].Add(1); {
	case reply == nil, result == zone.Behind, result == zone.Changing: // the host asks another router
	case result == zone.Foreign && l.view.forward != nil:
		if l.view.forward(from, ticket, query, l.view.search(now, m.Tenant, query) == zone.Likely) {
			l.sender.Send(from, &ticket)
		}
	case result == zone.Foreign && l.view.search(now, m.Tenant, query) == zone.Unknown: // glibc would report this denial, and not the search's failure
	case result == zone.Foreign: // for tasks there are no outside names, and they would take a refusal as temporary
		sendDNS(l.sender, from, ticket, query, zone.Failure(query, dns.RcodeNameError))
	default:
		sendDNS(l.sender, from, ticket, query, reply)
	}
}

func sendDNS(sender wire.Sender, host addr.Locator, ticket wire.DNS, query, reply *dns.Msg) {
	var err error
	if ticket.Message, err = zone.PackForTask(query, reply); err == nil { // or else the host gives the task a failure
		sender.Send(host, &ticket)
	}
}

// forwardDNS returns nil unless there is an upstream.
func (r *Router) forwardDNS(ctx context.Context) Forward {
	if len(r.cfg.DNSUpstreams) == 0 {
		return nil
	}
	r.forwarder = zone.NewForwarder(r.cfg.DNSUpstreams)
	return func(host addr.Locator, ticket wire.DNS, query *dns.Msg, alsoTask bool) bool {
		if !r.forwarder.Admit(host) {
			return false
		}
		r.running.Go(func() {
			r.forwarder.Ask(ctx, host, query, alsoTask, func(reply *dns.Msg) {
				r.loops[0].Do(func(now time.Time) {
					if reply.Rcode == dns.RcodeNameError && r.core.search(now, ticket.Tenant, query) == zone.Unknown {
						reply = zone.Failure(query, dns.RcodeServerFailure)
						reply.Authoritative = true // the failure is this router's own, so the host asks another
					}
					sendDNS(r.loops[0], host, ticket, query, reply)
				})
			})
		})
		return true
	}
}

// A question about a name that is changing hands waits for the outcome, which takes two commits.
const handoverPoll, handoverPatience = 2 * time.Millisecond, 500 * time.Millisecond

func (v *view) answerOutsider(published []addr.Tenant, query *dns.Msg) *dns.Msg {
	for began := time.Now(); ; time.Sleep(handoverPoll) {
		reply, _, result := v.resolve(time.Now(), zone.Asker{Outside: true, Published: published}, query)
		if result != zone.Changing || !v.hearsLeader() || time.Since(began) >= handoverPatience {
			v.questions[result].Add(1)
			return reply
		}
	}
}

func (v *view) hearsLeader() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.trust.led
}

func (r *Router) serveDNS() (err error) {
	if !r.cfg.DNS.IsValid() {
		return nil
	}
	r.dns, err = zone.Serve(r.cfg.DNS, func(query *dns.Msg) *dns.Msg {
		return r.core.answerOutsider(r.cfg.DNSTenants, query)
	}, func(err error) { r.logger.Error("no longer serving DNS to outside clients", "error", err) })
	if err != nil {
		return fmt.Errorf("serve DNS: %w", err)
	}
	return nil
}

// FindTask returns the task that DNS would give for a name, or zero for none. It reports false if it cannot tell.
func (v *view) FindTask(now time.Time, name string) (addr.ID, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	id := v.state.Names().Find(name)
	return id, v.names(now, zone.Asker{}).Sure(id)
}

func (r *Router) findTask(_ context.Context, name string) (addr.ID, error) {
	id, sure := r.core.FindTask(time.Now(), name)
	if !sure {
		return 0, connect.NewError(connect.CodeUnavailable, errors.New("the router may be behind, so give the task's address"))
	}
	return id, nil
}

// DNSStats counts DNS questions, from tasks and from outside.
type DNSStats struct {
	Questions        map[string]uint64 // by result
	UpstreamFailures uint64
}

func (r *Router) dnsStats() DNSStats {
	s := DNSStats{Questions: make(map[string]uint64)}
	for result := range zone.Results {
		s.Questions[result.String()] = r.core.questions[result].Load()
	}
	if r.forwarder != nil {
		s.UpstreamFailures = r.forwarder.Failures()
	}
	return s
}
