package pod

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAContainersOwnCommandsAreExcused(t *testing.T) {
	a, err := ParseArrival(`{"address": "fd70:6572:6368::1", "excused": {"db": [["ping", "-p", "$(PORT)."], ["true"]]}}`)
	if err != nil {
		t.Fatal(err)
	}
	for command, want := range map[string]bool{"ping -p 80.": true, "true": true, "ping -p 80": false, "true x": false, "rm -r /": false} {
		if got := a.Excuses("db", strings.Fields(command)); got != want || a.Excuses("web", strings.Fields(command)) {
			t.Errorf("%s: got %v", command, got)
		}
	}
	for _, text := range []string{"", "{}", "null", `{"address": "10.0.0.1"}`} {
		if _, err := ParseArrival(text); err == nil {
			t.Errorf("%q is taken for an arrival", text)
		}
	}
}

func TestTheGateClosesOnlyWhenNobodyPasses(t *testing.T) {
	s := Sandboxes(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		brief := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			t.Cleanup(cancel)
			return ctx
		}
		passing, err := s.Pass(brief(), "a")
		if err != nil || s.CloseGate(brief(), "a") == nil {
			t.Fatalf("it closed on a passer: %v", err)
		}
		passing.Close()
		if err := s.CloseGate(brief(), "a"); err != nil {
			t.Fatal(err)
		}
		if _, err := s.Pass(brief(), "a"); err == nil {
			t.Error("a closed gate let one pass")
		}
		if err := s.OpenGate("a"); err != nil {
			t.Fatal(err)
		}
		if passing, err = s.Pass(brief(), "a"); err != nil {
			t.Fatal(err)
		}
		passing.Close()
	})
}
