package podman

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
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

func TestASharedVolumeIsNotFilledFromTheImageAgain(t *testing.T) {
	dump := map[string]json.RawMessage{"namedVolumes": []byte(`[{"volumeName": "own"}, {"volumeName": "spool", "options": ["copy", "rw"]}]`)}
	const want = `{"namedVolumes":[{"volumeName":"own"},{"options":["rw","nocopy"],"volumeName":"spool"}]}`
	if got, err := markVolumes(&transit.Note{}, dump, records{Shared: []string{"spool"}}); string(got) != want {
		t.Errorf("the record is %s: %v", got, err)
	}
}

func TestASharedVolumeGetsNoOptionThatTheLastReleaseWouldPassOn(t *testing.T) {
	const record = `[{"options":["rw"],"volumeName":"spool"}]`
	got, err := markVolumes(&transit.Note{MayGoBack: true}, map[string]json.RawMessage{"namedVolumes": []byte(record)}, records{Shared: []string{"spool"}})
	if string(got) != `{"namedVolumes":`+record+`}` {
		t.Errorf("the record is %s: %v", got, err)
	}
}

func TestASharedVolumeIsFirstUsedByItsPresentOwner(t *testing.T) {
	owner := fmt.Sprintf("--user=%d:%d", os.Geteuid(), os.Getegid())
	for _, unused := range []bool{true, false} {
		used := false
		podman := Engine(func(_ context.Context, args ...string) ([]byte, error) {
			used = used || slices.Contains(args, owner) && slices.Contains(args, "--volume=data:/perch-volume-0")
			return fmt.Appendf(nil, `[{"Mountpoint": %q, "NeedsChown": %v}]`, t.TempDir(), unused), nil
		})
		if err := podman.useVolumesOnce(t.Context(), &transit.Note{}, records{Images: []image{{}}, Shared: []string{"data"}}); err != nil || used != unused {
			t.Errorf("if it needs an owner: %v, it is used: %v, %v", unused, used, err)
		}
	}
}
