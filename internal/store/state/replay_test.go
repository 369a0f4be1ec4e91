package state

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"perch.example/perch/internal/base/packed"
)

// A recorded step is a log entry, and what the release that wrote it made of it.
type recordedStep struct {
	entry    []byte
	outcomes []Outcome
	digest   uint64
	snapshot []byte // taken after it, now and then
}

// readHistory reads a file that an edition's first release wrote from random commands of every kind. Each
// step is a blob with the entry, a blob with its outcomes, the digest, and a blob with a snapshot.
func readHistory(t *testing.T, path string, e edition) (steps []recordedStep) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	z, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(z)
	if err != nil {
		t.Fatal(err)
	}
	for in := packed.NewReader(data); in.Len() > 0; {
		step, c := recordedStep{entry: in.Blob()}, reader(in.Blob())
		for c.edition = e; c.in.Len() > 0; {
			var o Outcome
			codeOutcome(c, &o)
			step.outcomes = append(step.outcomes, o)
		}
		step.digest, step.snapshot = in.Uint(), in.Blob()
		steps = append(steps, step)
	}
	return steps
}

func TestEntriesOfEdition1ReplayAsTheyFirstRan(t *testing.T) { replayHistories(t, edition1) }

func TestEntriesOfEdition2ReplayAsTheyFirstRan(t *testing.T) { replayHistories(t, edition2) }

// The second history of editions 3 and 4 begins in edition 2, and raises the cluster version by its own entries.
func TestEntriesOfEdition3ReplayAsTheyFirstRan(t *testing.T) { replayHistories(t, edition3) }

func TestEntriesOfEdition4ReplayAsTheyFirstRan(t *testing.T) { replayHistories(t, edition4) }

// Replicas of 0.7 run beside today's during an upgrade, and one whose digest differs exits.
func TestEntriesOfEdition5ReplayAsTheyFirstRan(t *testing.T) { replayHistories(t, edition5) }

// A failure here means that a rule, a refusal's wording or a layout of the edition has changed. Put the new one behind
// a test of Machine.edition, or in a call of added. The files are never made again.
func replayHistories(t *testing.T, e edition) {
	paths, _ := filepath.Glob(fmt.Sprintf("testdata/edition%d/history-*.gz", e))
	if len(paths) == 0 {
		t.Fatal("there are no histories")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			machines := map[string]*Machine{"the whole log": New(0)}
			for i, step := range readHistory(t, path, e) {
				b, _ := decodeBatch(step.entry)
				for from, m := range machines {
					if got := m.Apply(0, step.entry); !reflect.DeepEqual(got, step.outcomes) || m.Digest() != step.digest {
						t.Fatalf("from %s, entry %d, %T%+[3]v, gives digest %x and\n%+v\nwhere it first gave %x and\n%+v",
							from, i, b.commands[0].op, m.Digest(), got, step.digest, step.outcomes)
					}
				}
				if len(step.snapshot) == 0 {
					continue
				}
				old := restore(t, step.snapshot)
				today := snapshot(t, old)
				if old.Digest() != step.digest || !bytes.Equal(today, snapshot(t, machines["the whole log"])) {
					t.Fatalf("the snapshot after entry %d opens to another state than the log gives", i)
				}
				if e >= edition2 && !bytes.Equal(today, step.snapshot) {
					t.Fatalf("after entry %d, today's snapshot is not the one that release %v writes", i, e.version())
				}
				machines["an old snapshot"], machines["a new snapshot"] = old, restore(t, today)
				wantEqualAfterUpgrade(t, restore(t, step.snapshot), restore(t, today))
			}
		})
	}
}

func wantEqualAfterUpgrade(t *testing.T, a, b *Machine) {
	a.Apply(0, NewBatch(0))
	b.Apply(0, NewBatch(0))
	if a.edition != latestEdition || a.Digest() != b.Digest() || restore(t, snapshot(t, a)).Digest() != a.Digest() {
		t.Fatal("the upgraded state depends on the snapshot's format, or does not survive a snapshot")
	}
}
