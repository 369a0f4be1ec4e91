package bench

import "perch.example/perch/harness/bench/machine"

// Queues gives the most that was seen waiting in any one node, and what all nodes together had no room for.
type Queues struct {
	StoreSocketKiB  float64 `json:"store_socket_kib"`
	StoreGoroutines int     `json:"store_goroutines"`
	StoreDropped    uint64  `json:"store_dropped"`
	StoreTurnedAway uint64  `json:"store_turned_away"`
	RouterSocketKiB float64 `json:"router_socket_kib"`
	RouterHeld      int     `json:"router_held_packets"`
	RouterDropped   uint64  `json:"router_dropped"`
	HostHeldKiB     float64 `json:"host_held_kib"`
}

func queuesOf(store, routers, hosts machine.RoleUsage) *Queues {
	kibibytes := func(size int) float64 { return round(float64(size) / (1 << 10)) }
	return &Queues{
		StoreSocketKiB: kibibytes(store.Depths.SocketBytes), StoreGoroutines: store.Depths.Goroutines,
		StoreDropped: store.Counters.Dropped, StoreTurnedAway: store.Counters.TurnedAway,
		RouterSocketKiB: kibibytes(routers.Depths.SocketBytes), RouterHeld: routers.Depths.Held, RouterDropped: routers.Counters.Dropped,
		HostHeldKiB: kibibytes(hosts.Depths.Held),
	}
}
