package cli

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func TestStatusNamesTheNodeAtFault(t *testing.T) {
	const router = addr.Locator(0x0a000009<<16 | 7410)
	sound := func() (all []client.Status) {
		for i, role := range []client.ReplicaRole{client.Leader, client.Follower} {
			all = append(all, client.Status{
				Replica: client.ReplicaStatus{Locator: addr.Locator(1 + i), Role: role, Leader: 1, Term: 1, CertificateEnd: time.Now().AddDate(1, 0, 0)},
				Routers: []client.RouterStatus{{Locator: router, Reachable: true, Serving: true}},
			})
		}
		return all
	}
	for want, spoil := range map[string]func([]client.Status){
		"datagrams of replica 0.0.0.0:1":   func(s []client.Status) { s[0].Replica.DatagramsBlocked, s[0].Routers[0].Reachable = true, false },
		"given no work: h2;":               func(s []client.Status) { s[0].UnreachableHosts, s[0].Unreachable = 1, []string{"h2"} },
		"certificate of replica 0.0.0.0:2": func(s []client.Status) { s[1].Replica.CertificateEnd = time.Now().Add(time.Hour) },
	} {
		statuses := sound()
		spoil(statuses)
		if h := assess(statuses); len(h.Problems) != 1 || !strings.Contains(h.Problems[0], want) {
			t.Errorf("want only %q, got %q", want, h.Problems)
		}
	}
}

func TestOnlyServersDecideWhetherServersAreWell(t *testing.T) {
	for _, census := range []client.Census{{Serving: true, SilentCount: 1}, {SilentCount: 1}} {
		h := assess([]client.Status{{
			Replica: client.ReplicaStatus{Locator: 1, Role: client.Leader, Leader: 1, Term: 1}, Census: &census,
			Routers: []client.RouterStatus{{Locator: 2, Reachable: true, Serving: true}},
		}})
		if h.OK || h.ServersOK != census.Serving {
			t.Errorf("with the census %+v: %+v", census, h)
		}
	}
}
