package headroom

import (
	"errors"
	"os"
	"testing"

	"perch.example/perch/tests/known"
)

func TestLazilyFreedPagesAreThoseOnFilesListsThatNoFileHas(t *testing.T) {
	for stat, want := range map[string]uint64{
		"cache 1\nactive_file 1\ntotal_cache 50\ntotal_shmem 20\ntotal_active_file 10\ntotal_inactive_file 120\n": 100,
		"file 50\nshmem 20\nfile_mapped 5\nunevictable 900\nactive_file 5\ninactive_file 120\n":                   100,
		"file 50\nactive_file 10\ninactive_file 30\n":                                                             0,
	} {
		if got := lazyFreeIn(stat); got != want {
			t.Errorf("%q gives %d, want %d", stat, got, want)
		}
	}
}

func TestACgroupOfVersion1IsReclaimedThoughItsHostHasSwap(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/memory.force_empty", nil, 0o600); err != nil || reclaimerOf(dir, 1<<20, true) == nil {
		t.Fatal("it is not reclaimed even without swap:", err)
	}
	var symptom error
	if reclaimerOf(dir, 1<<20, false) == nil {
		symptom = errors.New("nothing takes its shared pages, so its move is refused")
	}
	known.Fails(t, "fork-of-lazily-freed-memory-keeps-a-task-from-moving", symptom)
}
