// Package router owns the fallback routers, which hold every mapping, forward the packets that hosts
// cannot place, and correct the hosts' caches.
//
// Core is the protocol logic, with no clock, socket or goroutine of its own. Router is the runtime that
// gives it those, and a disk.
//
// # What happens to a packet
//
// The first case that matches applies. A hint goes to the host that first sent the packet.
//
//   - A packet that is from an old copy of a task that was lost or deleted: dropped. Hint: the sender's own mapping.
//   - A packet that is for an identifier past the end of the table: held, then dropped. Hint: "not issued", once
//     dropped.
//   - A packet that is for a lost or deleted task: dropped. Hint: the mapping, without a locator. The host fails
//     the sender's connection only if the task is deleted, or the router hears the leader and so has missed no restart.
//   - A packet that has missed its task, whose move is open and newer than its stamp: forwarded to the target,
//     stamped with the move's id. Hint: the mapping.
//   - A packet that has missed its task, and the table has no higher version than its stamp: held, then dropped.
//     Hint: the mapping, unless the stamp is ahead of the table.
//   - A packet that has a stamp ahead of the table: held, then forwarded. Hint: none until the table catches up.
//   - A packet that is any other: forwarded, stamped with the mapping's version and epoch; while a move is open, its
//     target gets a copy. Hint: the mapping.
//
// While a task's move is open, the sender also gets a lead to its target.
//
// A held packet leaves, in order of arrival, as soon as a change lets it. It waits 200 ms at most. A router holds
// 4,096 packets, of which 1,024 may be for unissued identifiers; past that, a packet is treated as if its time were
// up.
//
// The same hint is not repeated to the same host within 5 ms. A shard that is not keeping up with its socket sends
// two redirects for each batch of 32 packets and sheds the rest. A serving router sheds no lookup, and answers with
// a lead for each task whose move is open.
//
// # Modes
//
//   - serving: It knows of no revision that it should have by now. Packets are forwarded. Hints and lookups: yes.
//   - catching up: It has just started or resumed, or has been behind someone in reach for 50 to 75 ms. Packets are
//     passed to a serving router if one answers its pings, and otherwise held, then forwarded. Hints and lookups:
//     only guesses.
//   - stranded: It cannot vouch for its table, and can reach no better one. Packets are forwarded, and also passed
//     to a serving router if one answers its pings. Hints and lookups: only leads, within 1 s of a detour that found
//     it current, and otherwise guesses.
//
// A guess names the host that a packet was forwarded to, which the sender may reach though the router cannot. The
// sender sends a twin there, but neither caches it nor stops asking other routers.
//
// A host tries first the router that last worked for it, and goes back to its own after 10 s. A packet is passed
// between routers once at most. Nothing expires in any mode.
//
// A router learns of later revisions from the statuses that replicas and routers send every 25 ms, from its feeds,
// from the stamps and source versions in packets, and from the floors in lookups. An unknown identifier is not
// evidence, since any task can make one up.
//
// After a start, a router serves once the leader's feed has answered and it has reached that revision. Without a
// leader, it listens for 100 ms after the first feed from a replica or router that has itself caught up, and serves
// once it has reached the highest revision heard. It does the same after being paused, or hearing from nobody, for
// 250 ms.
//
// Routers that can hear each other but not the store keep serving, as they must when the store is down.
//
// # Detours
//
// A router that hears no leader, is stranded, or lags with no working feed, reads the feed by way of hosts. Every 25
// ms it picks one host, and sends it a request for each replica and router that it cannot follow. The host passes
// the request on, and the reply back. A reply holds about 45 changes, or fewer with names, and the router asks again
// at once while there are more.
//
// A router with no table knows only the hosts that call it, and they may be cut off from the store too. So a host
// also hands such a router's request to one other host that it has heard from, which passes it on and returns the
// reply. And each replica sends a router that has been silent for 1 s its first changes, by way of another host
// every 100 ms, for as long as it has kept them.
//
// So routers that are cut off from the store still learn of moves and restarts within tens of milliseconds, if hosts
// reach both. A request carries the router's status, so moves begin and commit as long as one of them serves.
// A detour carries no snapshot: a router that is too far behind learns only that it lags, and stops
// serving. Its host of each turn then looks up eight of the tasks that it has packets for, and tells their senders.
//
// # The feed
//
// Every replica and router serves the committed changes over mutual TLS, with a heartbeat every 30 ms. A router
// follows two sources at once, the leader and another router where it can, and takes each change from whichever
// brings it first. It drops a source that is silent for 90 ms, or that falls 100 ms behind the others.
//
// A source keeps the last 262,144 changes. A router that is further behind fetches a snapshot, about 11 bytes a
// task, from a router or a follower in preference to the leader. A source serves 256 followers and 4 snapshots at
// once, refuses more, and drops a follower that accepts nothing for 5 s.
//
// The saved copy is the cluster's ID and a snapshot, which has a format version and a CRC-32C. It is replaced
// atomically on a clean stop, and while the table changes, every 2 s plus 100 times the length of the last save.
package router
