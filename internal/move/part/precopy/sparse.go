package precopy

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"

	"perch.example/perch/internal/linux/trace"
)

// HugePagesUnasked reports whether this machine gives huge pages, of any size, to areas that have not asked for them. A
// restore must then turn them off, or each lone page that it writes takes a huge one.
var HugePagesUnasked = sync.OnceValue(func() bool {
	const dir = "/sys/kernel/mm/transparent_hugepage"
	settings, _ := filepath.Glob(dir + "/hugepages-*/enabled") // The pattern is well formed.
	for _, path := range append(settings, dir+"/enabled") {
		text, _ := os.ReadFile(path) // A kernel without huge pages lacks the file.
		if bytes.Contains(text, []byte("[always]")) {
			return trace.Supported
		}
	}
	return false
})

// KeepSparse turns huge pages off in the restorer, and so in its children until CRIU gives them their own settings.
func (s *Stage) KeepSparse() error {
	if !HugePagesUnasked() || s.Restorer == 0 || s.Inheritable() || !comesToWait(s.Restorer) { // A holder has them off already.
		return nil
	}
	return setHugePages(s.Restorer, false)
}
