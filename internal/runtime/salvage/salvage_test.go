package salvage

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/internal/runtime/transit"
)

var db = transit.Ref{Engine: transit.Containerd, Namespace: "default", ID: "db"}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// keptLayer returns a layer with the file data/state, which an index has kept.
func keptLayer(t *testing.T) (Index, string) {
	x, layer := Index(filepath.Join(t.TempDir(), "index")), filepath.Join(t.TempDir(), "snapshots/7/fs")
	check(t, os.MkdirAll(layer+"/data", 0o755), os.WriteFile(layer+"/data/state", []byte("saved"), 0o600), os.Symlink("/nowhere", layer+"/link"))
	check(t, x.Keep(db, layer), x.Keep(db, layer)) // A runtime may repeat its delete.
	return x, layer
}

func TestFilesOutlastTheirSnapshotByAWeek(t *testing.T) {
	x, layer := keptLayer(t)
	sweep := func(after time.Duration) []string {
		orphans, err := x.Sweep(time.Now().Add(after))
		check(t, err)
		return orphans
	}
	if orphans := sweep(2 * retention); orphans != nil {
		t.Fatalf("the snapshot exists, and the orphans are %v", orphans)
	}
	check(t, os.RemoveAll(filepath.Dir(layer)))
	if x.Keep(db, layer) == nil {
		t.Error("a layer that has gone was kept")
	}
	check(t, x.Drop(db, filepath.Join(layer, "../../8/fs"))) // as a new container with the id does
	orphans := sweep(2 * retention)
	if len(orphans) != 1 || sweep(retention/2) != nil {
		t.Fatalf("the files were not reported exactly once: %v", orphans)
	}
	if text, err := os.ReadFile(orphans[0] + "/data/state"); string(text) != "saved" {
		t.Errorf("the file has %q: %v", text, err)
	}
	sweep(2 * retention)
	if left, _ := os.ReadDir(filepath.Join(layer, "../../../perch-salvage")); len(left) > 0 || !x.IsEmpty() {
		t.Errorf("expired files are left: %v", left)
	}
}

func TestAContainerThatStartsAgainSeesNoExtraLink(t *testing.T) {
	x, layer := keptLayer(t)
	var file syscall.Stat_t
	check(t, x.Drop(db, layer), syscall.Stat(layer+"/data/state", &file))
	if file.Nlink != 1 || !x.IsEmpty() {
		t.Errorf("the file has %d links", file.Nlink)
	}
}
