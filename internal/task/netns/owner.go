package netns

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

// An Owner is the store's number for the container that a task was created for. It outlasts the records here, which
// end with the machine's boot or the host's incarnation. Its top bits stand for the network.
type Owner uint64

const containerBits = 40

// Owner returns 0 for an attachment that is no container's.
func (a Attachment) Owner() Owner {
	if a.Network == "" {
		return 0
	}
	sum := func(s string) Owner {
		b := sha256.Sum256([]byte(s))
		return Owner(binary.BigEndian.Uint64(b[:]))
	}
	return (sum(a.Network)|1)<<containerBits | sum(a.Container+"/"+a.Device)>>(64-containerBits)
}

// SameNetwork reports whether two containers are on one network.
func (o Owner) SameNetwork(other Owner) bool { return o>>containerBits == other>>containerBits }

// ReleaseOwned deletes the tasks that the store has as created for containers of this machine, if gone says so.
func (m *Machine) ReleaseOwned(ctx context.Context, keys *cluster.Cluster, gone func(o Owner, lost bool) bool) error {
	hosts, err := m.ask(Request{Op: OpHello})
	if err != nil {
		return err
	}
	agents := make(map[netip.Addr]addr.Locator)
	for _, h := range hosts {
		agents[h.Agent.AddrPort().Addr()] = h.Agent
	}
	if len(agents) == 0 { // as just after a reboot; the route to the store then picks the address
		agents[netip.Addr{}] = 0
	}
	for _, agent := range agents {
		if err := CallStore(keys, agent, func(store *client.Client) error { return releaseOwned(ctx, store, gone) }); err != nil {
			return err
		}
	}
	return nil
}

func releaseOwned(ctx context.Context, store *client.Client, gone func(Owner, bool) bool) error {
	var tried []client.TaskRef
	for {
		owned, err := store.OwnedTasks(ctx)
		var refs []client.TaskRef
		for _, t := range owned {
			if gone(Owner(t.Owner), t.Lost) {
				refs = append(refs, t.TaskRef)
			}
		}
		if len(refs) == 0 {
			return err
		}
		_, err = store.DeleteTasks(ctx, client.DeleteRequest{Tasks: refs})
		if client.ReasonOf(err) == client.Moving { // it is a scheduler's
			return nil
		}
		if !slices.Contains(overtaken, client.ReasonOf(err)) || slices.Equal(refs, tried) {
			return err
		}
		tried = refs
	}
}
