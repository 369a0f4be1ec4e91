package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"testing"
	"time"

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

// layouts pins the body of each type of message.
var layouts = []struct {
	message Message
	body    string
}{
	{
		&Data{Flags: FlagRouted, Origin: 5, Src: someMapping, Dst: 6, Stamp: 7, Epoch: 8, Payload: []byte("hi")},
		"02" + "0000000000000005" + someMappingHex + "0000000000000006" + "0000000000000007" + "00000008" + "00026869",
	},
	{&Hints{Kind: Stale, Hints: []Hint{{someMapping, 9}}}, "03" + "0001" + someMappingHex + "0000000000000009"},
	{&Lookup{Floor: 1, IDs: []addr.ID{2}}, "0000000000000001" + "0001" + "0000000000000002"},
	{&Ping{Reply: true, Stranded: true}, "02"},
	{
		&Handoff{Move: 1, Step: StepChunk, Offset: 2, Total: 3, Chunk: []byte{4}},
		"0000000000000001" + "03" + "00000002" + "00000003" + "000104",
	},
	{
		&Orders{Incarnation: 1, First: 2, Orders: []Order{{Op: OpMoveIn, Task: someMapping, Move: 5, Peer: 6, Kind: []byte("k")}}},
		"0000000000000001" + "0000000000000002" + "0001" + "04" + someMappingHex + "0000000000000005" + "0000000000000006" + "00016b" + "0000",
	},
	{
		&Report{Incarnation: 1, Applied: 2, Quiet: 3 * time.Nanosecond, Moves: []MoveReport{{4, Running}}, Failed: []addr.Mapping{someMapping}},
		"0000000000000001" + "0000000000000002" + "0000000000000003" + "0001" + "0000000000000004" + "03" + "0001" + someMappingHex,
	},
	{&RouterStatus{Applied: 2, Announced: 1, Ready: true}, "0000000000000002" + "0000000000000001" + "01"},
	{
		&Bulletin{After: 1, Through: 300, Routers: []addr.Locator{7}, Replicas: []addr.Locator{8}, News: []News{
			{Mapped, someMapping}, {Begun, addr.Mapping{ID: 1, Locator: 9, Version: 4}}, {Aborted, addr.Mapping{ID: 1, Version: 6}},
		}},
		"01" + "ac02" + "0003" + "09010204" + "060109" + "0b01" + "0001" + "0000000000000007" + "0001" + "0000000000000008",
	},
	{&Query{Nonce: 1, Task: 2}, "0000000000000001" + "0000000000000002"},
	{
		&Account{Nonce: 1, Standing: Alone, Revision: 5, Known: someMapping, Deleted: true, Target: 6, Presence: TaskFrozen, Copy: someMapping, Routers: []addr.Locator{7}},
		"0000000000000001" + "03" + "0000000000000005" + someMappingHex + "01" + "0000000000000006" + "00" + "04" + someMappingHex + "0001" + "0000000000000007",
	},
	{&Probe{Nonce: 1, Src: 2, Dst: 3, Large: true}, "0000000000000001" + "0000000000000002" + "0000000000000003" + "01"},
	{
		&Sighting{Nonce: 1, Hop: 2, Fate: Held, From: 4, To: 5, Stamp: 6},
		"0000000000000001" + "02" + "03" + "0000000000000004" + "0000000000000005" + "0000000000000006",
	},
	{&Subscribe{Ticket: 1, Serial: 2, Stage: Complete, Interests: []Interest{{300, 4}}}, "00000001" + "00000002" + "02" + "0001" + "ac0204"},
	{&Receipt{Ticket: 1, Serial: 2, Taken: 3, News: []News{{Mapped, someMapping}}}, "00000001" + "00000002" + "00000003" + "0001" + "0d010204"},
	{&Resend{After: 1}, "0000000000000001"},
	{&StoreStatus{Applied: 1, Leader: true, Replicas: []addr.Locator{2}}, "0000000000000001" + "01" + "0001" + "0000000000000002"},
	{&Census{Base: 1, Offset: 2}, "0000000000000001" + "00000002"},
	{&Holdings{Base: 1, Sum: 2, Offset: 3, Total: 4, Chunk: []byte{5}}, "0000000000000001" + "00000002" + "00000003" + "00000004" + "000105"},
	{&KeyCheck{Reply: true, Fingerprint: 1}, "01" + "0000000000000001"},
	{
		&Detour{Router: 1, Source: 2, Reply: true, Revision: 3, Changes: []byte{4}},
		"0000000000000001" + "0000000000000002" + "01" + "0000000000000003" + "000104",
	},
}

func newCodec(t testing.TB, self addr.Locator, keys ...Key) *Codec {
	t.Helper()
	c, err := NewCodec(self, keys, bytes.NewReader(make([]byte, nonceSize)))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func plain(from addr.Locator, m Message) []byte {
	var c coder
	u64(&c, &from)
	m.code(&c)
	return c.buf
}

func TestLayouts(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	if len(layouts) != int(typeEnd)-1 {
		t.Errorf("%d of %d types are pinned", len(layouts), typeEnd-1)
	}
	for _, l := range layouts {
		if got := hex.EncodeToString(plain(alice, l.message)[senderSize:]); got != l.body {
			t.Errorf("%T is\n%s, want\n%s", l.message, got, l.body)
		}
		from, got, err := receiver.Open(sender.Seal(nil, bob, l.message))
		if diff := cmp.Diff(l.message, got, cmpopts.EquateEmpty()); from != alice || err != nil || diff != "" {
			t.Errorf("%T from %v: %v\n%s", l.message, from, err, diff)
		}
	}
}

func TestATicketEndsABulletin(t *testing.T) {
	sender, receiver := newCodec(t, alice, oldKey), newCodec(t, bob, oldKey)
	if got := hex.EncodeToString(plain(alice, &Bulletin{Through: 1, Ticket: 2})[senderSize:]); got != "0001"+"000000000000"+"00000002" {
		t.Errorf("the bulletin is %s", got)
	}
	for _, ticket := range []Ticket{2, 0} {
		if _, m, err := receiver.Open(sender.Seal(nil, bob, &Bulletin{Ticket: ticket})); err != nil || m.(*Bulletin).Ticket != ticket {
			t.Errorf("ticket %d opens as %+v, with error %v", ticket, m, err)
		}
	}
}

func TestSealIsPinned(t *testing.T) {
	const want = "010401000000000000000000000001a961b2b25c2a1532264282ef6ca5d7df622c6740d652288ab6"
	if got := hex.EncodeToString(newCodec(t, alice, oldKey).Seal(nil, bob, &Ping{})); got != want {
		t.Errorf("a ping is\n%s, want\n%s", got, want)
	}
}

func TestEveryChangedOrMissingByteIsNoticed(t *testing.T) {
	receiver := newCodec(t, bob, oldKey)
	sealed := newCodec(t, alice, oldKey).Seal(nil, bob, layouts[0].message)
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
	if _, _, err := newCodec(t, 0xc, oldKey).Open(sealed); !errors.Is(err, ErrUnauthenticated) {
		t.Errorf("a replay to another node gives %v", err)
	}
}

func TestKeysOverlapWhileTheyAreReplaced(t *testing.T) {
	before, during, after := newCodec(t, bob, oldKey, newKey), newCodec(t, bob, newKey, oldKey), newCodec(t, bob, newKey)
	for i, c := range []struct {
		from, to *Codec
		want     error
	}{{before, during, nil}, {during, before, nil}, {during, after, nil}, {before, after, ErrUnauthenticated}} {
		if _, _, err := c.to.Open(c.from.Seal(nil, bob, &Ping{})); !errors.Is(err, c.want) {
			t.Errorf("case %d: %v, want %v", i, err, c.want)
		}
	}
}

func TestTheLargestMessagesFit(t *testing.T) {
	order := Order{Op: OpStart, Kind: make([]byte, MaxKind), Args: make([]byte, MaxArgs)}
	report := &Report{Moves: make([]MoveReport, MaxMoveReports), Failed: make([]addr.Mapping, MaxFailed)}
	for _, m := range []Message{
		&Data{Payload: make([]byte, MaxPayload)},
		&Hints{Hints: make([]Hint, MaxHints)},
		&Handoff{Chunk: make([]byte, MaxChunk)},
		&Orders{Orders: []Order{order}},
		report,
		&Account{Routers: make([]addr.Locator, MaxRouters)},
		&Detour{Changes: make([]byte, MaxDetour)},
		&Holdings{Chunk: make([]byte, MaxHoldings)},
		&Bulletin{After: 1 << 62, Through: 1 << 62, Routers: make([]addr.Locator, MaxRouters), Replicas: make([]addr.Locator, 18)},
	} {
		if size := len(plain(alice, m)) - senderSize; size > MaxBody {
			t.Errorf("%T takes %d bytes of %d", m, size, MaxBody)
		}
	}
}

func TestMaxDataIsTheSizeOfAFullPacket(t *testing.T) {
	if size := len(newCodec(t, alice, oldKey).Seal(nil, bob, &Data{Payload: make([]byte, MaxPayload)})); size != MaxData {
		t.Errorf("it takes %d bytes, not %d", size, MaxData)
	}
}

func TestPacketsDoNotAllocate(t *testing.T) {
	c, buf := newCodec(t, bob, oldKey), make([]byte, 0, MaxDatagram)
	allocs := testing.AllocsPerRun(100, func() {
		if _, _, err := c.Open(c.Seal(buf, bob, layouts[0].message)); err != nil {
			t.Fatal(err)
		}
	})
	if allocs != 0 {
		t.Errorf("a packet takes %v allocations", allocs)
	}
}

// FuzzDecode starts behind the seal, which no fuzzer would get through. Each message has one encoding.
func FuzzDecode(f *testing.F) {
	for _, l := range layouts {
		f.Add(uint8(l.message.Type()), plain(alice, l.message))
	}
	c := newCodec(f, bob, oldKey)
	f.Fuzz(func(t *testing.T, typ uint8, input []byte) {
		if _, _, err := c.Open(bytes.Clone(input)); err == nil {
			t.Fatal("opened a datagram that was never sealed")
		}
		if from, m, err := c.decode(Type(typ), input); err == nil && !bytes.Equal(plain(from, m), input) {
			t.Fatalf("%x reads as %+v, which writes as %x", input, m, plain(from, m))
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

func TestOnlyTheNewestOfASeriesIsFresh(t *testing.T) {
	receiver, sender := newCodec(t, bob, oldKey), newCodec(t, alice, oldKey)
	restarted, err := NewCodec(alice, []Key{oldKey}, bytes.NewReader(bytes.Repeat([]byte{7}, nonceSize)))
	if err != nil {
		t.Fatal(err)
	}
	pong := sender.Seal(nil, bob, &Ping{Reply: true})
	first, second, third := sender.Seal(nil, bob, &Data{}), sender.Seal(nil, bob, &Data{}), sender.Seal(nil, bob, &Data{})
	sender.nonceLo |= math.MaxUint32
	for _, c := range []struct {
		what     string
		datagram []byte
		old      bool
	}{
		{"the first", first, false},
		{"its duplicate", first, true},
		{"one past a gap", third, false},
		{"one that was overtaken", second, true},
		{"one overtaken by another type", pong, false},
		{"another sender's, with a lower nonce", newCodec(t, 0xc, oldKey).Seal(nil, bob, &Data{}), false},
		{"one whose low bits have wrapped", sender.Seal(nil, bob, &Data{}), false},
		{"the first after a restart", restarted.Seal(nil, bob, &Data{}), false},
		{"a replay from before it", third, true},
	} {
		if _, m, err := receiver.Open(bytes.Clone(c.datagram)); err != nil || m.(aged).age().Old != c.old {
			t.Errorf("%s opens as %+v, with error %v", c.what, m, err)
		}
	}
}

func TestOnlyTheEarliestSeriesAreForgotten(t *testing.T) {
	n, nonce := &newCodec(t, bob, oldKey).newest, make([]byte, nonceSize)
	for from := range addr.Locator(maxSeries + 2) {
		n.advance(from, TypeData, nonce)
	}
	if len(n.index) != maxSeries || n.advance(2, TypeData, nonce) || n.advance(maxSeries+1, TypeData, nonce) || !n.advance(1, TypeData, nonce) {
		t.Errorf("the wrong ones are among the %d that are kept", len(n.index))
	}
}
