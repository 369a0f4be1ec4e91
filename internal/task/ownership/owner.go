package ownership

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/agentsock"
)

// probePatience is how long the store has to answer a call from an address that may not reach it. It outlasts an election.
const probePatience = 3 * time.Second

// ReleaseOwned deletes the tasks that the store has as created for containers of this machine, if gone says so.
// It spares those that have an attachment here, which is then another's.
func (m Tasks) ReleaseOwned(ctx context.Context, keys *cluster.Cluster, gone func(o netns.Owner, lost bool) bool) error {
	hosts, err := m.Ask(agentsock.Request{Op: agentsock.OpHello})
	if err != nil {
		return err
	}
	agents := make(map[netip.Addr]addr.Locator)
	for _, h := range hosts {
		agents[h.Agent.AddrPort().Addr()] = h.Agent
	}
	match := func(t client.OwnedTask) bool { return gone(netns.Owner(t.Owner), t.Lost) }
	callers := slices.Collect(maps.Values(agents))
	if len(callers) == 0 { // as just after a reboot
		addresses, err := machineAddresses()
		if err != nil {
			return err
		}
		callers = possibleAgents(addresses, func(from addr.Locator) bool {
			ctx, cancel := context.WithTimeout(ctx, probePatience)
			defer cancel()
			var owned []client.OwnedTask
			_ = CallStore(keys, from, func(store *client.Client) (err error) { // no agent listens where the store is out of reach
				owned, err = store.OwnedTasks(ctx)
				return err
			})
			return slices.ContainsFunc(owned, match)
		})
	}
	for _, agent := range callers {
		if agent == 0 {
			agent = m.Caller()
		}
		if err := CallStore(keys, agent, func(store *client.Client) error { return m.releaseOwned(ctx, store, "", match) }); err != nil {
			if agent == 0 && client.ReasonOf(err) == client.Denied && keys.Member().Name == "" { // no host has the route's address
				continue
			}
			return err
		}
	}
	return nil
}

// machineAddresses returns the IPv4 addresses of the interfaces that are up, but for 127.0.0.0/8.
func machineAddresses() (all []addr.Locator, err error) {
	interfaces, err := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp == 0 {
			continue
		}
		addresses, _ := i.Addrs() // it may have just gone
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && !prefix.Addr().IsLoopback() {
				if l, err := addr.LocatorFrom(netip.AddrPortFrom(prefix.Addr(), 1)); err == nil { // callers use no port
					all = append(all, l)
				}
			}
		}
	}
	return all, err
}

// possibleAgents returns the addresses to call from while no agent tells its own: zero, for which the route to the store
// picks one, and those of several for which the store has tasks.
func possibleAgents(addresses []addr.Locator, hasTasks func(addr.Locator) bool) []addr.Locator {
	found := make([]addr.Locator, len(addresses))
	var probes sync.WaitGroup
	for i, from := range addresses {
		probes.Go(func() {
			if len(addresses) > 1 && hasTasks(from) {
				found[i] = from
			}
		})
	}
	probes.Wait()
	return append([]addr.Locator{0}, slices.DeleteFunc(found, func(l addr.Locator) bool { return l == 0 })...)
}

// releaseOwned deletes the owned tasks that match, but for those that are attached under another token.
func (m Tasks) releaseOwned(ctx context.Context, store *client.Client, token string, match func(client.OwnedTask) bool) error {
	var tried []client.TaskRef
	for {
		owned, err := store.OwnedTasks(ctx)
		var refs []client.TaskRef
		for _, t := range owned {
			if !match(t) {
				continue
			}
			if now, err := m.Find(t.ID); errors.Is(err, netns.ErrNotAttached) || err == nil && now.Token == token {
				refs = append(refs, t.TaskRef)
			} else if err != nil {
				return err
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
