package criu

import "testing"

func TestOnlyX86MovesLive(t *testing.T) {
	for architecture, moves := range map[string]bool{"amd64": true, "arm64": false} {
		if err := checkArchitecture(architecture); (err == nil) != moves {
			t.Errorf("on %s it gave %v", architecture, err)
		}
	}
}
