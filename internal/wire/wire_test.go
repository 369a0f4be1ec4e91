package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"perch.example/perch/addr"
)

const alice, bob addr.Locator = 0xa, 0xb

var (
	oldKey, newKey = Key{ID: 1, Secret: [32]byte{1}}, Key{ID: 2, Secret: [32]byte{2}}
	someMapping    = addr.Mapping{ID: 1, Locator: 2, Version: 3, Epoch: 4}
)

const someMappingHex = "0000000000000001" + "0000000000000002" + "0000000000000003" + "00000004"

// A layout is a message and its body in hex.
type layout struct {
	message Message
	body    string
}

var (
	layouts []layout
	largest []Message
)

// pin gives TestLayouts the bytes of some messages. Each type needs one.
func pin(some []layout) bool {
	layouts = append(layouts, some...)
	return true
}

// mustFit gives TestTheLargestMessagesFit some.
func mustFit(some ...Message) bool {
	largest = append(largest, some...)
	return true
}

func newCodec(t testing.TB, self addr.Locator, keys ...Key) *Codec {
	t.Helper()
	c, err := NewCodec(self, keys, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func body(m Message) []byte {
	var c coder
	m.code(&c)
	return c.buf
}

func record(t Type, body []byte) []byte {
	return append([]byte{byte(t), byte(len(body) >> 8), byte(len(body))}, body...)
}

func TestLayouts(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	for typ, maker := range makers {
		if maker != nil && !slices.ContainsFunc(layouts, func(l layout) bool { return l.message.Type() == Type(typ) }) {
			t.Errorf("%T is not pinned", maker())
		}
	}
	for _, l := range layouts {
		if got := hex.EncodeToString(body(l.message)); got != l.body {
			t.Errorf("%T is\n%s, want\n%s", l.message, got, l.body)
		}
		from, got, err := receiver.Open(sender.Seal(nil, bob, l.message))
		if diff := cmp.Diff(l.message, got, cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.Prefix{}, netip.Addr{})); from != alice || err != nil || diff != "" {
			t.Errorf("%T from %v: %v\n%s", l.message, from, err, diff)
		}
	}
}

func TestTheLargestMessagesFit(t *testing.T) {
	for _, m := range largest {
		if size := len(body(m)); size > MaxBody {
			t.Errorf("%T takes %d bytes of %d", m, size, MaxBody)
		}
	}
}

func TestMaxDataIsTheSizeOfAFullPacket(t *testing.T) {
	if size := len(newCodec(t, alice, oldKey).Seal(nil, bob, &Data{Payload: make([]byte, MaxPayload)})); size != MaxData {
		t.Errorf("it takes %d bytes, not %d", size, MaxData)
	}
}

func TestATicketEndsABulletin(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	for _, ticket := range []Ticket{2, 0} {
		if _, m, err := receiver.Open(sender.Seal(nil, bob, &Bulletin{Ticket: ticket})); err != nil || m.(*Bulletin).Ticket != ticket {
			t.Errorf("ticket %d opens as %+v, with error %v", ticket, m, err)
		}
	}
}

func TestSealIsPinned(t *testing.T) {
	const want = "020b0100000000000ad9877ece6d368aac1a6f000000018370c84902b7bd420380e28d80939926edb4fd2c1b55de1c5dae49"
	if got := hex.EncodeToString(newCodec(t, alice, oldKey).Seal(nil, bob, &Resend{After: 1})); got != want {
		t.Errorf("the datagram is\n%s, want\n%s", got, want)
	}
}

func TestALaterReleaseMayAddTypesAndFields(t *testing.T) {
	var r Reader
	r.Reset(&Opened{records: slices.Concat(
		record(typeEnd-1, []byte("a new type")),
		record(TypeResend, append(body(&Resend{After: 7}), "a new field"...)),
		record(TypeResend, []byte{1}),
		record(TypeResend, body(&Resend{After: 8})),
		make([]byte, 2),
	)}, false)
	var got []any
	for r.More() {
		if m, err := r.Next(); err != nil {
			got = append(got, err)
		} else {
			got = append(got, m.(*Resend).After)
		}
	}
	if want := []any{ErrUnknownType, addr.Revision(7), ErrMalformed, addr.Revision(8)}; !slices.Equal(got, want) {
		t.Errorf("read %v, want %v", got, want)
	}
}

func TestEveryChangedOrMissingByteIsNoticed(t *testing.T) {
	receiver := newCodec(t, bob, oldKey)
	sealed := newCodec(t, alice, oldKey).Seal(nil, bob, &Data{Payload: []byte("hi")})
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 4
		if _, _, err := receiver.Open(changed); err == nil || (i == 0) != errors.Is(err, ErrVersion) {
			t.Errorf("a change to byte %d gives %v", i, err)
		}
		if _, _, err := receiver.Open(bytes.Clone(sealed[:i])); err == nil {
			t.Errorf("the first %d bytes were accepted", i)
		}
	}
	if n := receiver.opener.derived.young.Len(); n != 0 {
		t.Errorf("damaged datagrams left %d keys behind", n)
	}
	if _, _, err := newCodec(t, 0xc, oldKey).Open(sealed); !errors.Is(err, ErrUnauthenticated) {
		t.Errorf("a replay to another node gives %v", err)
	}
}

func TestKeysOverlapWhileTheyAreReplaced(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	for i, c := range []struct {
		from, to []Key
		want     error
	}{
		{[]Key{oldKey}, []Key{newKey, oldKey}, nil},
		{[]Key{oldKey, newKey}, []Key{newKey}, ErrUnauthenticated}, // though its derived key was known
		{[]Key{newKey, oldKey}, []Key{oldKey, newKey}, nil},
		{[]Key{newKey, oldKey}, []Key{newKey}, nil},
	} {
		receiver.opener.SetKeys(c.to)
		if err := sender.sealer.SetKeys(c.from); err != nil {
			t.Fatal(err)
		}
		if _, _, err := receiver.Open(sender.Seal(nil, bob, &Resend{})); !errors.Is(err, c.want) {
			t.Errorf("case %d: %v, want %v", i, err, c.want)
		}
	}
}

// With one key and nonce, equal messages would have equal ciphertexts.
func TestNoTwoDatagramsShareAKeyAndNonce(t *testing.T) {
	seen := map[string]bool{}
	for _, self := range []addr.Locator{alice, bob} { // which draw the same salts
		s := newCodec(t, self, oldKey).sealer
		s.left = 20
		for i := range 200 {
			ch := Channel{To: addr.Locator(i % 3), Steer: Steer(i % 2), Class: uint8(i % 5 * 40)}
			sealed := string(s.Seal(nil, ch, make([]byte, 16))[HeaderSize:][:16])
			if seen[sealed] {
				t.Fatalf("datagram %d of %v repeats a key stream", i, self)
			}
			seen[sealed] = true
		}
	}
}

func TestASenderChangesItsKeyByItself(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	sender.sealer.left = 1
	before, after := sender.Seal(nil, bob, &Resend{}), sender.Seal(nil, bob, &Resend{})
	if bytes.Equal(before[SaltAt:numberAt], after[SaltAt:numberAt]) {
		t.Error("a worn key was used again")
	}
	for _, datagram := range [][]byte{after, before} {
		if _, _, err := receiver.Open(datagram); err != nil {
			t.Error(err)
		}
	}
	for to := range addr.Locator(maxChannels + 1) {
		sender.Seal(after[:0], to, &Resend{})
	}
	if n := sender.sealer.counts.Len(); n > maxChannels {
		t.Errorf("it counts for %d channels", n)
	}
}

func TestEachDatagramIsAdmittedOnce(t *testing.T) {
	receiver, sender := newCodec(t, bob, oldKey), newCodec(t, alice, oldKey)
	restarted, err := NewCodec(alice, []Key{oldKey}, rand.NewChaCha8([32]byte{7}))
	if err != nil {
		t.Fatal(err)
	}
	status := sender.Seal(nil, bob, &RouterStatus{})
	first, second := sender.Seal(nil, bob, &Resend{}), sender.Seal(nil, bob, &Resend{})
	for range 2 * Reordering {
		sender.Seal(nil, 0xc, &Resend{})
	}
	third := sender.Seal(nil, bob, &Resend{})
	for _, c := range []struct {
		what     string
		datagram []byte
		old      bool
		err      error
	}{
		{"the first", first, false, nil},
		{"its duplicate", first, false, ErrReplayed},
		{"one past a gap", third, false, nil},
		{"one that was overtaken", second, true, nil},
		{"its duplicate", second, false, ErrReplayed},
		{"one overtaken by another type", status, false, nil},
		{"another sender's", newCodec(t, 0xc, oldKey).Seal(nil, bob, &Resend{}), false, nil},
		{"the first after a restart", restarted.Seal(nil, bob, &Resend{}), false, nil},
		{"a replay from before it", third, false, ErrReplayed},
	} {
		if _, m, err := receiver.Open(bytes.Clone(c.datagram)); !errors.Is(err, c.err) || err == nil && m.(aged).age().Old != c.old {
			t.Errorf("%s opens as %+v, with error %v", c.what, m, err)
		}
	}
}

func TestAWindowAgreesWithASet(t *testing.T) {
	for seed := range uint64(200) {
		random, seen := rand.New(rand.NewPCG(seed, 0)), map[uint32]bool{}
		var w window
		var highest uint32
		for range 2000 {
			reach := 1 << random.IntN(11)
			n := uint32(max(1, int(highest)+random.IntN(2*reach)-reach))
			want := !seen[n] && n+Reordering >= highest
			if w.admit(n) != want {
				t.Fatalf("seed %d: admitting %d after %d is not %v", seed, n, highest, want)
			}
			seen[n], highest = true, max(highest, n)
		}
	}
}

func TestOnlySeriesThatFellSilentAreForgotten(t *testing.T) {
	var f Filter
	for i := range uint64(3 * keptSeries) {
		_, fresh := f.Admit(&Opened{series: i, count: 1})
		if _, replay := f.Admit(&Opened{series: 0, count: 1}); fresh != nil || replay == nil {
			t.Fatalf("after %d series, a new one gives %v and a replay %v", i, fresh, replay)
		}
	}
	if n := f.series.young.Len() + f.series.old.Len(); n > 2*keptSeries {
		t.Errorf("%d series are kept", n)
	}
}

func TestAnOutboxPacksEachChannelInOrder(t *testing.T) {
	sender, outbox := newCodec(t, alice, oldKey), new(Outbox)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sent, got := map[Channel][]string{}, map[Channel][]string{}
		hosts, longest := 1+random.IntN(6), 1+random.IntN(MaxPayload)
		for i := range random.IntN(200) {
			to := bob + addr.Locator(random.IntN(hosts))
			m := &Data{Dst: addr.ID(random.IntN(4)), Payload: bytes.Repeat([]byte{byte(i)}, random.IntN(longest+1))}
			outbox.Send(to, m)
			sent[ChannelOf(to, m)] = append(sent[ChannelOf(to, m)], string(m.Payload))
		}
		outbox.Flush(sender.sealer, func(ch Channel, datagram []byte) {
			receiver := newCodec(t, ch.To, oldKey)
			for _, m, err := receiver.Open(bytes.Clone(datagram)); ; m, err = receiver.reader.Next() {
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				got[ch] = append(got[ch], string(m.(*Data).Payload))
				if !receiver.reader.More() {
					return
				}
			}
		})
		if diff := cmp.Diff(sent, got); diff != "" {
			t.Fatalf("seed %d:\n%s", seed, diff)
		}
	}
}

func TestAnOutboxMakesARunOfUnequalPackets(t *testing.T) {
	var outbox Outbox
	for _, size := range []int{500, 500, 1100, 300, 300, 300, 1200, 100} {
		outbox.Send(bob, &Data{Payload: make([]byte, size)})
	}
	var sizes []int
	outbox.Flush(newCodec(t, alice, oldKey).sealer, func(_ Channel, datagram []byte) { sizes = append(sizes, len(datagram)) })
	if len(sizes) != 5 || slices.Min(sizes[:4]) != slices.Max(sizes) {
		t.Errorf("the datagrams take %v bytes", sizes)
	}
}

func TestRunsAndStridesOfTasksSpreadOverTheBuckets(t *testing.T) {
	for _, stride := range []addr.ID{1, 2, 8, 60, 64, 1000, 40_000} {
		var tasks [Buckets]int
		for i := range addr.ID(10 * Buckets) {
			tasks[Bucket(1+i*stride)]++
		}
		if slices.Max(tasks[:]) > 20 {
			t.Errorf("a stride of %d gives %v", stride, tasks)
		}
	}
}

func TestPacketsDoNotAllocate(t *testing.T) {
	c, outbox, m := newCodec(t, bob, oldKey), new(Outbox), &Data{Payload: []byte("hi")}
	allocs := testing.AllocsPerRun(100, func() {
		for m.Dst = range addr.ID(100) {
			outbox.Send(bob, m)
		}
		outbox.Flush(c.sealer, func(_ Channel, datagram []byte) {
			if _, _, err := c.Open(datagram); err != nil {
				t.Fatal(err)
			}
		})
	})
	if allocs != 0 {
		t.Errorf("a batch takes %v allocations", allocs)
	}
}

// FuzzDecode starts behind the seal, which no fuzzer would get through. What was read writes as it came, but for
// fields that this release does not know.
func FuzzDecode(f *testing.F) {
	for _, l := range layouts {
		f.Add(record(l.message.Type(), body(l.message)))
	}
	c := newCodec(f, bob, oldKey)
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, _, err := c.Open(bytes.Clone(input)); err == nil {
			t.Fatal("opened a datagram that was never sealed")
		}
		for c.reader.Reset(&Opened{records: input}, false); c.reader.More(); {
			at := c.reader.records
			if m, err := c.reader.Next(); err == nil && !bytes.HasPrefix(at[recordHead:], body(m)) {
				t.Fatalf("%x reads as %+v, which writes as %x", at, m, body(m))
			}
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	c, buf := newCodec(b, bob, oldKey), make([]byte, 0, MaxDatagram)
	m := &Data{Payload: make([]byte, 200)}
	for b.Loop() {
		if _, _, err := c.Open(c.Seal(buf, bob, m)); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkOpenFromAStranger is the cost of a datagram whose sender's key is not kept.
func BenchmarkOpenFromAStranger(b *testing.B) {
	sealed := newCodec(b, alice, oldKey).Seal(nil, bob, &Data{Payload: make([]byte, 200)})
	o, buf := NewOpener(bob, []Key{oldKey}), make([]byte, len(sealed))
	for b.Loop() {
		o.derived = recent[derivedKey]{}
		copy(buf, sealed)
		if _, err := o.Open(buf); err != nil {
			b.Fatal(err)
		}
	}
}

func TestShortFieldsRoundTrip(t *testing.T) {
	at, tail := addr.Locator(1<<48-2), []byte("tail")
	var w coder
	locator(&w, &at)
	rest(&w, &tail)
	at, tail = 0, nil
	r := coder{buf: w.buf, reading: true}
	locator(&r, &at)
	rest(&r, &tail)
	if len(w.buf) != 10 || r.bad || at != 1<<48-2 || string(tail) != "tail" {
		t.Errorf("%x reads as %v and %q", w.buf, at, tail)
	}
}
