package wrapper

import (
	"fmt"
	"testing"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
)

func TestAPodThatHasLeftStartsNoContainer(t *testing.T) {
	notes, sandboxes := transit.Notes{Disk: t.TempDir(), Memory: t.TempDir()}, pod.Sandboxes(t.TempDir())
	fate := func(uid, name string) string {
		awaited, err := admitToPod(notes, sandboxes, &pod.Member{UID: uid, Sandbox: uid, Name: name})
		return fmt.Sprintf("waits %v, refused %v", awaited, err != nil)
	}
	const starts, waits, refused = "waits false, refused false", "waits true, refused false", "waits false, refused true"
	if err := sandboxes.Expect("twin", &pod.Arrival{Task: 1}); err != nil || fate("twin", "") != starts || fate("twin", "web") != waits {
		t.Errorf("a twin's pause container: %s; its other: %s; %v", fate("twin", ""), fate("twin", "web"), err)
	}
	for stage, want := range map[transit.Stage]string{
		transit.Leaving: refused, transit.Arriving: refused, transit.Gone: refused, transit.Doubtful: refused, transit.Barred: refused, transit.Staying: starts,
	} {
		err := notes.Save(&transit.Note{Token: "t", Task: 1, Stage: stage, PodUID: "twin", Containers: make([]transit.Container, 1)})
		if got := fate("twin", "web"); err != nil || got != want || fate("other", "web") != starts {
			t.Errorf("%s: %s, want %s; %v", stage, got, want, err)
		}
	}
}
