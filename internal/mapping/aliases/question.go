package aliases

import (
	"fmt"

	"github.com/miekg/dns"
)

// A gateway asks as a task asks for a name, but in the class CHAOS, which a router of release 0.5 refuses. The question's
// name is the entry to complete, and the answer is a PTR record that names the whole one.

const nameFormat = "%x.%x.alias."

func (e Entry) name() string { return fmt.Sprintf(nameFormat, uint64(e.Task), e.Alias) }

func parseName(name string) (e Entry, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, (*uint64)(&e.Task), &e.Alias)
	return e, err == nil && e.Alias < Count && e.name() == name
}

// Query returns the message that asks for an entry's other half.
func (e Entry) Query() []byte {
	query, _ := (&dns.Msg{Question: []dns.Question{{Name: e.name(), Qtype: dns.TypePTR, Qclass: dns.ClassCHAOS}}}).Pack() // its name is valid
	return query
}

// Sought undoes Query, and reports false for any other message.
func Sought(query *dns.Msg) (Entry, bool) {
	if query.Response || len(query.Question) != 1 || query.Question[0].Qclass != dns.ClassCHAOS {
		return Entry{}, false
	}
	return parseName(query.Question[0].Name)
}

// Reply answers a Query with the entry.
func (e Entry) Reply(query *dns.Msg) *dns.Msg {
	reply := new(dns.Msg).SetReply(query)
	reply.Answer = []dns.RR{&dns.PTR{Hdr: dns.RR_Header{Name: query.Question[0].Name, Rrtype: dns.TypePTR, Class: dns.ClassCHAOS}, Ptr: e.name()}}
	return reply
}

// ReadReply returns the entry in a reply, if any. refused says that its router knows nothing of aliases.
func ReadReply(reply []byte) (e Entry, refused bool) {
	var m dns.Msg
	if m.Unpack(reply) != nil {
		return Entry{}, false
	}
	for _, record := range m.Answer {
		if pointer, ok := record.(*dns.PTR); ok {
			if e, ok := parseName(pointer.Ptr); ok {
				return e, false
			}
		}
	}
	return Entry{}, m.Rcode == dns.RcodeRefused
}
