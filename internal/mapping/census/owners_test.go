package census

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
)

func TestOwnersComeInOrderAcrossWindowsAndLeaps(t *testing.T) {
	want := []addr.ID{1, 2, window, window + 1, window + 2, 1 << 30, 1<<30 + window}
	f := &Findings{Hosts: map[addr.Locator]*Host{}}
	for at := range 3 { // each has every task, and the newest copy of a third of them
		h := &Host{Highest: Highest{Revision: 9, ID: 1 << 31, Epoch: 2}}
		for i, id := range want {
			h.Copies = append(h.Copies, Copy{ID: id, Epoch: uint32((at + i) % 3), Stage: Running})
		}
		f.Hosts[addr.Locator(at+1)] = h
	}
	parsed, err := ParseFindings(f.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	var got []addr.ID
	for c := range Owners(parsed.Hosts) {
		if got = append(got, c.ID); c.Epoch != 2 {
			t.Errorf("an old copy goes on: %+v", c)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
