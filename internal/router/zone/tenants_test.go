package zone

import (
	"strings"
	"testing"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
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

func TestAnOutsideNameIsDeniedOnlyIfNoTaskCanHaveIt(t *testing.T) {
	state := stateOf(t, "db.prod", "db@red")
	for name, want := range map[string][3]Prospect{ // with a current table, an old one and none
		"DB.prod.":       {Likely, Likely, Unknown},
		"db.prod.ipv4.":  {Likely, Likely, Unknown},
		"db.red.tenant.": {Likely, Likely, Unknown},
		"example.com.":   {None, Unknown, Unknown},
	} {
		for i, table := range []Table{{state, true}, {state, false}, {}} {
			if got := Search(dns.Question{Name: name, Qtype: dns.TypeA}, Asker{}, table); got != want[i] {
				t.Errorf("%s gives %d in table %d", name, got, i)
			}
		}
	}
}

func TestAnOldTableLetsASearchGoOnToATask(t *testing.T) {
	table := Table{State: stateOf(t, "web", "db.prod", "db@red")}
	for name, want := range map[string]Prospect{
		"Web.svc.example.": None, "web.ipv4.lan.": None, "db.prod.lan.": None, "db.red.tenant.lan.": None,
		"web.": Likely, "web.ipv4.": Likely, "db.test.": Unknown, "webs.lan.": Unknown, `web\.x.lan.`: Unknown, ".": Unknown,
	} {
		if got := Search(dns.Question{Name: name, Qtype: dns.TypeAAAA}, Asker{}, table); got != want {
			t.Errorf("%s gives %d, want %d", name, got, want)
		}
	}
}

func TestAnOldNameWinsOverAnAlias(t *testing.T) {
	table := Table{State: stateOf(t, "mirror", "mirror.ipv4", "web")}
	for _, c := range []struct {
		name string
		kind uint16
		want string
	}{{"mirror", dns.TypeAAAA, addr.ID(2).String()}, {"mirror", dns.TypeA, ""}, {"web", dns.TypeA, "240.0.0.3"}} {
		query, _ := new(dns.Msg).SetQuestion(c.name+".ipv4."+forward, c.kind).Pack()
		sent, finish := ipv4.NewAliases(9).Ask(query)
		var m dns.Msg
		_ = m.Unpack(sent)
		reply, _, _ := Answer(&m, Asker{}, table)
		answer, _ := reply.Pack()
		got, err := "", m.Unpack(finish(answer))
		for _, record := range m.Answer {
			got += dns.Field(record, 1)
		}
		if err != nil || m.Rcode != dns.RcodeSuccess || got != c.want {
			t.Errorf("%v: %v", err, &m)
		}
	}
}
