package cluster

import (
	"slices"
	"testing"

	"perch.example/perch/internal/wire"
)

func TestAHostThatMissedManyKeysCanStillBeFenced(t *testing.T) {
	for _, missed := range []struct{ rotations, revocations uint32 }{{0, 9}, {17, 0}, {20, 20}, {0, 1000}} {
		_, dir := written(t)
		at := func(generation uint32) *Cluster {
			c := load(t, dir)
			issuer, err := c.Issuer()
			check(t, err)
			check(t, c.Accept(issuer.Grant(wire.SettledAt(generation), nil)))
			return c
		}
		had, err := at(1).DatagramKeys()
		if check(t, err); len(at(1).DrawEarlierKeys()) > 0 {
			t.Error("a young cluster has earlier keys")
		}
		for _, stage := range slices.Repeat([]Stage{Add, Promote, Retire}, int(missed.rotations)) {
			check(t, RotateKey(dir, stage))
		}
		// The likelihood is at least 1 in 500 each time.
		for c, tries := at(1+missed.revocations), 0; !slices.Contains(c.DrawEarlierKeys(), had[0]); tries++ {
			if tries > 50_000 {
				t.Fatalf("the key is never tried after %+v", missed)
			}
		}
	}
}

func TestRetiredKeysOutlastTheirIDs(t *testing.T) {
	_, dir := written(t)
	var keys []Key
	for id := range uint8(distinctRetired) {
		keys = append(keys, newKey(distinctRetired-id))
	}
	check(t, replace(dir, file{keysFile, secret, formatKeys(keys[:1], keys[1:]...)}))
	for _, stage := range slices.Repeat([]Stage{Add, Promote, Retire}, 5) {
		check(t, RotateKey(dir, stage))
	}
	if retired := load(t, dir).keyring.Load().retired; !slices.Equal(retired[4:], keys) {
		t.Errorf("%d keys are left of %d", len(retired), len(keys)+4)
	}
}
