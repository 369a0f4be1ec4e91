package addr

import (
	"testing"

	"pgregory.net/rapid"
)

func TestTextRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := ID(rapid.Uint64Min(1).Draw(t, "id"))
		if got, err := ParseID(id.String()); got != id || err != nil {
			t.Fatalf("ParseID(%v) = %v, %v", id, got, err)
		}
		l := Locator(rapid.Uint64Range(1, 223<<24).Draw(t, "ip")<<16 | rapid.Uint64Range(1, 65535).Draw(t, "port"))
		if got, err := ParseLocator(l.String()); got != l || err != nil {
			t.Fatalf("ParseLocator(%v) = %v, %v", l, got, err)
		}
	})
}

func TestBadTextIsRefused(t *testing.T) {
	for _, s := range []string{"", "42", "fd70:6572:6368::", "fd70:6572:6369::1", "fd70:6572:6368::1%eth0", "10.0.0.1"} {
		if id, err := ParseID(s); err == nil {
			t.Errorf("ParseID(%q) = %v", s, id)
		}
	}
	for _, s := range []string{"", "10.0.0.1", "10.0.0.1:0", "0.0.0.0:7400", "224.0.0.1:7400", "[::1]:7400", "host:7400"} {
		if l, err := ParseLocator(s); err == nil {
			t.Errorf("ParseLocator(%q) = %v", s, l)
		}
	}
}

// Hosts and routers of different releases must agree on which router serves a host.
func TestAffinityIsPinnedAndEven(t *testing.T) {
	if got := Affinity(1, 2); got != 0x1631f5f59ff9001a {
		t.Errorf("Affinity(1, 2) = %#x", got)
	}
	var served [16]int
	for host := range Locator(16000) {
		best := Locator(0)
		for r := range Locator(len(served)) {
			if Affinity(host<<16, r<<16) > Affinity(host<<16, best<<16) {
				best = r
			}
		}
		served[best]++
	}
	for r, n := range served {
		if n < 850 || n > 1150 {
			t.Errorf("router %d serves %d of 16,000 hosts", r, n)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("fd70:6572:6368::2a")
	f.Add("192.0.2.1:7400")
	f.Fuzz(func(t *testing.T, s string) {
		if id, err := ParseID(s); err == nil {
			if again, err := ParseID(id.String()); again != id || err != nil {
				t.Fatalf("%q reads as %v, and that as %v, %v", s, id, again, err)
			}
		}
		if l, err := ParseLocator(s); err == nil {
			if again, err := ParseLocator(l.String()); again != l || err != nil {
				t.Fatalf("%q reads as %v, and that as %v, %v", s, l, again, err)
			}
		}
	})
}

func TestTheZeroIDSurvivesItsText(t *testing.T) {
	text, _ := ID(0).MarshalText()
	id := ID(7)
	if err := id.UnmarshalText(text); err != nil || id != 0 {
		t.Errorf("%s reads as %v: %v", text, id, err)
	}
}
