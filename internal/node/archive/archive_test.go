package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"perch.example/perch/client"
)

// follow plays one call after another, and returns the position that each asked for, and the files' contents.
func follow(t *testing.T, calls ...[]client.BackupPart) (asked []client.BackupPosition, contents []string) {
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := New(dir, slog.New(slog.DiscardHandler)).Follow(ctx, func(_ context.Context, from client.BackupPosition, take func(client.BackupPart) error) error {
		if asked = append(asked, from); len(asked) == len(calls) {
			cancel()
		}
		for _, p := range calls[len(asked)-1] {
			if err := take(p); err != nil {
				return err
			}
		}
		return io.ErrUnexpectedEOF
	})
	files, listing := Files(dir)
	for _, f := range files {
		content, reading := os.ReadFile(f)
		contents, err = append(contents, string(content)), errors.Join(err, reading)
	}
	if err := errors.Join(err, listing); err != nil {
		t.Fatal(err)
	}
	slices.Sort(contents)
	return asked, contents
}

func part(text string, first bool, timeline uint64) client.BackupPart {
	return client.BackupPart{Bytes: []byte(text), First: first, Whole: true, Position: client.BackupPosition{StoreID: 1, Timeline: timeline, Digest: uint64(len(text))}}
}

func TestABackupGoesOnAfterABreakAndOutlastsASnapshotThatNeverEnds(t *testing.T) {
	asked, contents := follow(t,
		[]client.BackupPart{part("a", true, 0), part("bb", false, 0)},
		[]client.BackupPart{part("c", false, 0), {Bytes: []byte("half"), First: true}},
		nil)
	if want := []client.BackupPosition{{}, part("bb", false, 0).Position, {}}; !slices.Equal(asked, want) || !slices.Equal(contents, []string{"abbc"}) {
		t.Errorf("it asked for %v, and has %q", asked, contents)
	}
}

func TestANewTimelineKeepsTheBackupsOfTheLastFew(t *testing.T) {
	var parts []client.BackupPart
	for timeline := range uint64(keptFiles + 2) {
		parts = append(parts, part(fmt.Sprint(timeline), true, timeline))
	}
	if _, contents := follow(t, parts); len(contents) != keptFiles || contents[keptFiles-1] != fmt.Sprint(keptFiles+1) {
		t.Errorf("it has %q", contents)
	}
}

func TestALongLogGivesWayToAnotherSnapshot(t *testing.T) {
	asked, contents := follow(t,
		[]client.BackupPart{part("a", true, 0), part(strings.Repeat("b", minLog+1), false, 0)},
		[]client.BackupPart{part("c", true, 0)})
	if asked[1] != (client.BackupPosition{}) || len(contents) != 1 || contents[0] != "c" {
		t.Errorf("it asked for %v, and has %d files", asked, len(contents))
	}
}
