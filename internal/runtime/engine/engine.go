// Package engine makes a moved container an ordinary one of the target's runtime, and removes it from the source's.
// Here an engine is containerd, Podman or kubelet. The engines that carry processes are in packages standby and criu.
//
// Its [Mover] runs in the agent, around the mover that carries processes and files. Before the freeze it copies the
// runtime's records of all the containers in the task's network namespace. The target's runtime creates them, with
// stand-ins of package wrapper for their processes. After the move it clears away whichever copy lost.
//
// All that it must remember is in the notes of package transit, so its next process, or boot, carries on from any point.
package engine

import (
	"context"

	"perch.example/perch/internal/runtime/engine/containerd"
	"perch.example/perch/internal/runtime/engine/kubelet"
	"perch.example/perch/internal/runtime/engine/podman"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// An Engine is one machine's container runtime.
type Engine interface {
	// Describe completes a note that names only its containers. It changes nothing, and fails if they cannot leave.
	Describe(ctx context.Context, n *transit.Note) (transit.Facts, error)
	// Export returns their records, for JSON. The note has been saved.
	Export(ctx context.Context, n *transit.Note) (records any, err error)

	// Names lists what the runtime has of one kind of [transit.Need].
	Names(ctx context.Context, kind string) ([]string, error)
	// Prepare fails if a name is taken here, and pulls missing images. It leaves nothing to undo.
	Prepare(ctx context.Context, n *transit.Note, records []byte) error
	// Import creates the containers and starts their stand-ins. It calls save when it has changed the note.
	Import(ctx context.Context, n *transit.Note, records []byte, save func() error) error

	// Stop ends the containers as their owner would, and clears Spared for each. It signals none if one has ended.
	// Start starts those that neither run nor are Spared.
	Stop(ctx context.Context, n *transit.Note) error
	Start(ctx context.Context, n *transit.Note) error

	// Settle tells the runtime what it could not know before the containers ran.
	Settle(ctx context.Context, n *transit.Note) error
	// Exists reports whether the runtime still has any of them.
	Exists(ctx context.Context, n *transit.Note) (bool, error)
	// Remove removes whatever there is of them, with their own volumes, and nothing of another's.
	Remove(ctx context.Context, n *transit.Note) error
}

func (m *Mover) installed(name transit.Engine, turn *turn) Engine {
	switch name {
	case transit.Podman:
		return podman.Engine(func(ctx context.Context, args ...string) ([]byte, error) { return m.run(ctx, turn, "podman", args) })
	case transit.Kubelet:
		return kubelet.Engine{Machine: m.Machine}
	}
	return containerd.Engine{LogDir: m.LogDir}
}

// describe returns the note that a task would leave with, or nil if it has no engine.
func (m *Mover) describe(ctx context.Context, turn *turn, t mover.Task) (*transit.Note, transit.Facts, error) {
	records, err := wrapper.InNetwork(t.NetNS)
	if len(records) == 0 {
		return nil, transit.Facts{}, err
	}
	a, err := m.Machine.Find(t.ID)
	if err != nil {
		return nil, transit.Facts{}, err
	}
	n := &transit.Note{Stage: transit.Leaving, Network: a.Network, Attached: a.Container, Device: a.Device, Allocated: a.Allocated}
	m.own(n, t)
	for _, r := range records {
		n.Containers = append(n.Containers, transit.Container{Ref: r.Ref})
		if r.Pod != nil {
			n.PodUID = r.Pod.UID
		}
	}
	if err := n.Check(); err != nil {
		return n, transit.Facts{}, err
	}
	facts, err := m.engine(n.Engine(), turn).Describe(ctx, n)
	return n, facts, err
}

// own makes a note that of this machine's copy.
func (m *Mover) own(n *transit.Note, t mover.Task) {
	n.Token, n.Task, n.Epoch, n.Agent, n.Cold = t.Token, t.ID, t.Epoch, t.Agent, t.Cold
	n.Machine, n.Current = m.Machine.Dir(), true
}
