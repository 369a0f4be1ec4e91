package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The rig in overlays/ is Python, and has tests of its own.
func TestOverlays(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the rig needs python3")
	}
	tests := exec.CommandContext(t.Context(), "python3", "-B", "-m", "unittest", "-v")
	tests.Dir = "overlays"
	tests.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	if os.Geteuid() == 0 && exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "ip", "link").Run() == nil {
		perch := filepath.Join(t.TempDir(), "perch")
		build := exec.CommandContext(t.Context(), "go", "build", "-o", perch, "./cmd/perch")
		build.Dir = ".."
		if out, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		tests.Env = append(tests.Env, "PERCH="+perch)
	}
	out, err := tests.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
}
