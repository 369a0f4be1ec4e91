package ownership

import (
	"context"
	"errors"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
)

// maxDismissed keeps repeated DELs from piling up marks once an agent has run. Those of a reboot come first.
const maxDismissed = 512

// Dismiss leaves a container that has no record to the agents at addresses where none has run since the boot.
func (m Tasks) Dismiss(o netns.Owner) error {
	agents, err1 := m.Agents()
	marks, err2 := m.Dismissals().List()
	if err := errors.Join(err1, err2); err != nil || slices.Contains(marks, o) || len(agents) > 0 && len(marks) >= maxDismissed {
		return err
	}
	for _, agent := range agents { // if it looked later, it could delete a task that a move has lost meanwhile
		if err := m.HeededBy(agent).Add(o); err != nil {
			return err
		}
	}
	return m.Dismissals().Add(o)
}

// ReleaseDismissed deletes the tasks at an agent's address whose containers have had a DEL that could not.
func (m Tasks) ReleaseDismissed(ctx context.Context, keys *cluster.Cluster, agent addr.Locator) error {
	owners, err := m.unheeded(agent)
	if len(owners) == 0 {
		return err
	}
	dismissed := func(t client.OwnedTask) bool {
		still, _ := m.unheeded(agent) // or the task may be that of an ADD which has come since
		return slices.Contains(still, netns.Owner(t.Owner))
	}
	if err := CallStore(keys, agent, func(store *client.Client) error { return m.releaseOwned(ctx, store, "", dismissed) }); err != nil {
		return err
	}
	for _, o := range owners {
		err = errors.Join(err, m.HeededBy(agent).Add(o))
	}
	return err
}

func (m Tasks) unheeded(agent addr.Locator) ([]netns.Owner, error) {
	ours, err1 := m.Dismissals().List()
	anyones, err2 := records.AnyCluster.List()
	heeded, err3 := m.HeededBy(agent).List()
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(append(ours, anyones...), func(o netns.Owner) bool { return slices.Contains(heeded, o) }), nil
}

// clearDismissed precedes a container's ADD. An earlier container's task may hold its name, and no mark may outlast it.
func (m Tasks) clearDismissed(ctx context.Context, keys *cluster.Cluster, hosts []records.Host, o netns.Owner) error {
	if o == 0 {
		return nil
	}
	for _, h := range hosts {
		if err := m.ReleaseDismissed(ctx, keys, h.Agent); err != nil {
			return err
		}
	}
	err := errors.Join(m.Dismissals().Remove(o), records.AnyCluster.Remove(o))
	for _, h := range hosts {
		if err == nil {
			err = m.HeededBy(h.Agent).Remove(o)
		}
	}
	return err
}
