// Package driver is what a replica does about its state. Every replica tells the routers how far
// it is. The leader also proposes requests, delivers orders to hosts, closes moves on their word,
// paces drains, and holds each answer back until those who act on it have it.
//
// It is pure: time, randomness, the log and the network are inputs. Nothing here needs to survive,
// since a new leader finds all open work in the state.
//
// # Holding a commit
//
// The leader holds the commit for two things. Meanwhile the task runs on the target, and the source forwards to it.
//
//   - Until the routers in reach have told their hosts that the move began (300 ms, or 1 s in a drain), so that the
//     source may die at the commit without losing a packet.
//   - Until one router in reach knows of the move, if any is registered (no bound), so that the source is never
//     switched off with nobody able to say where the task went.
//
// # When the caller is answered
//
// A commit is answered once the target and the routers in reach have it, so the store may lose its majority at that
// instant and nothing is hidden. Creations, restarts, deletions and a drain's events wait in the same way. The wait
// is bounded, and the outcome is the same either way:
//
//   - The wait for a host is given up after 300 ms, and at once if it is already silent.
//   - The wait for a router that is silent is given up after 100 ms.
//   - The wait for a router that answers, is behind and makes no progress is given up after 200 ms.
//   - The wait for routers that are only slow is given up after 500 ms.
//
// A write that gives or frees a name then waits up to 500 ms more for one router to have it, if any is registered.
// If none does, its outcome is unknown.
//
// # Orders
//
// The leader tells hosts what to do in numbered orders over UDP, and no host holds a connection to the store. Orders
// stay in the replicated state until the host has confirmed them. A host with nothing to confirm and no open move
// gets only the roll call, which is one datagram every 10 s.
//
// An unanswered host is asked again after 20 ms, or twice as long as moves' orders are taking. That doubles to 200
// ms while a move needs its word, and to 800 ms while it has orders. At most 128 datagrams of orders leave in a
// millisecond.
//
// # The pace of moves
//
// No rate is set. Package schedule begins moves as earlier ones get through, whether a caller or a drain asks for them.
// Single moves wait in order, and are refused as overloaded after 2 s, which the Go client retries. Other requests do not
// wait behind them. A router that falls silent still limits the pace for 500 ms.
//
// No move begins while routers are registered and none serves, since the task could not find its peers from its new
// host. A caller's move waits and is refused in the same way. A drain waits, and after 500 ms cancels the moves that
// it has open.
//
// # Safe to switch off
//
// A host is safe when a drain has emptied it, no sender needs it, and it has been cordoned ever since. It then has
// no task, has none on the way, and can be given none. The store keeps this as a fact about the host, which "perch
// host list" shows and an uncordon clears. A machine's own address and a gateway's tasks do not count: they stay,
// and are deleted once the host is off. But a gateway is needed until routers hear others with each of its prefixes.
//
// Every answer is drawn from that fact as it is given. A drain succeeds only while all its hosts are safe and its
// rack is cordoned. Asked again after an uncordon, the same drain is aborted, and says host_withdrawn where it said
// host_safe.
//
// No sender needs a host once the routers have sent every host the news of its moves, it has confirmed its last
// order, and it has forwarded nothing for 200 ms since it emptied. After 1.2 s the last two are waived, so a sender
// that is paused or dead delays nobody. The first never is: a drain waits for as long as a router has a backlog or
// none serves, and for 500 ms after one dies, while the others take over its hosts.
//
// # Drains
//
// A drain cordons its hosts and moves every task off them, those that were on their way in included. A host that
// joins its rack joins the drain, and the drain never moves a task to one of its own hosts. A caller may give it a
// plan.
//
//   - rounds of the log: Starts go in groups. Meanwhile a drain's commit waits for the next group, for at most 10 ms.
//   - open moves: 64 for each host, and 32,768 in all unless parallel says otherwise.
//   - retries: After 10 ms, doubling to 2 s, and 500 ms more for each failure that may have frozen the task. The
//     task goes next to a host that has not failed it, and after two such failures to one that already runs tasks.
//     No host gets more than three tries.
//   - room and cold moves: The leader asks each source for its tasks' sizes and obstacles, and decides from those and
//     from hosts' room where each goes, and whether live or cold. See assess.go, and lookahead.go for when it asks.
//   - giving up: At an obstacle, or after 2 freezes that reached their limit, 5 failed checkpoints or 8 failures at targets, a task is unmovable. It is left in peace until
//     the drain is resumed or the task is planned anew.
//   - a hung host: One that has not answered for 1 s delays only its own tasks. While other hosts of the drain
//     answer, its moves count towards no parallel. They are cancelled after 10 s, or at once if they hold up a group or
//     a target that is being drained.
//   - resuming: The drain and its numbered events are replicated. It goes on without its caller and across a change
//     of leader. "perch drains follow", or the same request with after_sequence, follows it again.
//   - cancelling: "perch drains cancel", or uncordon a host that still has tasks. The drain ends as aborted, and its
//     open moves are cancelled. After an emptied host is uncordoned, the drain empties the others and then ends as
//     aborted.
//   - a second drain of a host: It waits for the first, and takes over if that is cancelled. If it has a plan, or
//     targets or limits that the first has not, it is refused as a conflict.
//
// A drain is refused at the start if some kind of task would have nowhere to go.
//
// # What a drain waits for
//
// "perch drain" prints these as they change, and "perch drains get" shows them. The first six are faults: "perch
// status" then asks for attention, and PerchDrainBlocked fires.
//
//   - no_router: Start a router.
//   - silent_host: Bring the host back, or state that it is off. Its tasks are then reported as lost.
//   - unmovable: Mend the cause that is given and "perch drains resume", or move or delete the task.
//   - no_target: Add or uncordon a host, or plan another target. Resuming forgives the hosts that failed the task.
//   - overdue: The deadline has passed.
//   - checkpoint: Restart or delete the lost task whose checkpoint the host keeps.
//   - paused, group_held, unplanned: Resume, raise the limit, or plan, move or delete the tasks.
//   - other_drain: Wait, or change or cancel the earlier drain.
//   - host_budget: Uncordon or retire hosts that have been drained, or raise the budget.
package driver
