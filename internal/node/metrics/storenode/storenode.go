// Package storenode has the metrics and the readiness of a replica.
package storenode

import (
	"cmp"
	"context"
	"errors"

	"perch.example/perch/internal/node/metrics"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/schedule"
)

// New shows a replica. It is ready while it has caught up and follows a leader, or leads, its disk answers and its datagrams pass.
func New(s *store.Store) metrics.Node { return node{s} }

type node struct{ store *store.Store }

func (n node) Ready() error {
	h, err := n.store.Health(context.Background())
	switch {
	case err != nil:
		return err
	case !h.Serving || h.Leader == 0 || h.Waiting != "":
		return errors.New(cmp.Or(h.Waiting, "there is no leader"))
	case h.Blocked:
		return errors.New("no node answers this replica's datagrams; check firewalls and keys.yaml")
	case h.Rewound:
		return errors.New("the store was restored, and has yet to be reconciled with the hosts")
	}
	return nil
}

func (n node) Report(s metrics.Sink) {
	st := n.store.Stats()
	s.Socket(st.Datagrams, st.Datagrams.Drops(map[string]uint64{"inbox_full": st.InboxFull}))
	s.Gauge("store_leader", "1 on the replica that leads.", metrics.OneIf(st.Leading))
	s.Gauge("store_revision", "The revision that the replica has applied.", float64(st.Revision))
	s.Histogram("store_commit", "Time from proposing a log entry to applying it, on the leader.", st.Driver.CommitTimes)
	s.Histogram("store_move", "Time from a move's begin to its commit, on the leader.", st.Driver.MoveTimes)
	s.Histogram("store_freeze", "Time for which live moves froze their tasks, aborted ones too, on the leader.", st.Driver.FreezeTimes)
	s.Counter("store_long_freezes", "Live moves that froze a task for longer than their greatest stall, or else 2 s, while this replica led.", st.Driver.LongFreezes)
	s.Counters("store_moves", "Moves that ended while this replica led.", "outcome",
		map[string]uint64{"committed": st.Driver.Committed, "aborted": st.Driver.Aborted, "lost": st.Driver.Lost})
	limited := make(map[string]float64)
	for limit := schedule.None + 1; limit < schedule.Limits; limit++ {
		limited[limit.String()] = st.Driver.Limited[limit].Seconds()
	}
	s.Totals("store_drain_limited_seconds", "Time for which each limit has set the pace of drains, on the leader.", "limit", limited)
	s.Counter("store_order_resends", "Orders sent again because a host had not confirmed them.", st.Driver.Resends)
	s.Counter("store_relayed_reports", "Hosts' reports that came by way of another node, because the direct path failed.", st.Driver.RelayedReports)
	s.Counter("store_requests", "API and feed calls.", st.Requests)
	s.Counters("store_rejected_requests", "Calls turned away before they were read.", "reason",
		map[string]uint64{"denied": st.RPC.Denied, "over_limit": st.RPC.TurnedAway})

	c := st.Counts
	s.Gauges("store_tasks", "Tasks by state.", "state",
		map[string]float64{"running": float64(c.Tasks - c.LostTasks - c.UnknownTasks - c.Moves), "moving": float64(c.Moves),
			"lost": float64(c.LostTasks), "unknown": float64(c.UnknownTasks)})
	s.Gauges("store_hosts", "Hosts by state.", "state",
		map[string]float64{"active": float64(c.Hosts - c.CordonedHosts - c.OffHosts), "cordoned": float64(c.CordonedHosts), "off": float64(c.OffHosts)})
	s.Gauge("store_unreachable_hosts", "Hosts that are neither off nor drained, and do not answer the leader's datagrams.", float64(c.MissingHosts()))
	s.Gauge("store_resting_hosts", "Hosts that a drain has made safe to switch off, and that have fallen silent.", float64(c.RestingHosts))
	s.Gauge("store_open_drains", "Drains that have not ended.", float64(c.Drains))

	h, err := n.store.Health(context.Background())
	if err != nil {
		return // it is stopping
	}
	s.Gauge("store_cluster_version", "The release whose formats and features are in use: 5 for 0.5.", float64(st.Version))
	s.Gauge("store_version_laggards", "Nodes that hold the cluster version back, or are too old for it. Only the leader knows.", float64(h.Laggards))
	s.Gauge("store_closed", "1 after a restore or vouch, until the store is reopened.", metrics.OneIf(h.Closed))
	s.Gauge("store_term", "The Raft term, which rises with each election.", float64(h.Term))
	s.Gauge("store_voters", "Replicas that have a seat.", float64(h.Voters))
	s.Gauge("store_majority_margin", "How many more voters in this replica's reach can be lost. Negative without a majority.", float64(h.Margin()))
	s.Gauge("store_oldest_move_seconds", "The age of the oldest open move.", h.OldestMove.Seconds())
	s.Gauge("store_blocked_drains", "Open drains that a fault holds up. Only the leader knows.", float64(h.BlockedDrains))
	s.Gauge("store_failing_targets", "Hosts at which every recent move has failed. Only the leader knows.", float64(h.FailingTargets))
	s.Counter("store_task_losses", "Times that a task was lost while this replica led.", h.Losses)
	s.Counter("store_snapshots", "Snapshots taken.", h.Snapshots)
	var diverged, serving float64
	for _, p := range h.Peers {
		diverged += metrics.OneIf(p.Diverged)
	}
	s.Gauge("store_diverged_replicas", "Replicas whose state differs from the majority's.", diverged)
	lags := make(map[string]float64)
	for _, r := range h.Routers {
		serving += metrics.OneIf(r.Reachable && r.Serving)
		lags[r.Locator.String()] = float64(h.Revision - min(uint64(r.Applied), h.Revision))
	}
	s.Gauges("store_routers", "Registered routers, by whether they are heard to serve.", "state",
		map[string]float64{"serving": serving, "not_serving": float64(len(h.Routers)) - serving})
	s.Gauges("store_router_lag_revisions", "How far each router's last word is behind this replica.", "router", lags)
}
