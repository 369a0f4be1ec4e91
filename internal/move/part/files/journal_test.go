package files

import (
	"fmt"
	"testing"
)

func TestAnothersJournalIsSearchedInPlace(t *testing.T) {
	dir := t.TempDir()
	theirs := journal{ledger: Ledger(dir + "/theirs")}
	file, err := stat(dir)
	must(t, err, theirs.add(window{path: "/data"}.message()))
	for i := range 1000 {
		must(t, theirs.add(stampOf(file).message(opMade, fmt.Sprint("/data/", i))))
	}
	for path, want := range map[string]string{"/data": "", "/etc/localtime": "", "/data/999": "/data/999"} {
		if n := testing.AllocsPerRun(5, func() {
			if got, err := Ledger(dir + "/ours").arriving(map[string]bool{path: true}); err != nil || got != want {
				t.Errorf("a search for %s finds %q (%v)", path, got, err)
			}
		}); n > 500 {
			t.Errorf("a search of 1,000 steps allocates %v times", n)
		}
	}
	must(t, theirs.release())
}
