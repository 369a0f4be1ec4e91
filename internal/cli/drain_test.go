package cli

import (
	"strings"
	"testing"

	"perch.example/perch/client"
)

func TestAnAbortedDrainDoesNotHideItsLosses(t *testing.T) {
	for lost, want := range map[int]client.Outcome{0: client.Aborted, 10: client.Lost} {
		a, _, _ := newApp("")
		err := a.showDrain(func(func(client.DrainEvent)) (client.Drained, error) {
			return client.Drained{Moved: 3, Lost: lost}, &client.Error{Outcome: client.Aborted, Detail: "it was cancelled"}
		})
		if client.OutcomeOf(err) != want || lost > 0 && !strings.Contains(err.Error(), "3 tasks moved and 10 lost") {
			t.Errorf("with %d lost: %v", lost, err)
		}
	}
}
