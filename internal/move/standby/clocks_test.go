//go:build amd64

package standby

import (
	"os"
	"testing"
)

// Hosts tick at different moments, so the target's coarse clock can be behind though its fine one is ahead.
func TestTheCoarseClockDoesNotGoBack(t *testing.T) {
	for range 5 {
		least := must(readClocks(os.Getpid()))
		least.Coarse++
		check(awaitClocks(os.Getpid(), least))
		if now := must(readClocks(os.Getpid())); now.Coarse < least.Coarse {
			t.Fatalf("it shows %v after %v", now.Coarse, least.Coarse)
		}
	}
}
