package backup

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// grown returns a continuous backup with three entries, and its length and digest before and after each.
func grown(t *testing.T) (file []byte, ends []int, digests []uint64) {
	var out bytes.Buffer
	var tail Tail
	m, now := state.Founded(), time.Unix(1e9, 0)
	write := func(f func(io.Writer) error) {
		if err := f(&out); err != nil {
			t.Fatal(err)
		}
		ends, digests = append(ends, out.Len()), append(digests, m.Digest())
	}
	write(Begin("cluster", now, m))
	for at := range addr.Locator(3) {
		cmd, err := state.NewCommand(state.Key{}, &state.SetRouter{Locator: at + 1})
		if err != nil {
			t.Fatal(err)
		}
		before, entry := m.Digest(), cmd.AppendTo(state.NewBatch(time.Second))
		m.Apply(0, entry)
		tail.Add(before, m.Digest(), entry)
		write(tail.Since(before, m.Digest(), now))
	}
	return out.Bytes(), ends, digests
}

func TestAContinuousBackupThatIsCutGivesTheStateBeforeButHidesNoDamage(t *testing.T) {
	file, ends, digests := grown(t)
	for at := range len(file) + 1 {
		damaged := append(bytes.Clone(file), 0)
		damaged[at] ^= 1
		whole, _ := slices.BinarySearch(ends, at+1)
		for i, content := range [][]byte{file[:at], damaged} {
			switch b, err := Read(content); {
			case (err != nil) != (whole == 0 || i == 1 && whole < len(ends)-1):
				t.Fatalf("at byte %d of %v: %v", at, ends, err)
			case err == nil && (b.Machine.Digest() != digests[whole-1] || b.Ignored != len(content)-ends[whole-1]):
				t.Fatalf("at byte %d of %v: revision %d, with %d bytes ignored", at, ends, b.Machine.Revision(), b.Ignored)
			}
		}
	}
}

func TestATailBridgesNoGap(t *testing.T) {
	var tail Tail
	tail.Add(1, 2, nil)
	tail.Add(5, 6, make([]byte, tailBytes)) // after a snapshot
	tail.Add(6, 7, nil)
	for span, kept := range map[[2]uint64]bool{{6, 7}: true, {7, 7}: true, {5, 7}: false, {1, 7}: false, {6, 9}: false} {
		if got := tail.Since(span[0], span[1], time.Time{}) != nil; got != kept {
			t.Errorf("the entries of %v are kept: %v", span, got)
		}
	}
}
