package feed

import (
	"bytes"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/version"
)

// story has every kind of change.
func story() []Change {
	const a, b, c, r, s = 0x7f0000011c00, 0x7f0000021c00, 0x7f0000031c00, 0x7f0001011c00, 0x7f0001021c00
	changes := []Change{
		{Kind: HostRegistered, Locator: b}, {Kind: HostRegistered, Locator: a}, {Kind: HostRegistered, Locator: c},
		{Kind: RouterAdded, Locator: r}, {Kind: RouterAdded, Locator: s}, {Kind: RouterRemoved, Locator: s},
		{Kind: TaskCreated, ID: 1, Locator: a, Epoch: 1},
		{Kind: TaskCreated, ID: 2, Locator: c, Epoch: 1},
		{Kind: TaskCreated, ID: 3, Locator: a, Epoch: 1},
		{Kind: MoveBegun, ID: 1, Locator: b}, {Kind: TaskMoved, ID: 1, Locator: b, Epoch: 1},
		{Kind: HostOff, Locator: c}, {Kind: TaskLost, ID: 2, Epoch: 2}, {Kind: TaskRestarted, ID: 2, Locator: a, Epoch: 2},
		{Kind: MoveBegun, ID: 3, Locator: b}, {Kind: MoveAborted, ID: 3}, {Kind: TaskDeleted, ID: 3, Epoch: 2},
		{Kind: MoveBegun, ID: 2, Locator: b},
	}
	for i := range changes {
		changes[i].Revision = addr.Revision(i + 1)
	}
	return changes
}

func replay(t testing.TB, changes []Change) *State {
	s := NewState()
	for _, c := range changes {
		if err := s.Apply(c); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// Disks hold these bytes, so later releases must still read them.
const (
	pinnedSnapshot  = "7065726368666565640112030000030080b8888080e01f16010080b8848080e01f0602010006020280b8848080e01f80b8888080e01f0180b8848880e01f01120280b8888080e01f2b2e3289"
	writtenSnapshot = "7065726368666565640612030000030080b8888080e01f16010080b8848080e01f0602010006020280b8848080e01f80b8888080e01f0180b8848880e01f01120280b8888080e01f0000000000000000000000000031c5b11e"
	pinnedChanges   = "040a060180b8888080e01f00020180b8888080e01f01090080b88c8080e01f0003020002"
	pinnedDigest    = 0x8c08d1fd4fed27fb
)

func TestPinnedFormats(t *testing.T) {
	s := replay(t, story())
	if got := hex.EncodeToString(s.AppendSnapshot(nil)); got != writtenSnapshot {
		t.Errorf("snapshot is %s", got)
	}
	if got := hex.EncodeToString(AppendChanges(nil, story()[9:13])); got != pinnedChanges {
		t.Errorf("changes are %s", got)
	}
	if s.Digest() != pinnedDigest {
		t.Errorf("digest is %#x", s.Digest())
	}

	stored, _ := hex.DecodeString(pinnedSnapshot)
	s, err := DecodeSnapshot(stored)
	if err != nil {
		t.Fatal(err)
	}
	const a, b = 0x7f0000011c00, 0x7f0000021c00
	tasks := []addr.Mapping{{ID: 1, Locator: b, Version: 11, Epoch: 1}, {ID: 2, Locator: a, Version: 14, Epoch: 2}}
	_, third := s.Table().Get(3)
	if s.Revision() != 18 || !slices.Equal(slices.Collect(s.Table().From(1)), tasks) || third != table.Deleted ||
		!slices.Equal(s.Hosts(), []addr.Locator{a, b}) || !slices.Equal(s.Routers(), []addr.Locator{0x7f0001011c00}) ||
		!slices.Equal(s.Moves(), []Move{{ID: 18, Task: 2, Target: b}}) {
		t.Errorf("the stored snapshot reads as %+v", s)
	}
}

func TestASnapshotKeepsTheClusterVersion(t *testing.T) {
	s := replay(t, story())
	for v := version.V4; v <= version.Latest; v++ {
		s.RaiseVersion(v)
		s.RaiseVersion(version.V4)
		got, err := DecodeSnapshot(s.Clone().AppendSnapshot(nil))
		if err != nil || got.Version() != v || got.Digest() != s.Digest() {
			t.Errorf("a snapshot of %v reads as %+v (%v)", v, got, err)
		}
	}
}

func TestDamagedSnapshotsAreRefused(t *testing.T) {
	good := replay(t, story()).AppendSnapshot(nil)
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, good[:i]} {
			if _, err := DecodeSnapshot(bad); !errors.Is(err, packed.ErrCorrupt) {
				t.Fatalf("damage at byte %d: %v", i, err)
			}
		}
	}
	if _, err := DecodeSnapshot(seal(versionFormat+1, nil)); err == nil || !strings.Contains(err.Error(), "format 9") {
		t.Errorf("a later format: %v", err)
	}
}

func seal(format byte, body []byte) []byte {
	b := append(append([]byte(snapshotMagic), format), body...)
	return packed.AppendChecksum(b)
}

func TestChangesThatDoNotFit(t *testing.T) {
	s := replay(t, story())
	next := s.Revision() + 1
	for name, c := range map[string]Change{
		"gap":                     {Revision: next + 1, Kind: HostOff},
		"repeat":                  {Revision: next - 1, Kind: HostOff},
		"unknown kind":            {Revision: next, Kind: 99},
		"create twice":            {Revision: next, Kind: TaskCreated, ID: 1},
		"create out of turn":      {Revision: next, Kind: TaskCreated, ID: 5},
		"move the next id":        {Revision: next, Kind: TaskMoved, ID: 4},
		"move a deleted task":     {Revision: next, Kind: TaskMoved, ID: 3},
		"begin for a deleted one": {Revision: next, Kind: MoveBegun, ID: 3},
		"second open move":        {Revision: next, Kind: MoveBegun, ID: 2},
	} {
		if s.Apply(c) == nil {
			t.Errorf("%s was applied", name)
		}
	}
}

// A follower that starts from a snapshot at any point ends up equal to one that saw every change.
func TestSnapshotThenChangesEqualsAllChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source, follower := NewState(), NewState()
		var unsent []Change
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				c := Change{
					Revision: source.Revision() + 1,
					Kind:     Kind(rapid.IntRange(0, int(RouterRemoved)+1).Draw(t, "kind")),
					ID:       source.Table().Last() + 1 - addr.ID(rapid.IntRange(0, 2).Draw(t, "back")),
					Locator:  addr.Locator(rapid.IntRange(1, 4).Draw(t, "locator")),
					Epoch:    rapid.Uint32().Draw(t, "epoch"),
				}
				before := source.Clone()
				saved := before.AppendSnapshot(nil)
				if source.Apply(c) == nil {
					unsent = append(unsent, c)
				} else if !bytes.Equal(source.AppendSnapshot(nil), saved) {
					t.Fatal("a refused change left a mark")
				}
				if !bytes.Equal(before.AppendSnapshot(nil), saved) {
					t.Fatal("a change reached a clone")
				}
			},
			"snapshot": func(t *rapid.T) {
				var err error
				if follower, err = DecodeSnapshot(source.AppendSnapshot([]byte("x"))[1:]); err != nil {
					t.Fatal(err)
				}
				unsent = nil
			},
			"follow": func(t *rapid.T) {
				changes, err := DecodeChanges(nil, AppendChanges(nil, unsent))
				if err != nil || !slices.Equal(changes, unsent) {
					t.Fatalf("%v arrived as %v: %v", unsent, changes, err)
				}
				for _, c := range changes {
					if err := follower.Apply(c); err != nil {
						t.Fatal(err)
					}
				}
				unsent = nil
				if follower.Digest() != source.Digest() || !bytes.Equal(follower.AppendSnapshot(nil), source.AppendSnapshot(nil)) {
					t.Fatal("the follower differs")
				}
			},
		})
	})
}

func TestLogKeepsTheNewest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 6).Draw(t, "size")
		log, last := NewLog(size, 3), addr.Revision(3)
		var kept []Change
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "n") {
					last++
					log.Append(Change{Revision: last})
					kept = append(kept, Change{Revision: last})
				}
				kept = kept[max(0, len(kept)-size):]
			},
			"reset": func(t *rapid.T) {
				last, kept = last+addr.Revision(rapid.IntRange(0, 9).Draw(t, "skip")), nil
				log.Reset(last)
			},
			"": func(t *rapid.T) {
				base := last - addr.Revision(len(kept))
				for after := range last + 2 {
					got, ok := log.Read(nil, after, 3)
					var want []Change
					if after >= base && after < last {
						want = kept[after-base:][:min(3, int(last-after))]
					}
					if ok != (after >= base) || !slices.Equal(got, want) || log.Last() != last {
						t.Fatalf("after %d: got %v, %t; the log should hold %v", after, got, ok, kept)
					}
				}
			},
		})
	})
}

func FuzzDecodeChanges(f *testing.F) {
	f.Add(AppendChanges(nil, story()))
	f.Fuzz(func(t *testing.T, b []byte) {
		changes, err := DecodeChanges(nil, b)
		if err != nil {
			return
		}
		if again, err := DecodeChanges(nil, AppendChanges(nil, changes)); err != nil || !slices.Equal(again, changes) {
			t.Fatalf("%v became %v: %v", changes, again, err)
		}
		s := NewState()
		for _, c := range changes {
			_ = s.Apply(c) // may refuse, but not panic
		}
		reload(t, s)
	})
}

// The input is sealed first, or the checksum would keep the fuzzer from the parser.
func FuzzDecodeSnapshot(f *testing.F) {
	whole := replay(f, story()).AppendSnapshot(nil)
	f.Add(whole[len(snapshotMagic)+1 : len(whole)-crc32.Size])
	named := replay(f, namedStory()).AppendSnapshot(nil)
	f.Add(named[len(snapshotMagic)+1 : len(named)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = DecodeSnapshot(body)
		for _, format := range []byte{snapshotFormat, namedFormat} {
			if s, err := DecodeSnapshot(seal(format, body)); err == nil {
				reload(t, s)
			}
		}
	})
}

func reload(t *testing.T, s *State) {
	if again, err := DecodeSnapshot(s.AppendSnapshot(nil)); err != nil || again.Digest() != s.Digest() {
		t.Fatalf("the state does not survive a reload: %v", err)
	}
}
