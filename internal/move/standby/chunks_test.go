//go:build amd64

package standby

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// A kernel with proc_mem.force_override=ptrace behaves so for a page that its process may not write.
func TestAChunkThatOnlyTheTracerMayCopyIsCopied(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	tracer := unix.Gettid()
	check(eachChunk([]precopy.Span{{End: 8 * chunkSize}}, func([]precopy.Span, []byte) error {
		if unix.Gettid() != tracer {
			return unix.EIO
		}
		return nil
	}))
}
