package ipv4

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
)

// Aliases have a zone of their own. With both kinds of address for one name, programs in Go, Java and musl would choose IPv4.
const (
	zone      = "." + addr.Zone + "."
	aliasZone = "." + addr.AliasLabel + zone
)

// Ask returns the query to send in place of a task's, and what makes the task's reply of the answer to that.
func (t *Aliases) Ask(query []byte) (sent []byte, reply func(answer []byte) []byte) {
	var asked dns.Msg
	if asked.Unpack(query) != nil || len(asked.Question) != 1 || !strings.HasSuffix(strings.ToLower(asked.Question[0].Name), aliasZone) {
		return query, slices.Clip[[]byte]
	}
	q, instead := asked.Question[0], asked.Copy()
	instead.Question[0].Name, instead.Question[0].Qtype = q.Name[:len(q.Name)-len(aliasZone)]+zone, dns.TypeAAAA
	// This tells the router the name that was asked for, in case a task has it.
	instead.Extra = append(instead.Extra, &dns.CNAME{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeCNAME, Class: dns.ClassINET}, Target: instead.Question[0].Name})
	sent, _ = instead.Pack() // an empty query is dropped
	return sent, func(answer []byte) []byte {
		var m dns.Msg
		if m.Unpack(answer) != nil {
			m.SetRcode(&asked, dns.RcodeServerFailure)
		}
		found := m.Answer
		m.Question, m.Answer, m.Compress = asked.Question, nil, true
		for _, record := range found {
			if long, ok := record.(*dns.AAAA); ok && strings.EqualFold(long.Hdr.Name, q.Name) {
				if q.Qtype == dns.TypeAAAA || q.Qtype == dns.TypeANY {
					m.Answer = append(m.Answer, long)
				}
			} else if ok && q.Qtype == dns.TypeA {
				a, _ := netip.AddrFromSlice(long.AAAA)
				if alias := t.Show(a); alias.IsValid() {
					m.Answer = append(m.Answer, &dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: long.Hdr.Ttl}, A: alias.AsSlice()})
				} else {
					m.Rcode = dns.RcodeServerFailure
				}
			}
		}
		answer, _ = m.Pack() // it has no name that was not unpacked
		return answer
	}
}
