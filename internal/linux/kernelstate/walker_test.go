package kernelstate

import "testing"

func TestAWalkInCirclesEndsSoon(t *testing.T) {
	for lead := range uint64(40) {
		for circle := uint64(1); circle < 40; circle++ {
			var loop loopFinder
			address, steps := uint64(1), uint64(0)
			for ; !loop.isBackAt(address) && steps < 1000; steps++ {
				if address++; address > lead+circle {
					address = lead + 1
				}
			}
			if steps < lead+circle || steps > 3*(lead+circle) {
				t.Fatalf("a walk of %d addresses into a circle of %d ended after %d", lead, circle, steps)
			}
		}
	}
}
