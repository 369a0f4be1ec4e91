package netns

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"perch.example/perch/addr"
)

func TestLaterCopyWaitsForADiscardThatCouldEndIt(t *testing.T) {
	m, agent := &Machine{t.TempDir()}, addr.Locator(1)
	if err := m.make(); err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	waits := func(container string, epoch uint32) bool {
		next := Attachment{ID: 1, Namespace: m.path("nowhere"), Network: "n", Container: container}
		_, err := m.attachAfterDiscards(ctx, next, epoch, []Host{{Agent: agent}})
		if !errors.Is(err, ErrDiscardOwed) && !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		return errors.Is(err, ErrDiscardOwed)
	}
	owed := debt{Epoch: 1, Attachment: &Attachment{Network: "n", Container: "old"}}
	if err := NotesOf[debt](m, agent, EndingNotes).Save(EndingPrefix(1)+"1", owed); err != nil {
		t.Fatal(err)
	}
	if !waits("new", 2) {
		t.Error("another container was attached, so the old one could never be discarded")
	}
	if waits("old", 2) {
		t.Error("a container waited for the discard of one that it has replaced")
	}
	err := m.Discarding(1, 1, nil, func() {
		if !waits("old", 2) {
			t.Error("a container was attached while its id was being discarded")
		}
		if waits("new", 1) {
			t.Error("a discard could not attach a container for the move's next try")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A task that comes back, or whose move is tried again, keeps its epoch.
func TestADiscardSparesAnotherCopyInTheSameEpoch(t *testing.T) {
	m := &Machine{t.TempDir()}
	if err := m.make(); err != nil {
		t.Skip(err)
	}
	own := Attachment{ID: 1, Token: "own", Epoch: 1}
	for _, c := range []struct {
		record Attachment
		old    *Attachment
		want   error
	}{
		{Attachment{ID: 1, Token: "live", Epoch: 1}, &own, ErrSuperseded},
		{Attachment{ID: 1, Token: "live", Epoch: 1}, nil, ErrSuperseded},
		{Attachment{ID: 1, Token: "waiting", LeastEpoch: 1}, &own, nil},
		{own, &own, nil},
	} {
		if err := m.Rewrite(c.record); err != nil {
			t.Fatal(err)
		}
		given := false
		if err := m.Discarding(1, 1, c.old, func() { given = true }); !errors.Is(err, c.want) || given != (c.want == nil) {
			t.Errorf("beside the %s attachment: given %v, and %v", c.record.Token, given, err)
		}
		if err := m.Forget(c.record); err != nil {
			t.Fatal(err)
		}
	}
}
