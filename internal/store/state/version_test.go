package state

import (
	"testing"
	"time"

	"perch.example/perch/internal/version"
)

func TestSnapshotsFollowTheClusterVersion(t *testing.T) {
	m := New(0)
	for _, v := range []version.Number{version.V4, version.V5, version.V6, version.V7, version.V8} {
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
		if format := b[len(snapshotMagic)]; format != byte(v) || restore(t, b).edition.version() != v {
			t.Errorf("at version %v, a snapshot has format %d", v, format)
		}
	}
}

func TestAnOutcomeKeepsTheAddedFieldsOfItsEditionApart(t *testing.T) {
	layout := func(c *codec, fields *[2]int) {
		added(c, edition2, func() { number(c, &fields[0]) })
		added(c, edition3, func() { number(c, &fields[1]) })
	}
	for _, fields := range [][2]int{{0, 0}, {7, 0}, {0, 9}, {7, 9}} {
		for upTo, want := range map[edition][2]int{edition2: {fields[0]}, edition3: fields} {
			written := codec{upTo: upTo}
			layout(&written, &fields)
			var got [2]int
			c := reader(written.out)
			if layout(c, &got); c.in.Finish() != nil || got != want {
				t.Errorf("in edition %d, %v reads as %v", upTo, fields, got)
			}
		}
	}
}
