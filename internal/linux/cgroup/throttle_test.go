package cgroup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAQuotaCountsAtAnyLevel(t *testing.T) {
	c := Cgroup{Mount: t.TempDir(), Path: "/slice/unit/agent"}
	if err := os.MkdirAll(c.Dir(), 0o755); err != nil {
		t.Fatal(err)
	}
	for path, stat := range map[string]string{"/": "nr_throttled 1\n", "/slice": "nr_periods 90\nnr_throttled 20\nthrottled_usec 7\n", c.Path: "usage_usec 5\n"} {
		if err := os.WriteFile(filepath.Join(c.Mount, path, "cpu.stat"), []byte(stat), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if n := c.Throttlings(); n != 21 {
		t.Errorf("it was throttled %d times, and not 21", n)
	}
}
