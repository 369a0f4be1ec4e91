package state

import (
	"testing"
	"time"

	"perch.example/perch/internal/version"
)

func TestSnapshotsFollowTheClusterVersion(t *testing.T) {
	m := New(0)
	for _, v := range []version.Number{version.V4, version.V5} {
		raise, err := NewCommand(Key{}, &RaiseVersion{To: v})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 { // the second was on its way as the version rose
			if err, failed := m.Apply(0, raise.AppendTo(NewBatchAt(version.V4, time.Unix(0, 0), 0))).(error); failed {
				t.Fatal(err)
			}
		}
		b := snapshot(t, m)
		if format := b[len(snapshotMagic)]; format != byte(v) || restore(t, b).Version() != v {
			t.Errorf("at version %v, a snapshot has format %d", v, format)
		}
	}
}
