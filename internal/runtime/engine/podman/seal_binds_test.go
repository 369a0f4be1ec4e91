package podman

import (
	"path/filepath"
	"slices"
	"testing"

	"perch.example/perch/internal/runtime/transit"
)

func TestNoDirectoryIsCoveredThatTheMachineWrites(t *testing.T) {
	own, store, agents := t.TempDir(), t.TempDir(), t.TempDir()
	n := &transit.Note{Machine: filepath.Join(resolve(agents), "cluster")}
	for dir, covered := range map[string]bool{own: true, store: false, agents: false, "/dev/shm": false, "/tmp": false, "/var/lib": false} {
		c := container{StaticDir: filepath.Join(resolve(store), "id/userdata"), Mounts: []mount{{Type: "bind", Source: dir, RW: true}}}
		var noted transit.Container
		if err := c.noteWritable(n, &noted); err != nil {
			t.Fatal(err)
		}
		if got := slices.Contains(noted.WritableBinds, resolve(dir)); got != covered {
			t.Errorf("%s may be covered: %v", dir, got)
		}
	}
}
