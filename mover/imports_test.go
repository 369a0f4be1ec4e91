package mover

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestAMoverNeedsNoClientOfTheStore(t *testing.T) {
	all := strings.Fields(string(must(exec.Command("go", "list", "-buildvcs=false", "-deps", ".").Output())))
	if !slices.Contains(all, "perch.example/perch/addr") || slices.Contains(all, "perch.example/perch/client") {
		t.Errorf("it imports %q", all)
	}
}
