//go:build amd64

package standby

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkLargeTask is like BenchmarkFreeze, and also reports the processor time of both ends of the whole move.
func BenchmarkLargeTask(b *testing.B) {
	for _, words := range []string{"idle-threads 1000", "busy-heap 1024", "busy-heap 4096"} {
		b.Run(words, func(b *testing.B) {
			k := start(b, append([]string{compile(b, "contained")}, strings.Fields(words)...)...)
			before := ownTime()
			measureFreeze(b, k, k.expectKept)
			b.ReportMetric((ownTime()-before).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}

func ownTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
