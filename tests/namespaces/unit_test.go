package namespaces

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// What a move program restores shares the agent's unit, and systemd would by default end each with the other.
func TestAgentOutlivesWhatItRestores(t *testing.T) {
	settings := strings.Split(string(must(os.ReadFile("../../packaging/systemd/namespaces.conf"))), "\n")
	for _, want := range []string{"KillMode=process", "OOMPolicy=continue"} {
		if !slices.Contains(settings, want) {
			t.Errorf("the drop-in lacks %s", want)
		}
	}
}
