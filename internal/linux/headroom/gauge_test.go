package headroom

import (
	"errors"
	"testing"
)

func TestArrivalsTogetherStopAtTheRoom(t *testing.T) {
	const piece = 64 << 10
	left := int64(300 << 20)
	gauges := make([]Gauge, 8)
	for i := range gauges {
		gauges[i].free = func() (uint64, error) { return uint64(max(left, 0)), nil }
	}
	var err error
	for i := 0; err == nil && left >= 0; i++ {
		if err = gauges[i%len(gauges)].Take(piece); err == nil {
			left -= piece
		}
	}
	if !errors.Is(err, ErrFull) || left != 0 {
		t.Errorf("they stopped with %v, and %d bytes left", err, left)
	}
}
