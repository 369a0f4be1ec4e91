package podman

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"perch.example/perch/internal/runtime/transit"
)

func TestPodmansOwnProfileIsLoadedWhereItIsMissing(t *testing.T) {
	const usual = "containers-default-0.50.1"
	for _, c := range []struct {
		profile, list string
		loads         bool
	}{
		{usual, "man (enforce)\n", true},
		{usual, usual + "0 (enforce)\n", true},
		{usual, usual + " (enforce)\n", false},
		{usual, "", false}, // a machine without AppArmor
		{"custom", "man (enforce)\n", false},
		{"", "man (enforce)\n", false},
	} {
		list := filepath.Join(t.TempDir(), "profiles")
		if c.list != "" {
			write(t, list, c.list)
		}
		loaded := false
		podman := Engine(func(_ context.Context, args ...string) ([]byte, error) {
			loaded = loaded || args[0] == "run" && slices.Contains(args, "--security-opt=apparmor="+c.profile)
			return nil, nil
		})
		r := records{Images: []image{{}}, Containers: []record{{Config: fmt.Appendf(nil, `{"process": {"apparmorProfile": %q}}`, c.profile)}}}
		if err := podman.loadProfiles(t.Context(), &transit.Note{}, r, list); err != nil || loaded != c.loads {
			t.Errorf("%+v: it was loaded: %v, %v", c, loaded, err)
		}
	}
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}
