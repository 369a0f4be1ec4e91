package files

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// No call sets a file's time of birth. Lucene closes its index for good if that of its lock changes.

const remedyUnlock = "close the index, or move it cold"

func (p *pass) checkBirth(n *name) error {
	if name := filepath.Base(n.path); p.task.Cold || n.size > 0 || name != "write.lock" && name != "node.lock" || !p.writable[n.inode] {
		return nil
	}
	for _, lock := range p.holds {
		if lock.status.inode == n.inode && slices.ContainsFunc(p.holds, func(h hold) bool { return h.pid == lock.pid && h.tellsJavaOfBirths() }) {
			return obstacle(remedyUnlock, "%s locks an index of Lucene's, which would take its copy for another's", n.path)
		}
	}
	return nil
}

// tellsJavaOfBirths is false for older JVMs, which give the time of the last write in its place.
func (h hold) tellsJavaOfBirths() bool {
	if !h.mapped || filepath.Base(h.path) != "libnio.so" {
		return false
	}
	code, err := os.ReadFile(fmt.Sprintf("/proc/%d/root%s", h.pid, h.path))
	return err != nil || bytes.Contains(code, []byte("statx\x00"))
}
