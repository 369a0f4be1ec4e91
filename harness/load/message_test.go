package load

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/harness/scenario"
)

func planOf(tb testing.TB, file string) *scenario.Plan {
	tb.Helper()
	s, err := scenario.Parse([]byte(file))
	if err != nil {
		tb.Fatal(err)
	}
	return scenario.NewPlan(s)
}

func smallScript(tb testing.TB) *Script {
	return NewScript(planOf(tb, `
duration: 1s
fleet: {hosts: 2, tasks: 9}
traffic: {streams: [{name: g, count: 5, rate: 1, size: 1..100}]}
moves: {state: 0..100}`))
}

func TestEveryByteAndBothEndsAreChecked(t *testing.T) {
	script := smallScript(t)
	rapid.Check(t, func(t *rapid.T) {
		m := message{rapid.Uint32Range(0, 4).Draw(t, "slot"), rapid.Uint32().Draw(t, "seq"), 1, 2}
		b := script.encode(nil, m)
		if got, ok := script.decode(b, 1, 2); !ok || got != m {
			t.Fatalf("%+v reads as %+v, %v", m, got, ok)
		}
		// A changed header may name another message, which the judge then counts as a duplicate or out of order.
		passes := func(b []byte) bool { got, ok := script.decode(b, 1, 2); return ok && got == m }
		for i := range b {
			changed := slices.Clone(b)
			if changed[i] ^= 0x10; passes(changed) || passes(b[:i]) {
				t.Fatalf("a change or a cut at byte %d of %d passed", i, len(b))
			}
		}
		_, otherReceiver := script.decode(b, 1, 3)
		_, otherSender := script.decode(b, 3, 2)
		if passes(append(b, 0)) || len(b) >= 2*headerSize && (otherReceiver || otherSender) {
			t.Fatal("a longer message, or one for other tasks, passed")
		}
	})
}

func TestAMessageCostsNoAllocation(t *testing.T) {
	script, buffer, m := smallScript(t), make([]byte, 100), message{from: 1, to: 2}
	if n := testing.AllocsPerRun(100, func() {
		m.seq++
		if _, ok := script.decode(script.encode(buffer, m), 1, 2); !ok {
			t.Fatal("it does not read back")
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

var someState = state{stateHeader{7, 2, 3, 1}, []senderState{{4, place{scenario.Message{Seq: 5, At: time.Second}, 1, 2, 99, true}}}}

func TestStateIsCheckedWhole(t *testing.T) {
	plan := smallScript(t).plan
	b := someState.encode(plan)
	if got, err := decodeState(plan, 7, b); err != nil || got.stateHeader != someState.stateHeader || !slices.Equal(got.senders, someState.senders) {
		t.Fatalf("read back %+v, %v", got, err)
	}
	if _, err := decodeState(plan, 8, b); err == nil {
		t.Error("another task's state passed")
	}
	for i := range b {
		changed := slices.Clone(b)
		changed[i] ^= 1
		_, flipErr := decodeState(plan, 7, changed)
		if _, cutErr := decodeState(plan, 7, b[:i]); flipErr == nil || cutErr == nil {
			t.Errorf("a change or a cut at byte %d passed", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	script := smallScript(f)
	f.Add(script.encode(nil, message{1, 1, 1, 2}))
	f.Add(someState.encode(script.plan))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, ok := script.decode(b, 1, 2); ok && !slices.Equal(script.encode(nil, m), b) {
			t.Errorf("%x passed as %+v", b, m)
		}
		if s, err := decodeState(script.plan, 7, b); err == nil && len(s.encode(script.plan)) != len(b) {
			t.Errorf("%x passed as %+v", b, s)
		}
	})
}
