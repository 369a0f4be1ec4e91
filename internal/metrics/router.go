package metrics

import (
	"fmt"

	"perch.example/perch/internal/router"
)

// Router shows a router. It is ready while it trusts its table.
func Router(r *router.Router) Node { return routerNode{r} }

type routerNode struct{ router *router.Router }

func (n routerNode) Ready() error {
	if st := n.router.Stats(); !st.Ready {
		return fmt.Errorf("the router is %v at revision %d", st.Mode, st.Applied)
	}
	return nil
}

func (n routerNode) collect(s sink) {
	st := n.router.Stats()
	d := st.Dropped
	s.socket(st.Stats, socketDrops(st.Stats, map[string]uint64{
		"fenced_source": d.Fenced, "task_gone": d.Nowhere, "unissued": d.Unissued, "missed": d.Missed, "lookup": d.Lookups, "unexpected": d.Unexpected,
	}))
	s.gauge("router_revision", "The revision of the router's table.", float64(st.Applied))
	s.gauge("router_lag_revisions", "Revisions that the router knows of and has not applied.", float64(st.Lag))
	s.gauge("router_stranded", "1 while the router forwards by a table that it cannot vouch for.", oneIf(st.Mode == router.Stranded))
	s.gauge("router_mappings", "Tasks in the table.", float64(st.Mappings))
	s.gauge("router_held_packets", "Packets that wait for the table to change.", float64(st.Holding))
	s.counter("router_forwarded_packets", "Packets sent on to a host.", st.Forwarded)
	s.counter("router_relayed_packets", "Packets passed to another router while this one was not serving.", st.Relayed)
	s.counter("router_hold_overflows", "Packets that would have waited, had there been room.", st.HoldFull)
	s.counter("router_lookups", "Lookups answered.", st.Lookups)
	s.counters("router_redirects", "Redirects sent, or shed under overload.", "result", map[string]uint64{"sent": st.Hints, "shed": st.HintsShed})
	s.counter("router_bulletins", "Bulletins sent.", st.Bulletins.Sent)
	s.counter("router_bulletins_resent", "Bulletins sent again to hosts that found a gap.", st.Bulletins.Resent)
	s.gauge("router_hosts", "Hosts that the router sends bulletins to.", float64(st.Bulletins.Hosts))
	s.gauge("router_subscribed_hosts", "Of those, the ones that are sent only news of the tasks in their caches.", float64(st.Bulletins.Subscribed))
	s.counter("router_snapshots", "Whole tables fetched.", st.Snapshots)
	s.counter("router_feeds_lost", "Feeds that broke, fell silent or could not be opened.", st.SourcesLost)
	s.counter("router_detoured_changes", "Changes that came by way of a host, while the router was cut off from its sources.", st.Detoured)
	s.counter("router_save_failures", "Failures to save the table to disk.", st.SaveFailures)
}
