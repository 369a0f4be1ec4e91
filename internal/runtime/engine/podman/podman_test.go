package podman

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"perch.example/perch/internal/runtime/transit"
)

func TestAPodIsRefusedUnlessItsSettingsAreTheSame(t *testing.T) {
	const source = `{"Id": "a", "SharedNamespaces": ["ipc", "net"], "InfraConfig": {"HostAdd": ["db:192.0.2.1"]}}`
	same := `{"Id": "b", "SharedNamespaces": ["net", "ipc"], "InfraConfig": {"HostAdd": ["db:192.0.2.1"]}, "Labels": {"` + transit.Label + `": "t"}}`
	for target, wanted := range map[string]bool{same: true, strings.Replace(same, "192", "193", 1): false, strings.Replace(same, `"Id"`, `"blkio_weight"`, 1): false} {
		if err := samePod([]byte(source), []byte(target)); (err == nil) != wanted {
			t.Errorf("%s: %v", target, err)
		}
	}
}

func TestOnlyTheTasksOwnVolumeIsRemoved(t *testing.T) {
	dir := t.TempDir()
	for name, c := range map[string]struct {
		created, bound string
		removed        bool
	}{
		"its own":               {"then", "/srv", true},
		"a later one":           {"since", "/srv", false},
		"bound by another path": {"then", dir + "/below", false},
	} {
		removed := false
		podman := Engine(func(_ context.Context, args ...string) ([]byte, error) {
			switch args[0] + " " + args[1] {
			case "volume inspect":
				return fmt.Appendf(nil, `[{"Name": "data", "Driver": "local", "Mountpoint": %q, "CreatedAt": %q}]`, dir, c.created), nil
			case "container inspect":
				return fmt.Appendf(nil, `[{"Name": "other", "Mounts": [{"Type": "bind", "Source": %q}]}]`, c.bound), nil
			case "volume rm":
				removed = true
			}
			return []byte("other"), nil
		})
		err := podman.removeVolumes(t.Context(), &transit.Note{Token: "t", Volumes: []transit.Volume{{Name: "data", Created: "then"}}})
		if err != nil || removed != c.removed {
			t.Errorf("%s: removed: %v, %v", name, removed, err)
		}
	}
}

func TestAPullFailsUnlessPodmansStorageIsSynced(t *testing.T) {
	dir := t.TempDir()
	for root, synced := range map[string]bool{dir: true, dir + "/missing": false} {
		podman := Engine(func(context.Context, ...string) ([]byte, error) { return []byte(root + "\n"), nil })
		if err := podman.pull(t.Context(), "image"); (err == nil) != synced {
			t.Errorf("%s: %v", root, err)
		}
	}
}

func TestOnlyDependentsThatNeverRanGoWithATask(t *testing.T) {
	var removed []string
	podman := Engine(func(_ context.Context, args ...string) ([]byte, error) {
		switch args[0] {
		case "rm":
			removed = append(removed, args[len(args)-1])
		case "container":
			return []byte(`[{"ID": "late", "Dependencies": ["db"]}, {"ID": "later", "Dependencies": ["late"]}, {"ID": "unrelated"},
				{"ID": "ran", "Dependencies": ["db"], "State": {"StartedAt": "2020-01-01T00:00:00Z"}}]`), nil
		}
		return []byte("late later unrelated ran"), nil
	})
	err := podman.Remove(t.Context(), &transit.Note{Containers: []transit.Container{{Ref: transit.Ref{ID: "db"}}}})
	if got := strings.Join(removed, " "); err != nil || got != "later late db" {
		t.Errorf("removed %q: %v", got, err)
	}
}
