package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/roster"
)

var update = flag.Bool("update", false, "write the fixture of the present format")

type failer interface {
	Helper()
	Fatal(...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func entry(index, term uint64, data string) *pb.Entry {
	return &pb.Entry{Index: new(index), Term: new(term), Type: pb.EntryNormal.Enum(), Data: []byte(data)}
}

func equal(a, b []*pb.Entry) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.Entry) bool { return proto.Equal(x, y) })
}

func put(t failer, dir vfs.FS, name string, data []byte) {
	f, err := dir.Create(name)
	must(t, err)
	_, err = f.WriteAt(data, 0)
	must(t, errors.Join(err, f.Close()))
}

func get(t failer, dir vfs.FS, name string) []byte {
	data, err := vfs.ReadFile(dir, name)
	must(t, err)
	return data
}

var (
	sampleBase = Snapshot{ID: 5, Era: 9, Index: 10, Term: 2, Digest: 77,
		Roster: roster.Roster{{ID: 1, Address: 2, Voter: true}}, Adopted: []*pb.Entry{entry(9, 1, "adopted")}}
	sampleState   = State{ID: 1, Term: 3, Vote: 1, Commit: 11, Promise: 9}
	sampleEntries = []*pb.Entry{entry(11, 2, "a"), entry(12, 3, "c"), entry(13, 3, "d")}
)

// sample fills directories with a snapshot and four writes, and leaves them open.
func sample(t failer, data, runtime vfs.FS) *Writer {
	must(t, Create(data, "", sampleBase, func(w io.Writer) error { _, err := io.WriteString(w, "machine"); return err }))
	w, found, err := Open(data, runtime, "boot", "")
	must(t, err)
	must(t, w.Rewrite(found.Base, sampleState, nil))
	must(t, w.Append(sampleState, []*pb.Entry{sampleEntries[0], entry(12, 2, "b")}))
	must(t, w.Append(sampleState, sampleEntries[1:2]))
	must(t, w.Append(sampleState, sampleEntries[2:]))
	return w
}

func open(t failer, data, runtime *vfs.Mem, boot string) Found {
	_, found, err := Open(data.Clone(), runtime.Clone(), boot, "")
	must(t, err)
	return found
}

// Every later release must open testdata/v1.
func TestFixtureOpens(t *testing.T) {
	fixture := vfs.Dir("testdata/v1")
	if *update {
		must(t, sample(t, fixture, &vfs.Mem{}).Close())
	}
	log, err := ReadLog(fixture)
	must(t, errors.Join(err, log.Damage))
	base, err := CheckSnapshot(fixture, log.Snapshot)
	must(t, err)
	var machine []byte
	must(t, base.Load(fixture, func(r io.Reader) (err error) { machine, err = io.ReadAll(r); return err }))
	if log.State != sampleState || !equal(log.Entries, sampleEntries) || !bytes.Equal(base.header(), sampleBase.header()) || string(machine) != "machine" {
		t.Fatalf("read %+v, %+v and %q", log, base, machine)
	}
}

// Whenever the power goes, the log is as the last call that returned left it, or as
// the call that was running would have.
func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := &vfs.Mem{}
		var observed []*pb.Entry
		w := sample(t, Observe(data, func(entries []*pb.Entry) { observed = append(observed, entries...) }), &vfs.Mem{})
		data.Fail(rapid.IntRange(0, 30).Draw(t, "changes"), syscall.EIO)
		synced, next := sampleEntries, sampleEntries
		for term := uint64(4); ; term++ {
			keep := rapid.IntRange(1, len(synced)).Draw(t, "keep")
			next = slices.Clone(synced[:keep])
			for range rapid.IntRange(1, 3).Draw(t, "entries") {
				size := rapid.SampledFrom([]int{1, 1, 1, 100, 100, 100, 100, rewriteFrame}).Draw(t, "size")
				next = append(next, entry(uint64(11+len(next)), term, strings.Repeat("x", size)))
			}
			write := func() error { return w.Append(sampleState, next[keep:]) }
			if rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
				write = func() error { return w.Rewrite(sampleBase, sampleState, next) }
			}
			observed = nil
			if write() != nil {
				if len(observed) > 0 {
					t.Fatal("entries were observed that were not synced")
				}
				break
			}
			if synced = next; !equal(observed[len(observed)-len(next[keep:]):], next[keep:]) {
				t.Fatal("synced entries were not observed")
			}
		}
		found := open(t, data.PowerLoss(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))), &vfs.Mem{}, "next boot")
		if found.Damage != nil || !equal(found.Entries, synced) && !equal(found.Entries, next) {
			t.Fatalf("found %d entries and %v, want %d or %d", len(found.Entries), found.Damage, len(synced), len(next))
		}
	})
}

func TestNoChangedByteGoesUnnoticed(t *testing.T) {
	data, runtime := &vfs.Mem{}, &vfs.Mem{}
	sample(t, data, runtime)
	lastWrite := len(batch{1, sampleState, sampleEntries[2:]}.append(nil))
	for _, name := range []string{logFile, sampleBase.ID.String()} {
		good := get(t, data, name)
		for i := range good {
			flipped, spoiled := bytes.Clone(good), data.Clone()
			flipped[i] ^= 0x10
			put(t, spoiled, name, flipped)
			// Only the mark can tell damage to the last write from a write that was cut off.
			found := open(t, spoiled, runtime, "boot")
			if found.Proven || found.Damage == nil && (name != logFile || i < len(good)-lastWrite || !found.Behind) {
				t.Fatalf("%s with byte %d changed gives %+v", name, i, found)
			}
			put(t, spoiled, name, good[:i])
			if found := open(t, spoiled, runtime, "boot"); found.Proven {
				t.Fatalf("%s cut to %d bytes is proven", name, i)
			}
		}
	}
}

func TestPaddedLogSeldomGrowsAndHidesNoDamage(t *testing.T) {
	data, runtime := &vfs.Mem{}, &vfs.Mem{}
	w := sample(t, data, runtime)
	want, sizes := slices.Clone(sampleEntries), make(map[int]bool)
	for range 1000 {
		want = append(want, entry(uint64(11+len(want)), 3, strings.Repeat("x", 100)))
		must(t, w.Append(sampleState, want[len(want)-1:]))
		if w.size > padFrom {
			sizes[len(get(t, data, logFile))] = true
		}
	}
	if found := open(t, data, runtime, "boot"); !found.Proven || !equal(found.Entries, want) || len(sizes) > 25 {
		t.Fatalf("found %d of %d entries, proven %v, in a file that had %d sizes", len(found.Entries), len(want), found.Proven, len(sizes))
	}
	good := get(t, data, logFile)
	for _, back := range []int64{1, 200, 5000} {
		spoiled, flipped := data.Clone(), bytes.Clone(good)
		flipped[w.size-back] ^= 0x10
		put(t, spoiled, logFile, flipped)
		if found := open(t, spoiled, runtime, "boot"); found.Proven || !found.Behind || (found.Damage == nil) != (back == 1) {
			t.Fatalf("a change %d bytes before the padding gives %v, proven %v", back, found.Damage, found.Proven)
		}
	}
}

func TestDamagedFilesAreSetAside(t *testing.T) {
	data := &vfs.Mem{}
	sample(t, data, &vfs.Mem{})
	snapshot := get(t, data, sampleBase.ID.String())
	put(t, data, logFile, []byte("rubbish"))
	if err := Create(data, "", sampleBase, nil); !errors.Is(err, ErrExists) {
		t.Fatalf("Create over a damaged log gives %v", err)
	}
	w, found, err := Open(data, &vfs.Mem{}, "boot", "")
	must(t, err)
	must(t, w.Rewrite(found.Base, State{ID: 2}, nil))
	if string(get(t, data, "damaged.log")) != "rubbish" || !bytes.Equal(get(t, data, damagedPrefix+sampleBase.ID.String()), snapshot) {
		t.Fatal("the old files were not kept")
	}
}

func TestOnlySnapshotsAreRemoved(t *testing.T) {
	data := &vfs.Mem{}
	sample(t, data, &vfs.Mem{})
	snapshot, want := get(t, data, sampleBase.ID.String()), []string{logFile, sampleBase.ID.String()}
	for i, size := range []int{0, frameHeader + 3, len(snapshot)} {
		put(t, data, SnapshotID(100+i).String(), snapshot[:size])
	}
	backup := []byte("perchbackup\x01\x0cthe cluster, and more")
	for name, content := range map[string][]byte{
		"snapshot-monday.db": backup, "snapshot-2027010612000000": backup, "snapshot-1": snapshot, sampleBase.ID.String() + ".copy": snapshot,
	} {
		put(t, data, name, content)
		want = append(want, name)
	}
	_, _, err := Open(data, &vfs.Mem{}, "boot", "")
	must(t, err)
	if got, _ := data.List(); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Fatalf("the directory has %v", got)
	}
}

func TestAWriteToALogThatWasEmptiedFails(t *testing.T) {
	data := vfs.Dir(t.TempDir())
	w := sample(t, data, &vfs.Mem{})
	defer func() { must(t, w.Close()) }()
	put(t, data, logFile, nil)
	if w.Append(sampleState, nil) == nil {
		t.Fatal("it succeeded")
	}
}

func TestLaterVersionIsLeftAlone(t *testing.T) {
	data := &vfs.Mem{}
	later := appendFrame(nil, func(b []byte) []byte { return append(append(b, logMagic...), version+1) })
	put(t, data, logFile, later)
	if _, _, err := Open(data, &vfs.Mem{}, "boot", ""); err == nil || !strings.Contains(err.Error(), "version 2") || !bytes.Equal(get(t, data, logFile), later) {
		t.Fatalf("got %v", err)
	}
}

func TestMarkProvesOnlyTheCurrentDisk(t *testing.T) {
	data, runtime := &vfs.Mem{}, &vfs.Mem{}
	w := sample(t, data, runtime)
	old := data.Clone()
	must(t, w.Append(sampleState, nil))
	for _, c := range []struct {
		name           string
		found          Found
		proven, behind bool
	}{
		{"crash", open(t, data, runtime, "boot"), true, false},
		{"old disk", open(t, old, runtime, "boot"), false, true},
		{"empty disk", open(t, &vfs.Mem{}, runtime, "boot"), false, true},
		{"no mark", open(t, data, &vfs.Mem{}, "boot"), false, false},
		{"mark of another boot", open(t, data, runtime, "next boot"), false, false},
	} {
		if c.found.Proven != c.proven || c.found.Behind != c.behind {
			t.Errorf("%s: proven %t, behind %t", c.name, c.found.Proven, c.found.Behind)
		}
	}
}

// A write that was cut off before its mark must not pass for the write that took its place.
func TestMarkRejectsAFork(t *testing.T) {
	data, runtime := &vfs.Mem{}, &vfs.Mem{}
	w := sample(t, data, runtime)
	before, markBefore := data.Clone(), runtime.Clone()
	must(t, w.Append(sampleState, []*pb.Entry{entry(14, 3, "never acknowledged")}))
	w, found, err := Open(before, markBefore, "boot", "")
	if must(t, err); !found.Proven {
		t.Fatal("the disk that matches its mark is not proven")
	}
	must(t, w.Rewrite(found.Base, found.State, append(found.Entries, entry(14, 4, "acknowledged"))))
	if open(t, data, markBefore, "boot").Proven {
		t.Fatal("the other branch is proven")
	}
}

// The fuzzers get their checksums mended, or they would never pass the first one.

func FuzzLog(f *testing.F) {
	data := &vfs.Mem{}
	sample(f, data, &vfs.Mem{})
	frame := batch{1, sampleState, sampleEntries}.append(nil)
	f.Add([]byte{5, 10}, frame[frameHeader:], frame[frameHeader:], get(f, data, logFile))
	f.Fuzz(func(t *testing.T, head, first, second, raw []byte) {
		framed := appendHead(nil, logMagic, func(b []byte) []byte { return append(b, head...) })
		for _, payload := range [][]byte{first, second} {
			framed = appendFrame(framed, func(b []byte) []byte { return append(b, payload...) })
		}
		for _, file := range [][]byte{raw, framed, append(framed, raw...)} {
			log, _ := parseLog(file)
			for i, e := range log.Entries {
				if e.GetIndex() != log.After+1+uint64(i) {
					t.Fatalf("entry %d after %d has index %d", i, log.After, e.GetIndex())
				}
			}
			if c := log.State.Commit; c < log.After || c > log.After+uint64(len(log.Entries)) {
				t.Fatalf("commit index %d is outside the log", c)
			}
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	header := sampleBase.header()
	f.Add(header[frameHeader+len(snapshotMagic)+1:], []byte("machine"))
	f.Add([]byte{}, header)
	f.Fuzz(func(t *testing.T, head, machine []byte) {
		dir := &vfs.Mem{}
		put(t, dir, SnapshotID(1).String(), machine)
		_, _ = CheckSnapshot(dir, 1)
		file := append(appendHead(nil, snapshotMagic, func(b []byte) []byte { return append(b, head...) }), machine...)
		put(t, dir, SnapshotID(1).String(), binary.LittleEndian.AppendUint32(file, checksum(file)))
		s, err := CheckSnapshot(dir, 1)
		if errors.Is(err, ErrDamaged) {
			return
		}
		var got []byte
		must(t, errors.Join(err, s.Load(dir, func(r io.Reader) (err error) { got, err = io.ReadAll(r); return err })))
		if !bytes.Equal(got, machine) {
			t.Fatalf("loaded %x, want %x", got, machine)
		}
	})
}

func FuzzMark(f *testing.F) {
	f.Add(mark{"boot", 1, 2, 3}.encode()[frameHeader:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, ok := parseMark(appendFrame(nil, func(b []byte) []byte { return append(b, payload...) })); ok {
			if again, ok := parseMark(m.encode()); !ok || again != m {
				t.Fatalf("%v comes back as %v", m, again)
			}
		}
	})
}
