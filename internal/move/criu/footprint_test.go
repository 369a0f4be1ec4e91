package criu

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestLazilyFreedPagesThatAForkSharesAreAnObstacle(t *testing.T) {
	const free = "m = mmap.mmap(-1, 128 << 20, mmap.MAP_PRIVATE); m.write(b'x' * len(m)); m.madvise(mmap.MADV_FREE)\n"
	const fork = "if not os.fork(): os.read(0, 1); os._exit(0)\n"
	for code, refused := range map[string]bool{free + fork: true, fork + free: false} {
		tree := python(t, code)
		tree.memoryLimit = 256 << 20
		err := checkStaysShared(tree)
		if !regexp.MustCompile(`LazyFree: +\d{6} kB`).Match(must(os.ReadFile(procPath(tree.Root, "smaps_rollup")))) {
			t.Skip("the kernel was short of memory, and has taken the pages")
		}
		if got := err != nil && strings.Contains(err.Error(), "MADV_FREE"); got != refused {
			t.Errorf("after\n%sthe check gives %v", code, err)
		}
	}
}
