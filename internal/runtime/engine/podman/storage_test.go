package podman

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

func TestAVolumeIsMadeOnlyWhereThereIsNoDirectory(t *testing.T) {
	volumePath := t.TempDir()
	if err := os.MkdirAll(volumePath+"/taken/_data", 0o700); err != nil {
		t.Fatal(err)
	}
	podman := Engine(func(context.Context, ...string) ([]byte, error) { return []byte(volumePath + "\n"), nil })
	for _, c := range []struct{ path, name, refusal string }{
		{volumePath, "new", ""},
		{volumePath, "taken", "of no volume that its Podman knows"},
		{"/elsewhere", "new", "the same storage paths"},
	} {
		err := podman.checkPlaces(t.Context(), []volume{{Name: c.name, Mountpoint: c.path + "/" + c.name + "/_data"}})
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAVolumeWithAMountOnItIsNotTheTasksOwn(t *testing.T) {
	for mountpoint, want := range map[string]bool{t.TempDir() + "/_data": true, "/proc/_data": false} {
		if own, err := (volume{Driver: "local", Mountpoint: mountpoint}).isOwn(); own != want || err != nil {
			t.Errorf("%s: got %v and %v, want %v", mountpoint, own, err, want)
		}
	}
}

func TestADirectoryWithoutAVolumeGoesOnlyIfItIsTheNotedOneOrEmpty(t *testing.T) {
	noSuchVolume := Engine(func(ctx context.Context, args ...string) ([]byte, error) {
		if args[0] == "volume" {
			return nil, exec.CommandContext(ctx, "false").Run()
		}
		return nil, nil
	})
	for _, c := range []struct{ noted, empty, removed bool }{{true, false, true}, {false, true, true}, {false, false, false}} {
		noted := transit.Volume{Name: "data", Dir: t.TempDir() + "/data"}
		err := os.MkdirAll(noted.Dir+"/_data", 0o700)
		if err == nil && !c.empty {
			err = os.WriteFile(noted.Dir+"/_data/table", nil, 0o600)
		}
		if err == nil && c.noted {
			noted.DirID, err = files.Identify(noted.Dir)
		}
		if err != nil {
			t.Fatal(err)
		}
		err = noSuchVolume.removeVolumes(t.Context(), &transit.Note{Token: "t", Volumes: []transit.Volume{noted}})
		if _, missing := os.Stat(noted.Dir); err != nil || errors.Is(missing, os.ErrNotExist) != c.removed {
			t.Errorf("%+v: the removal gave %v, and the directory %v", c, err, missing)
		}
	}
}
