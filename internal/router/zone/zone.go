// Package zone is a router's DNS: what it answers from tasks' names, the server for outside clients, and the
// forwarder for tasks' questions about the rest of the world. Only the first is pure.
package zone

import (
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// TTL is for how many seconds an answer may be kept, whether or not it is negative. An address lasts
// through moves, so this only bounds how long a name that changes hands is late.
const TTL = 2

const (
	forward = addr.Zone + "."
	// idNibbles are the labels of an address below the reverse zone.
	idNibbles = 16
)

var reverse = func() string {
	name, _ := dns.ReverseAddr(addr.Prefix().Addr().String()) // it is an address
	return name[2*idNibbles:]
}()

// A Result says what became of a question.
type Result uint8

// The results.
const (
	Answered Result = iota // with records or with none
	NoSuchName
	Behind  // the table cannot be trusted
	Foreign // the name is in neither zone
	Rejected
	Changing // the name may be leaving its task
	Results  // how many there are
)

func (r Result) String() string {
	return [Results]string{"answered", "no_such_name", "behind", "foreign", "rejected", "changing"}[r]
}

// A Table is what a router answers from. The zero Table is sure of nothing.
type Table struct {
	// State has a notice for every task that may have lost its name since, other than by being deleted.
	State *feed.State
	// Current says that it lacks no new name either.
	Current bool
}

// Sure reports whether the table may be believed about a task's name or, for zero, about one that no task has.
func (t Table) Sure(holder addr.ID) bool {
	switch {
	case t.State == nil:
		return false
	case holder == 0:
		return t.Current
	}
	return t.State.Noticed(feed.Notice{Task: holder}) == 0
}

// Answer replies to a query. The reply does not refer to the table. It is nil if none is due. owner is the
// tenant whose names it speaks of.
func Answer(query *dns.Msg, by Asker, table Table) (reply *dns.Msg, owner addr.Tenant, _ Result) {
	if query.Response {
		return nil, by.Tenant, Rejected
	}
	reply = Failure(query, dns.RcodeSuccess)
	if reply.Rcode = screen(query); reply.Rcode != dns.RcodeSuccess {
		return reply, by.Tenant, Rejected
	}
	q, state := query.Question[0], table.State
	apex, below, ok := cut(q.Name)
	switch {
	case !ok:
		reply.Rcode = dns.RcodeRefused
		return reply, by.Tenant, Foreign
	case state == nil:
		reply.Rcode = dns.RcodeServerFailure
		return reply, by.Tenant, Behind
	}
	if literal, labels := literalName(query); labels != "" && state.Names().Find(by.Tenant.Qualify(labels)) != 0 {
		q.Name, below = literal, labels
	}
	records, holder, owner, exists := lookUp(state, by, q.Name, apex, below)
	if below != "" && !table.Sure(holder) {
		if reply.Rcode = dns.RcodeServerFailure; holder != 0 {
			return reply, owner, Changing
		}
		return reply, owner, Behind
	}
	reply.Authoritative = true
	for _, rr := range records {
		if q.Qtype == rr.Header().Rrtype || q.Qtype == dns.TypeANY {
			reply.Answer = append(reply.Answer, rr)
		}
	}
	if len(reply.Answer) == 0 {
		reply.Ns = []dns.RR{soa(state, apex)}
	}
	if !exists {
		reply.Rcode = dns.RcodeNameError
		return reply, owner, NoSuchName
	}
	return reply, owner, Answered
}

// literalName returns the name that a task asked for, if its host has taken addr.AliasLabel off. A task that has such a name
// from an earlier release keeps it.
func literalName(query *dns.Msg) (name, labels string) {
	for _, rr := range query.Extra {
		if apex, below, _ := cut(rr.Header().Name); rr.Header().Rrtype == dns.TypeCNAME && apex == forward {
			return rr.Header().Name, below
		}
	}
	return "", ""
}

// A Prospect says whether an outside name is also a task's, once the zone is added.
type Prospect uint8

// The prospects.
const (
	None Prospect = iota
	Likely
	Unknown // the table cannot be trusted
)

// Search returns that of a Foreign question. A name with a reserved ending is never None, which would tell of other tenants' names.
func Search(q dns.Question, by Asker, table Table) Prospect {
	whole := strings.ToLower(strings.TrimSuffix(q.Name, "."))
	labels := strings.TrimSuffix(whole, "."+addr.AliasLabel)
	if q.Qtype != dns.TypeA && q.Qtype != dns.TypeAAAA && q.Qtype != dns.TypeANY {
		return None
	} else if table.State == nil {
		return Unknown
	}
	switch holder, _, _ := by.find(table.State.Names(), labels); {
	case holder == 0 && !table.Current && extendsAName(labels, by, table):
		return None // musl ends its search at a failure, and glibc waits out every try
	case !table.Sure(holder):
		return Unknown
	case holder != 0 || addr.CheckUnreserved(whole) != nil:
		return Likely
	}
	return None
}

// extendsAName reports whether labels may be a task's name followed by a domain of the asker's search list.
func extendsAName(labels string, by Asker, table Table) bool {
	for at, end := dns.NextLabel(labels, 0); !end; at, end = dns.NextLabel(labels, at) {
		if holder, _, _ := by.find(table.State.Names(), labels[:at-1]); holder != 0 && table.Sure(holder) {
			return true
		}
	}
	return false
}

// Failure returns a reply with no records.
func Failure(query *dns.Msg, rcode int) *dns.Msg {
	reply := new(dns.Msg).SetRcode(query, rcode)
	if reply.Compress = true; query.IsEdns0() != nil {
		reply.SetEdns0(wire.MaxDNS, query.IsEdns0().Do())
	}
	return reply
}

// screen returns the code for a query that is not served whatever its name.
func screen(query *dns.Msg) int {
	options := 0
	for _, rr := range query.Extra {
		if rr.Header().Rrtype == dns.TypeOPT {
			options++
		}
	}
	switch {
	case query.Opcode != dns.OpcodeQuery:
		return dns.RcodeNotImplemented
	case len(query.Question) != 1 || options > 1:
		return dns.RcodeFormatError
	case options == 1 && query.IsEdns0().Version() != 0:
		return dns.RcodeBadVers
	}
	if q := query.Question[0]; q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR {
		return dns.RcodeRefused
	}
	return dns.RcodeSuccess
}

// cut finds a name's zone, and the labels before it.
func cut(name string) (apex, below string, ok bool) {
	name = strings.ToLower(name) // other than ASCII is escaped
	for at, end := 0, false; !end; at, end = dns.NextLabel(name, at) {
		if apex = name[at:]; apex == forward || apex == reverse {
			return apex, name[:max(at-1, 0)], true
		}
	}
	return "", "", false
}

// lookUp returns all the records of a name. One that has none exists if some name lies under it (RFC 8020).
func lookUp(state *feed.State, by Asker, asked, apex, below string) (records []dns.RR, holder addr.ID, owner addr.Tenant, exists bool) {
	switch names := state.Names(); {
	case below == "":
		return []dns.RR{soa(state, apex), &dns.NS{Hdr: header(apex, dns.TypeNS), Ns: forward}}, 0, by.Tenant, true
	case apex == forward:
		if holder, owner, exists = by.find(names, below); holder != 0 {
			records = []dns.RR{&dns.AAAA{Hdr: header(asked, dns.TypeAAAA), AAAA: holder.Addr().AsSlice()}}
		}
		return records, holder, owner, exists
	default:
		id, nibbles := parseNibbles(below)
		if name, owner := by.spell(names.Of(id)); nibbles == idNibbles && names.Of(id) != "" && by.sees(owner) {
			return []dns.RR{&dns.PTR{Hdr: header(asked, dns.TypePTR), Ptr: name + "." + forward}}, id, owner, true
		}
		return nil, 0, by.Tenant, nibbles > 0 && nibbles < idNibbles
	}
}

// parseNibbles reads labels of one hex digit, lowest first. It finds none if any is not one.
func parseNibbles(labels string) (id addr.ID, nibbles int) {
	for label := range strings.SplitSeq(labels, ".") {
		digit, err := strconv.ParseUint(label, 16, 4)
		if err != nil || len(label) != 1 {
			return 0, 0
		}
		id, nibbles = id|addr.ID(digit)<<(4*nibbles), nibbles+1
	}
	return id, nibbles
}

func header(owner string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: owner, Rrtype: kind, Class: dns.ClassINET, Ttl: TTL}
}

func soa(state *feed.State, apex string) dns.RR {
	return &dns.SOA{ // nothing transfers the zone, so the three timers are only for show
		Hdr: header(apex, dns.TypeSOA), Ns: forward, Mbox: "hostmaster." + forward, Serial: uint32(state.Revision()),
		Refresh: 3600, Retry: 600, Expire: 86400, Minttl: TTL,
	}
}

// PackForTask encodes a reply that a task's datagram can hold. An answer that does not fit becomes a failure that is
// marked as truncated: a task cannot ask again over TCP, and a resolver that ignores the mark must not take a part for the whole.
func PackForTask(query, reply *dns.Msg) ([]byte, error) {
	size := dns.MinMsgSize
	if opt := query.IsEdns0(); opt != nil {
		size = min(max(size, int(opt.UDPSize())), wire.MaxDNS)
	}
	reply.RecursionAvailable = true // or some stub resolvers take an empty answer for a referral
	answers := len(reply.Answer)
	reply.Truncate(size)
	if reply.Truncated = len(reply.Answer) < answers; reply.Truncated { // the other sections may be cut in silence
		reply.Rcode, reply.Answer, reply.Ns = dns.RcodeServerFailure, nil, nil
	}
	return reply.Pack()
}
