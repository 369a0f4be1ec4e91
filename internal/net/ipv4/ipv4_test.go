package ipv4

import (
	"bytes"
	"cmp"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/checksum"
)

const firstLate addr.ID = 1 << 40

// rivals returns two tasks that want the same alias.
func rivals() (a, b addr.ID) {
	seen := map[netip.Addr]addr.ID{}
	for b = firstLate; seen[Own(b)] == 0; b++ {
		seen[Own(b)] = b
	}
	return seen[Own(b)], b
}

type record struct {
	entries []byte
	err     error
}

func (r *record) Read() ([]byte, error) { return slices.Clone(r.entries), nil }

func (r *record) WriteAt(b []byte, at int64) (int, error) {
	if r.err != nil {
		b = b[:len(b)/2]
	}
	r.entries = append(r.entries[:at], b...)
	return len(b), r.err
}

func TestAnAliasNeverPassesToAnother(t *testing.T) {
	a, b := rivals()
	first, restarted, moved, kept := NewAliases(7), NewAliases(7), NewAliases(7), new(record)
	if err := first.Keep(kept); err != nil || first.Used() {
		t.Fatal(err, first.Used())
	}
	ofA, ofB := first.Show(a.Addr()), first.Show(b.Addr())
	if err := cmp.Or(restarted.Keep(kept), moved.Learn(bytes.NewReader(first.Tell(nil, new(int))))); err != nil {
		t.Fatal(err)
	}
	for name, table := range map[string]*Aliases{"first": first, "restarted": restarted, "moved": moved} {
		if !table.Used() || table.Show(b.Addr()) != ofB || table.Meant(ofA) != a.Addr() || table.Meant(ofB) != b.Addr() {
			t.Errorf("%s: %v means %v, and %v means %v", name, ofA, table.Meant(ofA), ofB, table.Meant(ofB))
		}
	}
	if own := NewAliases(a); own.Show(b.Addr()) == Own(a) || own.Meant(Own(a)) != a.Addr() {
		t.Error("a peer took the task's own alias")
	}
}

func TestAnAliasIsShownOnlyOnceRecorded(t *testing.T) {
	table, next, kept := NewAliases(7), NewAliases(7), &record{err: os.ErrPermission}
	if _ = table.Keep(kept); table.Show(firstLate.Addr()).IsValid() {
		t.Error("it was shown")
	}
	kept.err = nil
	if alias := table.Show(firstLate.Addr()); next.Keep(kept) != nil || next.Meant(alias) != firstLate.Addr() {
		t.Errorf("%v means %v", alias, next.Meant(alias))
	}
}

func TestOutsidersLeaveRoomForTasks(t *testing.T) {
	table, outsider := NewAliases(7), netip.MustParseAddr("2001:db8::1")
	for range mostOutsiders {
		if !Outsiders.Contains(table.Show(outsider)) {
			t.Fatalf("%v has no alias", outsider)
		}
		outsider = outsider.Next()
	}
	if table.Show(outsider).IsValid() || !table.Show(firstLate.Addr()).IsValid() {
		t.Errorf("one more outsider gets %v, and a task %v", table.Show(outsider), table.Show(firstLate.Addr()))
	}
}

func TestANameGivesItsAlias(t *testing.T) {
	table := NewAliases(7)
	for kind, want := range map[uint16]int{dns.TypeA: 1, dns.TypeAAAA: 0} {
		query, _ := new(dns.Msg).SetQuestion("db.IPv4.perch.internal.", kind).Pack()
		sent, reply := table.Ask(query)
		var m dns.Msg
		if err := m.Unpack(sent); err != nil || m.Question[0].Name != "db.perch.internal." || m.Question[0].Qtype != dns.TypeAAAA {
			t.Fatal(err, m.Question)
		}
		m.Answer = []dns.RR{&dns.AAAA{Hdr: dns.RR_Header{Name: m.Question[0].Name, Rrtype: dns.TypeAAAA}, AAAA: firstLate.Addr().AsSlice()}}
		answer, _ := m.Pack()
		if err := m.Unpack(reply(answer)); err != nil || len(m.Answer) != want || m.Question[0].Qtype != kind || want > 0 && !m.Answer[0].(*dns.A).A.Equal(Own(firstLate).AsSlice()) {
			t.Errorf("%v: %v", err, &m)
		}
	}
}

// FuzzTranslate checks that a packet of TCP or UDP keeps its sum, and comes back the same.
func FuzzTranslate(f *testing.F) {
	p := packet{from: Own(1), to: Own(2), hops: 9, length: 24, body: bytes.Repeat([]byte{8}, 24)}
	for _, p.protocol = range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_ICMP} {
		for _, p.fragment = range []uint16{0, moreFragments, 5} {
			f.Add(p.build(nil))
			f.Add(NoRoute(p.build(nil)))
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		table := NewAliases(1)
		there, back := Mapper(table.Show), Mapper(table.Meant)
		if Is(b) {
			there, back = back, there
		}
		stack := &Stack{Aliases: NewAliases(1), find: (&sockets{fd: -1}).find}
		stack.Sent(b, true, false)
		stack.Wants(b, false)
		NoRoute(b)
		once := Translate(slices.Clone(b), false, there)
		if once == nil {
			return
		}
		before, _ := parse(b, false)
		between, whole := parse(once, false)
		if !whole || Is(once) == Is(b) {
			t.Fatalf("it became %x", once)
		} else if before.isICMP() {
			return
		}
		sum := func(p packet) uint16 { return checksum.Add(uint64(p.pseudoHeader()), p.body) }
		if before.first() && sum(between) != sum(before) && sum(between) != 0xffff {
			t.Errorf("the sum %x became %x", sum(before), sum(between))
		}
		after, _ := parse(Translate(slices.Clone(once), false, back), false)
		ports := min(4, before.length)
		if after.from != before.from || after.to != before.to || after.fragment != before.fragment || after.length != before.length || !bytes.Equal(after.body[:ports], before.body[:ports]) {
			t.Errorf("%+v came back as %+v", before, after)
		}
	})
}
