package files

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnOpenLuceneIndexMovesOnlyColdIfItsJVMKnowsBirths(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Own})
	a.task.Processes = ownProcess
	fill(t, b.dir)
	lock, err := os.Create(fill(t, a.dir) + "/write.lock")
	load := func(code string) {
		mapFile(t, fill(t, t.TempDir(), "libnio.so", code)+"/libnio.so", unix.PROT_READ, unix.MAP_PRIVATE)
	}
	load("stat64\x00")
	must(t, err, carry(t, a, b))
	load("statx\x00")
	refused(t, carry(t, a, b), "Lucene")
	a.task.Cold = true
	must(t, carry(t, a, b))
	a.task.Cold = false
	must(t, lock.Close(), carry(t, a, b))
}
