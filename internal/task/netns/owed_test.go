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
