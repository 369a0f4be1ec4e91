package load

import (
	"slices"
	"testing"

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
		m := Message{rapid.Uint32Range(0, 4).Draw(t, "slot"), rapid.Uint32().Draw(t, "seq"), 1, 2}
		b := script.Encode(nil, m)
		if got, ok := script.Decode(b, 1, 2); !ok || got != m {
			t.Fatalf("%+v reads as %+v, %v", m, got, ok)
		}
		// A changed header may name another message, which the judge then counts as a duplicate or out of order.
		passes := func(b []byte) bool { got, ok := script.Decode(b, 1, 2); return ok && got == m }
		for i := range b {
			changed := slices.Clone(b)
			if changed[i] ^= 0x10; passes(changed) || passes(b[:i]) {
				t.Fatalf("a change or a cut at byte %d of %d passed", i, len(b))
			}
		}
		_, otherReceiver := script.Decode(b, 1, 3)
		_, otherSender := script.Decode(b, 3, 2)
		if passes(append(b, 0)) || len(b) >= 2*HeaderSize && (otherReceiver || otherSender) {
			t.Fatal("a longer message, or one for other tasks, passed")
		}
	})
}

func TestAMessageCostsNoAllocation(t *testing.T) {
	script, buffer, m := smallScript(t), make([]byte, 100), Message{From: 1, To: 2}
	if n := testing.AllocsPerRun(100, func() {
		m.Seq++
		if _, ok := script.Decode(script.Encode(buffer, m), 1, 2); !ok {
			t.Fatal("it does not read back")
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestStateIsCheckedWhole(t *testing.T) {
	script := smallScript(t)
	b := script.Save(7, &Life{2, 3}, []byte("body"))
	if life, body, err := script.Load(7, b); err != nil || life != (Life{3, 4}) || string(body) != "body" {
		t.Fatalf("read back %+v, %q, %v", life, body, err)
	}
	if _, _, err := script.Load(8, b); err == nil {
		t.Error("another task's state passed")
	}
	for i := range b {
		changed := slices.Clone(b)
		changed[i] ^= 1
		_, _, flipErr := script.Load(7, changed)
		if _, _, cutErr := script.Load(7, b[:i]); flipErr == nil || cutErr == nil {
			t.Errorf("a change or a cut at byte %d passed", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	script := smallScript(f)
	f.Add(script.Encode(nil, Message{1, 1, 1, 2}))
	f.Add(script.Save(7, &Life{2, 3}, []byte("body")))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, ok := script.Decode(b, 1, 2); ok && !slices.Equal(script.Encode(nil, m), b) {
			t.Errorf("%x passed as %+v", b, m)
		}
		if life, body, err := script.Load(7, b); err == nil && len(script.Save(7, &life, body)) != len(b) {
			t.Errorf("%x passed as %+v", b, life)
		}
	})
}
