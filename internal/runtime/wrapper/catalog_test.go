package wrapper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"perch.example/perch/internal/runtime/transit"
)

func refTo(id string) transit.Ref { return transit.Ref{Engine: transit.Containerd, ID: id} }

// put writes a record in the directory of some name.
func (c *catalog) put(t testing.TB, name, id string) {
	t.Helper()
	text, err := json.Marshal(Record{Ref: refTo(id), Bundle: name})
	dir := filepath.Join(c.dir, name)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, recordName), text, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestARecordIsFoundWhereverItNowIs(t *testing.T) {
	c := &catalog{dir: t.TempDir()}
	for _, name := range []string{"first", "second"} {
		c.put(t, "first", "another")
		c.put(t, name, "db")
		if r, err := c.find(refTo("db")); err != nil || r.Bundle != name {
			t.Fatalf("got %+v and %v, want the one in %s", r, err, name)
		}
	}
	if err := os.RemoveAll(filepath.Join(c.dir, "second")); err != nil {
		t.Fatal(err)
	}
	if r, err := c.find(refTo("db")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after its removal, got %+v and %v", r, err)
	}
}

func TestFindingARecordAgainCostsNoMoreAmongMany(t *testing.T) {
	allocations := func(records int) float64 {
		c := &catalog{dir: t.TempDir()}
		for i := range records {
			c.put(t, fmt.Sprint(i), fmt.Sprint(i))
		}
		return testing.AllocsPerRun(10, func() {
			if _, err := c.find(refTo("0")); err != nil {
				t.Fatal(err)
			}
		})
	}
	if alone, among := allocations(1), allocations(100); among > 10*alone {
		t.Errorf("it allocates %v times alone, and %v among 100", alone, among)
	}
}
