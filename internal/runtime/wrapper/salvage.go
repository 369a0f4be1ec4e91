package wrapper

import (
	"fmt"
	"os"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/salvage"
	"perch.example/perch/internal/runtime/transit"
)

// These are the wrapper's steps of package salvage. A failure of either must not prevent the call that it is part of.

// prepareSalvage drops what was kept of a container that is about to start. If an abort starts it, it sets SalvageLayer.
func (r *Record) prepareSalvage(config *specs.Spec) {
	if r.Engine != transit.Containerd || r.Pod != nil || config.Root == nil {
		return
	}
	restarting := inCold(r.Ref, transit.Restarting)
	if !restarting && salvage.Machine.IsEmpty() {
		return
	}
	layer, err := salvage.LayerAt(config.Root.Path)
	if layer != "" {
		err = salvage.Machine.Drop(r.Ref, layer)
	}
	if restarting {
		r.SalvageLayer = layer
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: cannot look after the kept files of container %s: %v\n", Name, r.ID, err)
	}
}

// salvageFiles is the last step in the deletion of a container's task. A client cannot remove its snapshot before that has ended.
func (r *Record) salvageFiles() {
	if r.SalvageLayer == "" {
		return
	}
	n, _ := transit.Machine.Of(r.Ref) // In case of doubt, the files are kept.
	if n != nil && n.Stage == transit.Gone {
		return
	}
	if err := salvage.Machine.Keep(r.Ref, r.SalvageLayer); err != nil {
		fmt.Fprintf(os.Stderr, "%s: cannot keep all the files of container %s: %v\n", Name, r.ID, err)
	}
}
