package sqlite

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
)

// To read Node's program takes 60 ms. So a machine's movers tell each other what they have found in large files, each by a
// symbolic link, which appears whole. A failure costs only time.

// leastShared is the size of a file that takes about a millisecond to read.
const leastShared = 2 << 20

var sharedDir atomic.Pointer[string]

// ShareFindings names a directory that only root can write to, and that ends with the boot.
func ShareFindings(dir string) { sharedDir.Store(&dir) }

// sharedPath returns nothing for a file whose device matters, since another may have that number by the time that it is read.
func sharedPath(v version) string {
	dir := sharedDir.Load()
	if dir == nil || v.size < leastShared || v.device != 0 {
		return ""
	}
	return filepath.Join(*dir, fmt.Sprintf("%x-%x-%x", v.inode, v.size, v.changed))
}

func recall(v version) (b build, known bool) {
	text, err := os.Readlink(sharedPath(v))
	if err != nil {
		return b, false
	}
	_, err = fmt.Sscan(text, &b.exists, &b.recent)
	return b, err == nil
}

func remember(v version, b build) {
	if path := sharedPath(v); path != "" {
		_ = os.Mkdir(filepath.Dir(path), 0o700)
		_ = os.Symlink(fmt.Sprint(b.exists, b.recent), path)
	}
}
