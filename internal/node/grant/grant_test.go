package grant

import (
	"slices"
	"testing"

	"perch.example/perch/internal/wire"
)

var seed = Seed{1}

// opens reports whether a node would open a datagram, which names its key only by id.
func opens(accepted []wire.Key, sealing wire.Key) bool {
	i := slices.IndexFunc(accepted, func(k wire.Key) bool { return k.ID == sealing.ID })
	return i >= 0 && accepted[i] == sealing
}

// No packet is lost, also while the files' keys are being replaced.
func TestNeighbouringStepsUnderstandEachOther(t *testing.T) {
	for _, id := range []uint8{1, 100, 255} {
		old, fresh := wire.Key{ID: id, Secret: [32]byte{1}}, wire.Key{ID: id%255 + 1, Secret: [32]byte{2}}
		for step := range wire.KeyStep(800) {
			a, b := seed.Grant(step, nil), seed.Grant(step+1, nil)
			if err := a.Check(); err != nil {
				t.Fatal(step, err)
			}
			behind, ahead := a.Keys([]wire.Key{old, fresh}), b.Keys([]wire.Key{fresh, old})
			if !opens(behind, ahead[0]) || !opens(ahead, behind[0]) || ahead[0].ID == 0 {
				t.Fatalf("with key %d, steps %d and %d share no key", id, step, step+1)
			}
		}
	}
}

func TestAnOldKeyOnlyFences(t *testing.T) {
	files := []wire.Key{{ID: 1, Secret: [32]byte{1}}}
	for generation := uint32(1); generation < 40; generation++ {
		now := seed.Grant(wire.SettledAt(generation), nil)
		for earlier := range generation {
			key := seed.Grant(wire.SettledAt(earlier), nil).Keys(files)[0]
			if opens(now.Keys(files), key) || opens(now.Retired(files, nil), key) != (generation-earlier <= keptGenerations) {
				t.Fatalf("generation %d mistakes the key of %d", generation, earlier)
			}
		}
	}
}

func TestOnlyTheSeedMakesAReceipt(t *testing.T) {
	receipt := seed.Grant(7, []byte("note")).Receipt
	if step, note, ok := seed.Open(receipt); step != 7 || string(note) != "note" || !ok {
		t.Fatal(step, note, ok)
	}
	if _, _, ok := (Seed{2}).Open(receipt); ok {
		t.Error("another seed opened it")
	}
	for i := range receipt {
		changed := slices.Clone(receipt)
		changed[i]++
		_, _, edited := seed.Open(changed)
		if _, _, cut := seed.Open(receipt[:i]); edited || cut {
			t.Errorf("byte %d does not count", i)
		}
	}
}
