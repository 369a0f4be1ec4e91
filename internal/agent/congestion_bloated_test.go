package agent

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

// Senders' flights are over before any echo comes, and their other peers are prompt, so they see no sign of congestion.
func TestRetriesDoNotKeepOneRacksBloatedLinkFull(t *testing.T) {
	c := newCrowd(t, 1, bottleneck{streams: 2, share: 0.125, load: 0.5, queue: time.Second})
	c.run(2 * time.Second)
	if n := c.retries(); n > 0 {
		t.Fatalf("%d retries before the burst", n)
	}
	c.flood(300 * time.Millisecond)
	c.run(10 * time.Second)
	before := c.retries()
	c.slowest = 0
	c.run(2 * time.Second)
	var symptom error
	if n := c.retries() - before; n > 0 || c.slowest > 100*time.Millisecond {
		symptom = fmt.Errorf("10 s after the burst, 2 s had %d retries, and a question waited for %v", n, c.slowest)
	}
	known.Fails(t, "retries-keep-a-link-full", symptom)
}
