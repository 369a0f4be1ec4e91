package tcprepair

import "testing"

func TestAnOlderKernelsOddClockDoesNotSelectMicroseconds(t *testing.T) {
	for _, clock := range []uint32{1000, 1001} {
		if got := flagClock(clock, hasTimestamps); got != 1000 {
			t.Errorf("%d ms became %d", clock, got)
		}
		if got := flagClock(clock, hasTimestamps|hasMicroseconds); got != 1001 {
			t.Errorf("%d µs became %d", clock, got)
		}
	}
}
