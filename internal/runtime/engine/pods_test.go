package engine

import (
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/transit"
)

func TestATwinTakesOnlyItsControllersMove(t *testing.T) {
	for request, taken := range map[string]bool{"twin": true, "an earlier twin": false, "": false} {
		m := &Mover{Config: Config{Store: &fake{task: client.Task{Move: &client.OpenMove{RequestID: request}}}}}
		if err := m.checkMeant(t.Context(), &transit.Note{PodUID: "twin"}); (err == nil) != taken {
			t.Errorf("%q: %v", request, err)
		}
	}
}
