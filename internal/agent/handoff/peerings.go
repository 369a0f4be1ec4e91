package handoff

import "perch.example/perch/internal/mapping/peering"

// patchPeerings obeys OpPeerings.
func (k *Keeper) patchPeerings(args []byte) {
	patch, err := peering.DecodePatch(args)
	if err != nil { // it may have ended any of them
		k.cfg.Logger.Error("cannot read a change of peerings, and so ends them all", "error", err)
		k.setPeerings(peering.Set{})
		return
	}
	k.setPeerings(k.peerings.With(patch))
}

func (k *Keeper) setPeerings(s peering.Set) {
	k.peerings = s
	k.cfg.Path.SetPeerings(s)
}
