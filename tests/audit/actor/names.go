package actor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// The first half of the probes keep their names. The others pass batons around, and short-lived tasks take names in turn.
const (
	namedProbes  = probeCount / 2
	commonProbes = int(record.FirstLodger) - 1 // those of the default tenant
	batons       = 6
	briefNames   = 32
)

const zone = ".perch.internal."

// resolver is where a namespace task asks.
var resolver = netip.MustParseAddrPort("[fd70:6572:6368:0:ffff::53]:53")

func probeName(id addr.ID) string {
	if id > namedProbes {
		return ""
	}
	return fmt.Sprint("probe", uint64(id))
}

func batonName(n int) string    { return fmt.Sprint("baton", n%batons, ".relay") }
func briefName(n uint64) string { return fmt.Sprint("brief", n%briefNames) }

// A question asks for the task that has a name or, if Task is set, for that task's name.
type question struct {
	ID    uint16
	Name  string
	Task  addr.ID
	Asked int64
}

func drawQuestion(r *rand.Rand) question {
	q := question{ID: uint16(r.Uint32())}
	switch r.IntN(5) {
	case 0:
		q.Name = probeName(addr.ID(1 + r.IntN(namedProbes)))
	case 1:
		q.Name = briefName(r.Uint64())
	case 2:
		q.Task = addr.ID(1 + r.IntN(commonProbes))
	default:
		q.Name = batonName(r.IntN(batons))
	}
	return q
}

func (q question) message() *dns.Msg {
	m := new(dns.Msg).SetQuestion(q.Name+zone, dns.TypeAAAA)
	if q.Task != 0 {
		reverse, _ := dns.ReverseAddr(q.Task.String()) // it is an address
		m.SetQuestion(reverse, dns.TypePTR)
	}
	m.Id = q.ID
	return m
}

// answered returns what a reply says, unless it says only that the server cannot tell.
func (q question) answered(reply *dns.Msg) (e record.Event, ok bool) {
	e = record.Event{Kind: record.Answered, Start: q.Asked, Name: q.Name, Peer: q.Task, What: record.Forward}
	if q.Task != 0 {
		e.What = record.Reverse
	}
	for _, rr := range reply.Answer {
		switch rr := rr.(type) {
		case *dns.AAAA:
			a, _ := netip.AddrFromSlice(rr.AAAA)
			e.Peer = record.ProbeAt(a)
		case *dns.PTR:
			e.Name = strings.TrimSuffix(rr.Ptr, zone)
		}
	}
	if len(reply.Answer) > 1 || len(reply.Answer) == 1 && (e.Peer == 0 || e.Name == "") || reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
		e.What = record.Damaged
	}
	return e, reply.Rcode != dns.RcodeServerFailure
}

// rename gives a baton to a probe, which drops any that it had.
func (s *scheduler) rename(r *rand.Rand) {
	call := record.Call{Op: record.Rename, Task: uint64(namedProbes + 1 + r.IntN(commonProbes-namedProbes)), Name: batonName(r.IntN(batons))}
	s.write(call, func(ctx context.Context, c *record.Call) error {
		_, err := s.client.NameTask(ctx, client.NameRequest{RequestID: c.Request, ID: addr.ID(c.Task), NewName: c.Name, Take: true})
		return err
	})
}

// lookUp puts one question to every router, by UDP or TCP, and again to all every 250 ms until one answers or 2 s are up.
func (s *scheduler) lookUp(r *rand.Rand) {
	q, start, by := drawQuestion(r), record.Now(), []string{"udp", "udp", "udp", "tcp"}[r.IntN(4)]
	ctx, cancel := context.WithTimeout(s.asking, 2*time.Second)
	defer cancel()
	var tries sync.WaitGroup
	var done atomic.Bool
	for more := true; more && !done.Load(); more = sleep(ctx, 250*time.Millisecond) {
		for _, server := range s.nameServers {
			tries.Go(func() {
				q := q
				q.Asked = record.Now()
				if reply, _, err := (&dns.Client{Net: by}).ExchangeContext(ctx, q.message(), server); err == nil {
					if e, ok := q.answered(reply); ok {
						done.Store(true)
						e.Server = server
						s.out.Write(e)
					}
				}
			})
		}
	}
	e := record.Event{Kind: record.LookedUp, Start: start, Name: q.Name, Peer: q.Task}
	if !done.Load() {
		e.What = record.Unanswered
	}
	s.out.Write(e)
	tries.Wait()
}
