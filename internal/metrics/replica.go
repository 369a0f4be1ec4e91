package metrics

import (
	"cmp"
	"context"
	"errors"

	"perch.example/perch/internal/store"
)

// Replica shows a replica. It is ready while it has caught up and follows a leader, or leads.
func Replica(s *store.Store) Node { return replicaNode{s} }

type replicaNode struct{ store *store.Store }

func (n replicaNode) Ready() error {
	h, err := n.store.Health(context.Background())
	switch {
	case err != nil:
		return err
	case !h.Serving || h.Leader == 0:
		return errors.New(cmp.Or(h.Waiting, "there is no leader"))
	case h.Rewound:
		return errors.New("the store was restored, and has yet to be reconciled with the hosts")
	}
	return nil
}

func (n replicaNode) collect(s sink) {
	st := n.store.Stats()
	s.socket(st.Datagrams, socketDrops(st.Datagrams, map[string]uint64{"inbox_full": st.InboxFull}))
	s.gauge("store_leader", "1 on the replica that leads.", oneIf(st.Leading))
	s.gauge("store_revision", "The revision that the replica has applied.", float64(st.Revision))
	s.histogram("store_commit", "Time from proposing a log entry to applying it, on the leader.", st.Driver.CommitTimes)
	s.histogram("store_move", "Time from a move's begin to its commit, on the leader.", st.Driver.MoveTimes)
	s.counters("store_moves", "Moves that ended while this replica led.", "outcome",
		map[string]uint64{"committed": st.Driver.Committed, "aborted": st.Driver.Aborted, "lost": st.Driver.Lost})
	s.counter("store_order_resends", "Orders sent again because a host had not confirmed them.", st.Driver.Resends)
	s.counter("store_requests", "API and feed calls.", st.Requests)
	s.counters("store_rejected_requests", "Calls turned away before they were read.", "reason",
		map[string]uint64{"denied": st.RPC.Denied, "over_limit": st.RPC.TurnedAway})

	c := st.Counts
	s.gauges("store_tasks", "Tasks by state.", "state",
		map[string]float64{"running": float64(c.Tasks - c.LostTasks - c.Moves), "moving": float64(c.Moves), "lost": float64(c.LostTasks)})
	s.gauges("store_hosts", "Hosts by state.", "state",
		map[string]float64{"active": float64(c.Hosts - c.CordonedHosts - c.OffHosts), "cordoned": float64(c.CordonedHosts), "off": float64(c.OffHosts)})
	s.gauge("store_open_drains", "Drains that have not ended.", float64(c.Drains))

	h, err := n.store.Health(context.Background())
	if err != nil {
		return // it is stopping
	}
	s.gauge("store_term", "The Raft term, which rises with each election.", float64(h.Term))
	s.gauge("store_voters", "Replicas that have a seat.", float64(h.Voters))
	s.gauge("store_majority_margin", "How many more voters in this replica's reach can be lost. Negative without a majority.", float64(h.Margin()))
	s.gauge("store_oldest_move_seconds", "The age of the oldest open move.", h.OldestMove.Seconds())
	s.counter("store_snapshots", "Snapshots taken.", h.Snapshots)
	var diverged, serving float64
	for _, p := range h.Peers {
		diverged += oneIf(p.Diverged)
	}
	s.gauge("store_diverged_replicas", "Replicas whose state differs from the majority's.", diverged)
	lags := make(map[string]float64)
	for _, r := range h.Routers {
		serving += oneIf(r.Reachable && r.Serving)
		lags[r.Locator.String()] = float64(h.Revision - min(uint64(r.Applied), h.Revision))
	}
	s.gauges("store_routers", "Registered routers, by whether they are heard to serve.", "state",
		map[string]float64{"serving": serving, "not_serving": float64(len(h.Routers)) - serving})
	s.gauges("store_router_lag_revisions", "How far each router's last word is behind this replica.", "router", lags)
}
