package zone

import (
	"strings"
	"testing"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
)

func TestAnswersSayWhoseNamesTheyAre(t *testing.T) {
	table := Table{State: stateOf(t, "db", "db@red", "db.prod@blue", "old.red.tenant"), Current: true}
	red, outsider := Asker{Tenant: "red"}, Asker{Outside: true, Published: []addr.Tenant{"red"}}
	const zone, none, missing = "." + forward, "", "no such name"
	for _, c := range []struct {
		by    Asker
		name  string
		want  string // the end of the only record
		owner addr.Tenant
	}{
		{Asker{}, "db" + zone, "::1", ""},
		{red, "db" + zone, "::2", "red"},
		{red, "db.red.tenant" + zone, "::2", "red"},
		{red, "db.default.tenant" + zone, "::1", ""},
		{red, "db.prod.blue.tenant" + zone, "::3", "blue"},
		{red, "prod.blue.tenant" + zone, none, "blue"},
		{red, "blue.tenant" + zone, none, "blue"},
		{red, "tenant" + zone, none, "red"},
		{red, "web.blue.tenant" + zone, missing, "blue"},
		{red, "prod" + zone, missing, "red"},
		{red, "db.prod@blue" + zone, missing, "red"},
		{red, reverseOf(2), "\tdb" + zone, "red"},
		{red, reverseOf(1), "db.default.tenant" + zone, ""},
		{Asker{}, "old.red.tenant" + zone, "::4", ""},
		{outsider, "db" + zone, "::1", ""},
		{outsider, "db.red.tenant" + zone, "::2", "red"},
		{outsider, "old.red.tenant" + zone, missing, "red"},
		{outsider, "db.prod.blue.tenant" + zone, missing, ""},
		{outsider, reverseOf(2), "db.red.tenant" + zone, "red"},
		{outsider, reverseOf(3), missing, ""},
	} {
		reply, owner, _ := Answer(new(dns.Msg).SetQuestion(c.name, dns.TypeANY), c.by, table)
		got := none
		if reply.Rcode == dns.RcodeNameError {
			got = missing
		} else if len(reply.Answer) > 0 {
			got = reply.Answer[0].String()
		}
		if !strings.HasSuffix(got, c.want) || c.want == none && got != none || owner != c.owner {
			t.Errorf("%+v asks for %s, and gets %q of %v; want %q of %v", c.by, c.name, got, owner, c.want, c.owner)
		}
	}
}
