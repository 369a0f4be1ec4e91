package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/state"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A history makes the parts that a store would send.
type history struct {
	*state.Machine
	store, timeline uint64
}

func newHistory(store, timeline uint64) history { return history{state.Founded(), store, timeline} }

func (h history) part(write func(io.Writer) error) client.BackupPart {
	var b bytes.Buffer
	must(0, write(&b))
	return client.BackupPart{Bytes: b.Bytes(), Whole: true, Position: client.BackupPosition{StoreID: h.store, Timeline: h.timeline, Digest: h.Digest(), Held: h.Digest()}}
}

func (h history) snapshot(supersedes uint64) client.BackupPart {
	p := h.part(backup.Begin("cluster", time.Now(), h.Machine))
	p.First, p.Supersedes = true, supersedes
	return p
}

func (h history) commit() client.BackupPart {
	var tail backup.Tail
	before, entry := h.Digest(), state.NewBatch(time.Millisecond)
	h.Apply(0, entry)
	tail.Add(before, h.Digest(), entry)
	return h.part(tail.Since(before, h.Digest(), time.Now()))
}

// A call is parts to send, a second apart, and functions to run between them.
type call []any

// follow plays one call after another, and returns the position that each asked for.
func follow(t *testing.T, dir string, calls ...call) (asked []client.BackupPosition) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		must(0, New(dir, slog.New(slog.DiscardHandler)).Follow(ctx, func(_ context.Context, from client.BackupPosition, take func(client.BackupPart) error) error {
			if asked = append(asked, from); len(asked) == len(calls) {
				cancel()
			}
			for _, step := range calls[len(asked)-1] {
				time.Sleep(syncEvery)
				if f, ok := step.(func()); ok {
					f()
				} else if err := take(step.(client.BackupPart)); err != nil {
					return err
				}
			}
			return io.ErrUnexpectedEOF
		}))
	})
	return asked
}

// expect checks the digests of the states to which the directory's files restore.
func expect(t *testing.T, dir string, want ...uint64) {
	t.Helper()
	var got []uint64
	for _, e := range must(os.ReadDir(dir)) {
		got = append(got, must(backup.Read(must(os.ReadFile(filepath.Join(dir, e.Name()))))).Machine.Digest())
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("the files have the states %x, not %x", got, want)
	}
}

func TestABackupGoesOnAfterABreakAndOutlastsASnapshotThatNeverEnds(t *testing.T) {
	dir, h := t.TempDir(), newHistory(1, 0)
	first, second := h.snapshot(0), h.commit()
	asked := follow(t, dir, call{first, second}, call{h.commit(), client.BackupPart{Bytes: []byte("half"), First: true}}, nil)
	if want := []client.BackupPosition{{}, second.Position, {}}; !slices.Equal(asked, want) {
		t.Errorf("it asked for %v", asked)
	}
	expect(t, dir, h.Digest())
}

func TestNoBackupIsRemoved(t *testing.T) {
	dir, h := t.TempDir(), newHistory(1, 0)
	var parts call
	var all []uint64
	for h.timeline = range 7 {
		h.commit()
		saved := h.part(backup.Take("cluster", time.Now(), h.Machine))
		must(0, os.WriteFile(filepath.Join(dir, fmt.Sprintf("2027010%d-0300.bak", h.timeline)), saved.Bytes, 0o600))
		parts, all = append(parts, h.snapshot(0)), append(all, h.Digest(), h.Digest())
	}
	follow(t, dir, parts)
	expect(t, dir, all...)
	if path, _, err := Latest(dir); filepath.Base(path) != "1-6.bak" {
		t.Errorf("the latest is %q: %v", path, err)
	}
}

func TestALongLogGivesWayToAnotherSnapshot(t *testing.T) {
	dir, h := t.TempDir(), newHistory(1, 0)
	first, long := h.snapshot(0), h.commit()
	long.Bytes = bytes.Repeat(long.Bytes, minLog/len(long.Bytes)+1)
	h.commit()
	if asked := follow(t, dir, call{first, long}, call{h.snapshot(long.Position.Digest)}); asked[1] != (client.BackupPosition{Held: long.Position.Digest}) {
		t.Errorf("it asked for %v", asked)
	}
	expect(t, dir, h.Digest())
}

func TestAStoreThatHasGoneBackReplacesNoBackup(t *testing.T) {
	dir, h, old := t.TempDir(), newHistory(1, 0), newHistory(1, 0)
	follow(t, dir, call{h.snapshot(0), h.commit()})
	follow(t, dir, call{old.snapshot(0)})
	expect(t, dir, h.Digest(), old.Digest())
	if _, aside, err := Latest(dir); len(aside) != 1 {
		t.Errorf("it has set aside %q: %v", aside, err)
	}
}

func TestABackupThatIsTakenAwayIsBegunAgain(t *testing.T) {
	for name, harm := range map[string]func(string) error{
		"removed":            os.Remove,
		"emptied":            func(path string) error { return os.Truncate(path, 0) },
		"with its directory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		dir, h := t.TempDir(), newHistory(1, 0)
		path := filepath.Join(dir, "1-0.bak")
		asked := follow(t, dir, call{h.snapshot(0), func() { must(0, harm(path)) }, h.commit()}, call{h.snapshot(0)})
		if asked[1] != (client.BackupPosition{}) || must(lastDigest(path)) != h.Digest() {
			t.Errorf("%s: it asked for %v", name, asked)
		}
	}
}

func TestTheLatestFileGoesByTimelineAndIsOfOneStore(t *testing.T) {
	dir := t.TempDir()
	follow(t, dir, call{newHistory(1, 10).snapshot(0), newHistory(1, 9).snapshot(0)})
	must(0, os.Chtimes(filepath.Join(dir, "1-10.bak"), time.Time{}, time.Unix(1, 0)))
	if path, _, err := Latest(dir); filepath.Base(path) != "1-10.bak" {
		t.Errorf("the latest is %q: %v", path, err)
	}
	follow(t, dir, call{newHistory(2, 0).snapshot(0)})
	if path, _, err := Latest(dir); err == nil {
		t.Errorf("of two stores' files it chose %s", path)
	}
}

func TestALaterCopyInsideAnEarlierIsNotPassedOver(t *testing.T) {
	dir := t.TempDir()
	follow(t, dir, call{newHistory(1, 9).snapshot(0)})
	later := filepath.Join(dir, "backup")
	must(0, os.Mkdir(later, 0o700))
	follow(t, later, call{newHistory(1, 10).snapshot(0)})
	if path, _, err := Latest(dir); err == nil {
		t.Errorf("it chose %s", path)
	}
}
