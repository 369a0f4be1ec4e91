package zone

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

var longest = strings.Repeat(strings.Repeat("x", 49)+".", 4)[:addr.MaxName-1] + "x"

func stateOf(t testing.TB, names ...string) *feed.State {
	s := feed.NewState()
	for i, name := range names {
		if err := s.Apply(feed.Change{Revision: addr.Revision(i + 1), Kind: feed.TaskCreated, ID: addr.ID(i + 1), Epoch: 1, Name: name}); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func reverseOf(id addr.ID) string {
	name, _ := dns.ReverseAddr(id.String())
	return name
}

func TestAnswers(t *testing.T) {
	state := stateOf(t, "web", "db.prod", "", longest)
	for _, test := range []struct {
		name   string
		kind   uint16
		rcode  int
		answer string // the end of the only record
	}{
		{"WeB.perch.INTERNAL.", dns.TypeAAAA, dns.RcodeSuccess, "fd70:6572:6368::1"},
		{"db.prod.perch.internal.", dns.TypeANY, dns.RcodeSuccess, "fd70:6572:6368::2"},
		{longest + ".perch.internal.", dns.TypeAAAA, dns.RcodeSuccess, "fd70:6572:6368::4"},
		{strings.ToUpper(longest + ".perch.internal."), dns.TypeA, dns.RcodeSuccess, ""},
		{"web.perch.internal.", dns.TypeA, dns.RcodeSuccess, ""},
		{"prod.perch.internal.", dns.TypeAAAA, dns.RcodeSuccess, ""},
		{"perch.internal.", dns.TypeAAAA, dns.RcodeSuccess, ""},
		{"perch.internal.", dns.TypeSOA, dns.RcodeSuccess, "4 3600 600 86400 2"},
		{"db.perch.internal.", dns.TypeAAAA, dns.RcodeNameError, ""},
		{"x.web.perch.internal.", dns.TypeAAAA, dns.RcodeNameError, ""},
		{`db\.prod.perch.internal.`, dns.TypeAAAA, dns.RcodeNameError, ""},
		{reverseOf(2), dns.TypePTR, dns.RcodeSuccess, "db.prod.perch.internal."},
		{reverseOf(4), dns.TypePTR, dns.RcodeSuccess, longest + ".perch.internal."},
		{reverseOf(2)[2:], dns.TypePTR, dns.RcodeSuccess, ""},
		{reverseOf(3), dns.TypePTR, dns.RcodeNameError, ""},
		{"0." + reverseOf(2), dns.TypePTR, dns.RcodeNameError, ""},
		{`web\.perch.internal.`, dns.TypeAAAA, dns.RcodeRefused, ""},
		{"notperch.internal.", dns.TypeAAAA, dns.RcodeRefused, ""},
		{".", dns.TypeNS, dns.RcodeRefused, ""},
		{"perch.internal.", dns.TypeAXFR, dns.RcodeRefused, ""},
	} {
		query := new(dns.Msg).SetQuestion(test.name, test.kind)
		reply, _, _ := Answer(query, Asker{}, Table{State: state, Current: true})
		ours := test.rcode != dns.RcodeRefused
		right := len(reply.Answer) == 0 && ours == (len(reply.Ns) == 1)
		if test.answer != "" {
			right = len(reply.Answer) == 1 && strings.HasSuffix(reply.Answer[0].String(), test.answer)
		}
		if packed, err := reply.Pack(); !right || reply.Rcode != test.rcode || reply.Authoritative != ours || err != nil || len(packed) > dns.MinMsgSize {
			t.Errorf("%d bytes (%v):\n%v", len(packed), err, reply)
		}
		if reply, _, _ := Answer(query, Asker{}, Table{State: state}); reply.Rcode == dns.RcodeNameError || test.answer != "" && len(reply.Answer) != 1 {
			t.Errorf("a router that hears no leader says\n%v", reply)
		}
		if reply, _, _ := Answer(query, Asker{}, Table{}); ours && reply.Rcode != dns.RcodeServerFailure {
			t.Errorf("a router that is behind says\n%v", reply)
		}
	}
}

func TestEDNS(t *testing.T) {
	query := new(dns.Msg).SetQuestion("web.perch.internal.", dns.TypeAAAA).SetEdns0(4096, true)
	if reply, _, _ := Answer(query, Asker{}, Table{State: stateOf(t, "web")}); len(reply.Answer) != 1 || reply.IsEdns0().UDPSize() != wire.MaxDNS {
		t.Error(reply)
	}
	query.IsEdns0().SetVersion(1)
	if reply, _, _ := Answer(query, Asker{}, Table{State: stateOf(t, "web")}); len(reply.Answer) != 0 || reply.Rcode != dns.RcodeBadVers || reply.IsEdns0().Version() != 0 {
		t.Error(reply)
	}
}

func FuzzAnswer(f *testing.F) {
	state := stateOf(f, "web", "db.prod")
	for _, name := range []string{"web.perch.internal.", reverseOf(2), "example.test."} {
		b, _ := new(dns.Msg).SetQuestion(name, dns.TypeANY).SetEdns0(512, false).Pack()
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		query := new(dns.Msg)
		if query.Unpack(b) != nil {
			return
		}
		if reply, _, _ := Answer(query, Asker{}, Table{State: state, Current: true}); reply != nil {
			packed, err := PackForTask(query, reply)
			if err != nil || len(packed) > wire.MaxDNS || reply.Unpack(packed) != nil || reply.Id != query.Id || !reply.Response {
				t.Fatalf("%v\ngets (%v)\n%v", query, err, reply)
			}
		}
	})
}

// upstream serves on a free port of loopback. Its UDP answers are truncated, if they need to be.
func upstream(t *testing.T, answer func(*dns.Msg) *dns.Msg) netip.AddrPort {
	for {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err != nil {
			tcp.Close()
			continue
		}
		for _, s := range []*dns.Server{{Listener: tcp}, {PacketConn: udp}} {
			s.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
				reply := answer(query)
				if s.PacketConn != nil {
					reply.Truncate(wire.MaxDNS)
				}
				_ = w.WriteMsg(reply)
			})
			go func() { _ = s.ActivateAndServe() }()
		}
		t.Cleanup(func() { tcp.Close(); udp.Close() })
		return netip.MustParseAddrPort(tcp.Addr().String())
	}
}

func TestForwardingPassesOverBadUpstreamsAndFitsTheTask(t *testing.T) {
	failing := upstream(t, func(q *dns.Msg) *dns.Msg { return Failure(q, dns.RcodeServerFailure) })
	confused := upstream(t, func(q *dns.Msg) *dns.Msg {
		q.Question[0].Name = "other.test."
		return Failure(q, dns.RcodeNameError)
	})
	large := upstream(t, func(q *dns.Msg) *dns.Msg {
		reply := Failure(q, dns.RcodeSuccess)
		for i := range 100 {
			reply.Answer = append(reply.Answer, &dns.AAAA{Hdr: header(q.Question[0].Name, dns.TypeAAAA), AAAA: net.ParseIP(fmt.Sprint("2001:db8::", i))})
		}
		return reply
	})
	f, query := NewForwarder([]netip.AddrPort{failing, confused, large}), new(dns.Msg).SetQuestion("many.test.", dns.TypeAAAA)
	for range maxOpenForHost {
		f.Admit(1)
	}
	if f.Admit(1) || !f.Admit(2) {
		t.Fatal("one host's questions are not bounded by themselves")
	}
	var reply *dns.Msg
	f.Ask(t.Context(), 1, query, false, func(m *dns.Msg) { reply = m })
	if len(reply.Answer) != 100 || reply.Id != query.Id || !f.Admit(1) {
		t.Fatal(reply)
	}
}

func TestATaskGetsAWholeAnswerOrAFailure(t *testing.T) {
	for size, most := range map[int]int{dns.MinMsgSize: 17, wire.MaxDNS: 42} {
		for n := range 100 {
			query := new(dns.Msg).SetQuestion("many.test.", dns.TypeAAAA)
			if size > dns.MinMsgSize {
				query.SetEdns0(4096, false)
			}
			reply, got := Failure(query, dns.RcodeSuccess), new(dns.Msg)
			for i := range n {
				reply.Answer = append(reply.Answer, &dns.AAAA{Hdr: header("many.test.", dns.TypeAAAA), AAAA: net.ParseIP(fmt.Sprint("2001:db8::", i))})
			}
			b, err := PackForTask(query, reply)
			if err != nil || len(b) > size || got.Unpack(b) != nil {
				t.Fatalf("%d addresses took %d bytes (%v)", n, len(b), err)
			}
			whole := len(got.Answer) == n && !got.Truncated && got.Rcode == dns.RcodeSuccess
			failed := len(got.Answer) == 0 && got.Truncated && got.Rcode == dns.RcodeServerFailure
			if n <= most && !whole || n > most && !failed {
				t.Fatalf("%d addresses in %d bytes gave %v", n, size, got.MsgHdr.String())
			}
		}
	}
}

func TestASlowAnswerIsKeptButHoldsUpNoTasksName(t *testing.T) {
	release := make(chan struct{})
	var asked atomic.Int32
	slow := upstream(t, func(q *dns.Msg) *dns.Msg {
		if asked.Add(1) > 1 {
			return Failure(q, dns.RcodeServerFailure)
		}
		<-release
		return Failure(q, dns.RcodeNameError)
	})
	f, query := NewForwarder([]netip.AddrPort{slow}), new(dns.Msg).SetQuestion("db.prod.", dns.TypeAAAA)
	shared := f.join(t.Context(), query.Question[0])
	f.Admit(1)
	f.Ask(t.Context(), 1, query, true, func(reply *dns.Msg) {
		if close(release); reply.Rcode != dns.RcodeServerFailure {
			t.Errorf("before the upstream answered, the task got %v", reply)
		}
	})
	if shared.answer == nil && time.Since(shared.began) < patience {
		t.Error("the first try's answer was dropped")
	}
}
