package kernelstate

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

// madeUp returns a snapshot of a kernel whose process has the given members, each of one word.
func madeUp(t *testing.T, fields []field, values ...uint64) *Snapshot {
	l := &layout{name: "process", fields: slices.Clone(fields)}
	record := []byte{1}
	for i, value := range values {
		l.fields[i].At = place{64 * uint32(i), 64}
		l.words[settledStream] = append(l.words[settledStream], maskedWord{})
		record = binary.LittleEndian.AppendUint64(record, value)
	}
	described, err := newSchema([]*layout{l})
	check(t, err)
	s := &Snapshot{id: 1, schema: described, entries: []entry{{data: [streams][]byte{append(record, 0)}}}}
	received, err := Decode(s.Encode(nil, nil), nil)
	check(t, err)
	return received
}

func TestKernelsAreComparedByName(t *testing.T) {
	a, b, c, usuallyOne := field{Name: "a"}, field{Name: "b"}, field{Name: "c"}, field{Name: "c", Usual: 1}
	source := madeUp(t, []field{a, b}, 1, 2)
	for name, row := range map[string]struct {
		other *Snapshot
		want  []string
	}{
		"another order":                {madeUp(t, []field{b, a}, 2, 1), nil},
		"the same bytes":               {madeUp(t, []field{b, a}, 1, 2), []string{"process.a", "process.b"}},
		"a new member that is zero":    {madeUp(t, []field{c, a, b}, 0, 1, 2), nil},
		"a new member that is set":     {madeUp(t, []field{c, a, b}, 1, 1, 2), []string{"process.c"}},
		"a new member as it is usual":  {madeUp(t, []field{usuallyOne, a, b}, 1, 1, 2), nil},
		"a new member that is unusual": {madeUp(t, []field{usuallyOne, a, b}, 0, 1, 2), []string{"process.c"}},
	} {
		for _, found := range [][]Difference{Compare(source, row.other, Frozen), Compare(row.other, source, Frozen)} {
			var paths []string
			for _, d := range found {
				paths = append(paths, d.Path())
			}
			slices.Sort(paths)
			if !slices.Equal(paths, row.want) {
				t.Errorf("%s: got %v, want %v", name, paths, row.want)
			}
		}
	}
}

func TestOnlyChangesAreSentAgain(t *testing.T) {
	s := startWithEverything(t, t.TempDir())
	s.stop()
	var first, second Snapshot
	check(t, s.reader.Take(s.pid, &first, Options{}))
	check(t, s.reader.Take(s.pid, &second, Options{}))
	received, err := Decode(first.Encode(nil, nil), nil)
	check(t, err)
	message := second.Encode(nil, &first)
	if len(message) > 40 {
		t.Errorf("no change takes %d bytes", len(message))
	}
	again, err := Decode(message, received)
	check(t, err)
	if found := Compare(&second, again, Frozen); len(found) > 0 {
		t.Error("it changed on the way:", listing(found))
	}
	for _, wrong := range []*Snapshot{nil, again} {
		if _, err := Decode(message, wrong); err == nil {
			t.Error("changes were applied to the wrong snapshot")
		}
	}
}

// The checksum is mended after the damage, so that the rest of the decoder and the comparison meet it.
func TestDamageIsRefusedOrCompared(t *testing.T) {
	whole := startWithEverything(t, t.TempDir()).snapshot()
	empty := &Snapshot{id: 1, schema: whole.schema}
	message := whole.Encode(nil, empty)
	random, noticed := rand.New(rand.NewPCG(1, 2)), 0
	const tries = 300
	for range tries {
		damaged := slices.Clone(message)
		end := len(damaged) - crc32.Size
		damaged[random.IntN(end)] ^= 1 << random.IntN(8)
		if _, err := Decode(damaged, empty); err == nil {
			t.Fatal("a wrong checksum was accepted")
		}
		binary.LittleEndian.PutUint32(damaged[end:], crc32.Checksum(damaged[:end], castagnoli))
		if got, err := Decode(damaged, empty); err != nil || len(Compare(whole, got, Frozen)) > 0 {
			noticed++
		}
	}
	if noticed < tries/2 { // Some bits of a record belong to no member.
		t.Errorf("only %d of %d were noticed", noticed, tries)
	}
}
