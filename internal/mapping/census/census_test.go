package census

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"perch.example/perch/addr"
)

func sample() *Findings {
	highest := Highest{Revision: 90, ID: 9, Epoch: 3}
	return &Findings{
		Highest: highest, Silent: []addr.Locator{7, 8}, Luck: 11, Clock: 12, Rules: LatestRules,
		Router:    &Router{Highest: highest, Hosts: []addr.Locator{1, 7}, Routers: []addr.Locator{5}, Tasks: []Run{{First: 1, Last: 3}, {First: 9, Last: 9}}, Cordoned: []addr.Locator{7}, Store: 6, Unproven: true},
		Uncounted: map[addr.Locator]*Host{3: {Highest: highest, Copies: []Copy{{ID: 3, Version: 9, Epoch: 1, Stage: Running}}}},
		Hosts: map[addr.Locator]*Host{1: {Highest: highest, Name: "h", Rack: "r", Kinds: []string{"k"}, Incarnation: 4, Copies: []Copy{
			{ID: 2, Version: 10, Epoch: 1, Kind: "k", Stage: Running}, {ID: 9, Version: 11, Epoch: 3, Kind: "l", Stage: Released, Move: 90},
		}}},
	}
}

func TestFindingsSurviveTheirEncoding(t *testing.T) {
	encoded := sample().Append(nil)
	got, err := ParseFindings(encoded)
	if err != nil {
		t.Fatal(err)
	}
	got.Hosts[1].unpack()
	if diff := cmp.Diff(sample(), got); diff != "" {
		t.Fatal(diff)
	}
	for n := range encoded {
		if _, err := ParseFindings(encoded[:n]); err == nil {
			t.Errorf("the first %d bytes were accepted", n)
		}
	}
	for id, want := range map[addr.ID]bool{1: true, 3: true, 4: false, 9: true, 10: false} {
		if got.Router.Has(id) != want {
			t.Errorf("Has(%d) is not %v", uint64(id), want)
		}
	}
}

func TestOwners(t *testing.T) {
	copyAt := func(stage Stage, epoch uint32, version, move addr.Revision) Copy {
		return Copy{ID: 1, Stage: stage, Epoch: epoch, Version: version, Move: move}
	}
	for name, c := range map[string]struct {
		copies []Copy // at hosts 1, 2, ...
		want   addr.Locator
	}{
		"the source kept it":             {[]Copy{copyAt(Running, 1, 5, 6), copyAt(Arriving, 1, 5, 6)}, 1},
		"the release is on its way":      {[]Copy{copyAt(Released, 1, 5, 6), copyAt(Arriving, 1, 5, 6)}, 2},
		"the commit was lost":            {[]Copy{copyAt(Released, 1, 5, 6), copyAt(Running, 1, 5, 6)}, 2},
		"the source is silent":           {[]Copy{copyAt(Arriving, 1, 5, 6)}, 0},
		"the target is silent":           {[]Copy{copyAt(Released, 1, 5, 6)}, 0},
		"the release was of another one": {[]Copy{copyAt(Arriving, 1, 5, 6), copyAt(Released, 1, 5, 8)}, 0},
		"it was restarted":               {[]Copy{copyAt(Running, 2, 9, 0), copyAt(Running, 1, 5, 0)}, 1},
	} {
		hosts := make(map[addr.Locator]*Host)
		for i, one := range c.copies {
			hosts[addr.Locator(i+1)] = &Host{Copies: []Copy{one}}
		}
		if got := ownerOf(hosts, 1); got != c.want {
			t.Errorf("%s: the owner is host %d, want %d", name, got, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample().Append(nil))
	f.Add(sample().Router.Append(nil))
	f.Add(sample().Hosts[1].Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if h, r, err := Parse(input); err == nil && (h == nil) == (r == nil) {
			t.Fatal("an account is of a host or else of a router")
		}
		if first, err := ParseFindings(input); err == nil {
			again, err := ParseFindings(first.Append(nil))
			if err != nil {
				t.Fatal(err)
			}
			for at, h := range first.Hosts { // a number may have been padded
				h.unpack()
				again.Hosts[at].unpack()
			}
			if diff := cmp.Diff(first, again); diff != "" {
				t.Fatal(diff)
			}
		}
	})
}

func ownerOf(hosts map[addr.Locator]*Host, id addr.ID) (at addr.Locator) {
	for c := range Owners(hosts) {
		if c.ID == id {
			at += c.At // so that a second owner shows
		}
	}
	return at
}
