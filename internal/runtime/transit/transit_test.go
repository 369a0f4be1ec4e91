package transit

import (
	"errors"
	"os"
	"testing"
)

func TestACorruptNoteHoldsEveryContainerBack(t *testing.T) {
	notes := Notes{Disk: t.TempDir(), Memory: t.TempDir()}
	if err := os.WriteFile(notes.Path(&Note{Token: "t"}), []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := notes.Admit(Ref{Engine: Podman, ID: "web"}); err == nil {
		t.Error("a container may start")
	}
}

func TestAnArrivingNoteHasOnlyPlainNames(t *testing.T) {
	for name, fit := range map[string]bool{"web_1.a-b": true, "": false, "--all": false, "../web": false, "a b": false} {
		web := []Container{{Ref: Ref{Engine: Podman, ID: "web"}}}
		for _, n := range []*Note{{Containers: []Container{{Ref: Ref{Engine: Podman, ID: name}}}}, {Containers: web, Volumes: []Volume{{Name: name}}}} {
			if err := n.Check(); (err == nil) != fit {
				t.Errorf("%q: %v", name, err)
			}
		}
	}
}

func TestEveryContainerHasASayOnColdMoves(t *testing.T) {
	for words, want := range map[[2]string]string{{"allow", "allow"}: "allow", {"allow", ""}: "", {"", "forbid"}: "forbid", {"alow", "allow"}: "forbid"} {
		if got := (Facts{Labels: []map[string]string{{coldLabel: words[0]}, {coldLabel: words[1]}}}).ColdPolicy(); got != want {
			t.Errorf("%q: got %q, want %q", words, got, want)
		}
	}
}

func TestAnEndingOutlastsADiskThatFails(t *testing.T) {
	notes, n := Notes{Disk: t.TempDir(), Memory: t.TempDir()}, &Note{Token: "t", Stage: Leaving, Current: true, Containers: make([]Container, 1)}
	expect := func(want Stage, errs ...error) {
		t.Helper()
		if got, err := notes.Get("t"); errors.Join(append(errs, err)...) != nil || got.Stage != want {
			t.Fatalf("got %+v with %v, want %s", got, append(errs, err), want)
		}
	}
	expect(Leaving, notes.CheckRoom(), notes.Save(n), os.Mkdir(notes.Path(n)+".new", 0o700))
	n.Stage = Restarting
	expect(Restarting, notes.End(n))
	n.Stage = Resident
	expect(Resident, os.Remove(notes.Path(n)+".new"), notes.Save(n))
}
