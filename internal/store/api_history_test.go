package store

import (
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestTimelineKnowsOnlyWhatItSaw(t *testing.T) {
	var line timeline
	line.note(time.Unix(100, 0), 5, 7)
	line.note(time.Unix(100, 5), 7, 8)
	line.note(time.Unix(103, 0), 10, 11)
	for revision, want := range map[addr.Revision]int64{5: 0, 6: 100, 8: 100, 9: 0, 10: 0, 11: 103, 12: 0} {
		if got := line.second(revision); got != want {
			t.Errorf("revision %d is at %d, want %d", revision, got, want)
		}
	}
	const last = 3 * maxSpans
	for r := addr.Revision(11); r < last; r++ {
		line.note(time.Unix(1000+int64(r), 0), r, r+1)
	}
	if len(line) > maxSpans || line.second(last-maxSpans/2+1) == 0 {
		t.Errorf("it keeps %d spans from %+v", len(line), line[0])
	}
}
