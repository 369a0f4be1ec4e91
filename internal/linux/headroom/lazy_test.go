package headroom

import "testing"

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
