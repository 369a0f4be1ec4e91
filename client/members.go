package client

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
)

// Replicas returns the store's members as a replica last listed them, or as
// configured until one has.
func (c *Client) Replicas() []addr.Locator {
	t := c.leaders
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.members == nil {
		return slices.Clone(t.cfg.Cluster.Replicas)
	}
	return slices.Sorted(slices.Values(t.members))
}

// A listening connection takes the members from each answer, so that a client
// outlives all the replicas that it was configured with.
type listening struct {
	*rpc.Client
	tracker *tracker
	at      addr.Locator
}

func (l listening) Do(req *http.Request) (*http.Response, error) {
	response, err := l.Client.Do(req)
	if err == nil {
		l.tracker.hearMembers(l.at, response.Header.Get(rpc.ReplicasHeader))
	}
	return response, err
}

func (t *tracker) hearMembers(from addr.Locator, list string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if list == "" || list == t.listed {
		return
	}
	leads := t.view.leader != nil && t.view.leader.locator == from
	if t.members != nil && !leads && !slices.Contains(t.members, from) {
		return // it may never have heard that it was removed
	}
	members := each(strings.Split(list, ","), locatorFrom)
	if len(members) <= 2*cluster.MaxReplicas && !slices.Contains(members, 0) {
		t.listed, t.members = list, shuffled(members)
	}
}

// relist takes up the replicas that the cluster's directory has come to list, as after a restore elsewhere.
func (t *tracker) relist() {
	listed, err := t.cfg.Cluster.NewlyListed()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil && t.trouble == nil {
		t.trouble = err
	}
	for _, at := range shuffled(listed) {
		if !slices.Contains(t.configured, at) {
			t.configured = append(t.configured, at)
		}
	}
}

func shuffled(all []addr.Locator) []addr.Locator {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// unpolled returns a replica that is worth polling and is not yet, or 0. The
// configured ones stay worth it, since a store may be restored onto them.
func (t *tracker) unpolled(polled []addr.Locator) addr.Locator {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, at := range slices.Concat(t.members, t.configured) {
		if !slices.Contains(polled, at) {
			return at
		}
	}
	return 0
}

// witness returns a replica that could name the leader's successor, if possible one that needs no handshake.
// It returns 0 if no leader is known.
func (t *tracker) witness() (witness addr.Locator) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, at := range t.members {
		if t.view.leader == nil || at == t.view.leader.locator {
			continue
		}
		if r := t.replicas[at]; r != nil && r.conn.Connected() {
			return at
		}
		witness = cmp.Or(witness, at)
	}
	return witness
}
