package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

var node = scenario.Node{Role: scenario.Host, Index: 12}

func open(tb testing.TB, dir string) *Writer {
	tb.Helper()
	w, err := Open(dir, node)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = w.Close() })
	return w
}

func read(t *testing.T, dir string, offset Time) []Record {
	t.Helper()
	journals, err := ReadDir(dir, offset)
	if err != nil || len(journals) != 1 || journals[0].Node != node {
		t.Fatalf("read %d journals: %v", len(journals), err)
	}
	return journals[0].Records
}

func TestJournalContinuesAcrossLives(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	first.Append(Record{At: 500, Kind: Sent, Task: 1, Value: 2, Slot: 3, Seq: 4})
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	first.Append(Record{Kind: Garbled})
	before := Now()
	open(t, dir)

	got := read(t, dir, 100)
	if len(got) != 3 || got[0].Kind != Booted || got[2].Kind != Booted || got[2].At < before-100 ||
		got[1] != (Record{At: 400, Kind: Sent, Task: 1, Value: 2, Slot: 3, Seq: 4}) {
		t.Errorf("records = %+v", got)
	}
}

func TestObserveLeavesOutOnlyWhatCannotBeAStepBack(t *testing.T) {
	dir := t.TempDir()
	observe := func(versions ...addr.Revision) {
		w := open(t, dir)
		w.Settle(10)
		for _, version := range versions {
			w.Observe(addr.Mapping{ID: 1, Version: version})
		}
	}
	observe(5, 20, 20, 30)
	observe(5) // the next life must remember 30
	var got []uint64
	for _, r := range read(t, dir, 0) {
		if r.Kind == Mapped {
			got = append(got, r.Value)
		}
	}
	if !slices.Equal(got, []uint64{20, 30, 5}) {
		t.Errorf("versions = %v", got)
	}
}

func TestJournalSurvivesSIGKILL(t *testing.T) {
	const variable, confirmed = "PERCH_TEST_JOURNAL", 5000
	if dir := os.Getenv(variable); dir != "" {
		w := open(t, dir)
		for seq := range uint32(1 << 20) {
			if w.Append(Record{Kind: Sent, Seq: seq + 1}); seq == confirmed {
				_, _ = os.Stdout.WriteString("!")
			}
		}
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dir)
	_, inErr := child.StdinPipe()
	out, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr, child.Start()); err != nil {
		t.Fatal(err)
	}
	_, readErr := out.Read(make([]byte, 1))
	if err := errors.Join(readErr, child.Process.Kill()); err != nil || child.Wait() == nil {
		t.Fatal("the writer was not killed:", err)
	}
	got := read(t, dir, 0)
	if len(got) <= confirmed || got[len(got)-1].Seq != uint32(len(got)-1) {
		t.Errorf("%d records survived", len(got))
	}
}

func TestAppendDoesNotAllocate(t *testing.T) {
	w := open(t, t.TempDir())
	if n := testing.AllocsPerRun(1000, func() { w.Append(Record{Kind: Sent}) }); n != 0 {
		t.Errorf("%v allocations for a record", n)
	}
}

func sample(tb testing.TB) []byte {
	w := open(tb, tb.TempDir())
	w.Append(Record{Kind: Echoed, Task: 9, Slot: 1, Seq: 2})
	return slices.Clone(w.mapping[:headerSize+2*recordSize])
}

func TestDamageIsAnError(t *testing.T) {
	good := sample(t)
	flip := func(at int) []byte {
		b := slices.Clone(good)
		b[at] ^= 1
		return b
	}
	for at := headerSize; at < len(good); at++ {
		if _, err := readRecords(bytes.NewReader(flip(at)), 0); err == nil {
			t.Errorf("a flipped bit in byte %d went unnoticed", at)
		}
	}
	for want, b := range map[string][]byte{"not a journal": flip(0), "did not fit": flip(16), "record 1": good[:len(good)-1]} {
		if _, err := readRecords(bytes.NewReader(b), 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error = %v, want %q", err, want)
		}
	}
}

func FuzzReadRecords(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, _ := readRecords(bytes.NewReader(data), 0); len(records)*recordSize > len(data) {
			t.Fatalf("%d records from %d bytes", len(records), len(data))
		}
	})
}

func TestAppendsMayOverlapAndOneThatIsCutShortIsLeftOut(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	w.header.count++ // begun, and never finished
	const writers, each = 4, 3 * stretch
	var all sync.WaitGroup
	for slot := range uint32(writers) {
		all.Go(func() {
			for seq := range uint32(each) {
				w.Append(Record{Kind: Sent, Slot: slot, Seq: seq})
			}
		})
	}
	all.Wait()
	var next [writers]uint32
	got := read(t, dir, 0)[1:]
	for _, r := range got {
		if r.Kind != Sent || r.Seq != next[r.Slot] {
			t.Fatalf("%+v came in place of %d", r, next[r.Slot])
		}
		next[r.Slot]++
	}
	if len(got) != writers*each {
		t.Errorf("%d records", len(got))
	}
}

func TestAPageOfZerosIsDamage(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	for range 3 * pageRecords {
		w.Append(Record{Kind: Sent})
	}
	clear(w.records[pageRecords:][:pageRecords])
	if _, err := ReadDir(dir, 0); err == nil {
		t.Error("lost records passed for ones that a kill cut short")
	}
}
