package trace

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func BenchmarkImpersonate(b *testing.B) {
	namespace := must(os.Open("/proc/self/ns/pid"))
	defer namespace.Close()
	free := stoppedSleeper(b) // Its id is free once it has been collected.
	must(0, unix.Kill(free, unix.SIGKILL))
	must(unix.Wait4(free, nil, 0, nil))
	for b.Loop() {
		must(0, Impersonate(namespace, free, func(Copy, int) error { return nil }))
	}
}
