// Package routernode has the metrics and the readiness of a router.
package routernode

import (
	"fmt"

	"perch.example/perch/internal/node/metrics"
	"perch.example/perch/internal/router"
)

// New shows a router. It is ready while it trusts its table, and its datagrams pass.
func New(r *router.Router) metrics.Node { return node{r} }

type node struct{ router *router.Router }

func (n node) Ready() error {
	switch st := n.router.Stats(); {
	case st.Isolated:
		return fmt.Errorf("the router is %v, and no replica or router answers its datagrams; if they run, check firewalls and keys.yaml", st.Mode)
	case !st.Ready:
		return fmt.Errorf("the router is %v at revision %d", st.Mode, st.Applied)
	}
	return nil
}

func (n node) Report(s metrics.Sink) {
	st := n.router.Stats()
	d := st.Dropped
	s.Socket(st.Stats, st.Drops(map[string]uint64{
		"fenced_source": d.Fenced, "task_gone": d.Nowhere, "unissued": d.Unissued, "missed": d.Missed, "lookup": d.Lookups, "unexpected": d.Unexpected,
	}))
	s.Gauge("router_revision", "The revision of the router's table.", float64(st.Applied))
	s.Gauge("router_lag_revisions", "Revisions that the router knows of and has not applied.", float64(st.Lag))
	s.Gauge("router_stranded", "1 while the router forwards by a table that it cannot vouch for.", metrics.OneIf(st.Mode == router.Stranded))
	s.Gauge("router_mappings", "Tasks in the table.", float64(st.Mappings))
	s.Gauge("router_gateways", "Gateways that the router hears.", float64(st.Gateways))
	s.Gauge("router_names", "Tasks that have a name.", float64(st.Names))
	s.Gauge("router_held_packets", "Packets that wait for the table to change.", float64(st.Holding))
	s.Counter("router_forwarded_packets", "Packets sent on to a host.", st.Forwarded)
	s.Counter("router_relayed_packets", "Packets passed to another router while this one was not serving.", st.Relayed)
	s.Counter("router_hold_overflows", "Packets that would have waited, had there been room.", st.HoldFull)
	s.Counter("router_lookups", "Lookups answered.", st.Lookups)
	s.Counters("router_redirects", "Redirects sent, or shed under overload.", "result", map[string]uint64{"sent": st.Hints, "shed": st.HintsShed})
	s.Counters("router_dns_questions", "DNS questions from tasks and outside clients.", "result", st.DNS.Questions)
	s.Counter("router_dns_upstream_failures", "Questions about outside names that found no room, or that no upstream answered.", st.DNS.UpstreamFailures)
	s.Counter("router_bulletins", "Bulletins sent.", st.Bulletins.Sent)
	s.Counter("router_bulletins_resent", "Bulletins sent again to hosts that found a gap.", st.Bulletins.Resent)
	s.Gauge("router_hosts", "Hosts that the router sends bulletins to.", float64(st.Bulletins.Hosts))
	s.Gauge("router_subscribed_hosts", "Of those, the ones that are sent only news of the tasks in their caches.", float64(st.Bulletins.Subscribed))
	s.Counter("router_snapshots", "Whole tables fetched.", st.Snapshots)
	s.Counter("router_feeds_lost", "Feeds that broke, fell silent or could not be opened.", st.SourcesLost)
	s.Counter("router_detoured_changes", "Changes that came by way of a host, while the router was cut off from its sources.", st.Detoured)
	s.Gauge("router_backup_age_seconds", "How long it is since the continuous backup was known to hold every commit.", st.BackupAge.Seconds())
	s.Counter("router_save_failures", "Failures to save the table to disk.", st.SaveFailures)
}
