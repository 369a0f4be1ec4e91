// Package replica owns the replicated log: it keeps one state machine equal on
// 2f+1 replicas with go.etcd.io/raft, and knows nothing of what the commands mean.
//
// Core is the whole protocol, pure and single-threaded: time, randomness, disks
// and the network are inputs. Replica runs a Core on real sockets and goroutines.
//
// Plain Raft trusts its disk. Here a member id is used only while a mark in the
// runtime directory proves the disk current. Any other replica draws a fresh id
// and either joins as a learner or, with all the others, starts a new era from
// the best log.
//
// # What happens when replicas return
//
// With 2f + 1 replicas:
//
//   - Processes crashed: Each carries on where it was. This needs any majority.
//   - No majority is running or in reach: It refuses writes, and "perch status" names the absent replicas. This
//     needs those replicas or the network back, never a vouch.
//   - At most f rebooted, or lost or damaged their disks: Each catches up without a vote, then takes its seat back.
//     This needs the others to be running.
//   - f have been absent for a second, and some or all of the rest reboot: They start again from the best log. This
//     needs all of those, and the routers that witness their pin.
//   - f have been absent for a second, and one returns as another leaves: It carries on. This needs those routers too,
//     or a vouch.
//   - More than f rebooted, as in a power cut: All stop, and start again from the best log. This needs every
//     replica; at most f bad disks.
//   - The same, and one never returns: It waits, and "perch status" names the replica. This needs an empty replica
//     at that address, or a vouch.
//   - The same, and one's disk is full, rebooted or not: Its log is compared with the rest, who start without it. It exits until it
//     has room. This needs a majority with room.
//   - More than f disks are visibly bad, or a router has seen a revision that no log has: It waits, and "perch
//     status" says which. This needs a better disk, or a vouch.
//   - A write or sync of the log fails or takes a minute, or its files are gone: That replica acknowledges nothing
//     more, and exits. This needs a restart once the disk works.
//   - Its disk has not answered for 2 s; an idle one is probed: It is not ready and says why. A leader with a write
//     waiting hands over. This needs the disk back.
//   - It starts at another address than its id has: It draws a fresh id, and is then like one that rebooted there.
//   - Its machine was reverted with its memory: It draws a fresh id once the others show that they have heard more
//     from it, or that its uptime has lost over a second. If that does not show and it makes a majority with a replica
//     that lagged, the store stops serving when one that has the lost commits is heard. This needs one side's data directories emptied.
//   - A log entry cannot be read, as after going back to an earlier release: That replica exits and names the entry.
//     This needs a release that reads it.
//   - A replica's state differs from a majority's: It stops serving and exits, and the others name it. This needs
//     its data directory emptied.
//
// To vouch is to tell the store to start from the best log among the replicas that are running, although commits may
// be missing from it. A majority must be running, with empty disks if need be. The order holds for 10 s and 8 writes, and is
// refused if the store can carry on without it. A replica that was absent sets its own log aside when it returns.
// The store then begins a timeline, as after a restore.
//
// Only an explicit init creates a cluster. It must be run for a majority of the data directories, and the first
// start waits for all replicas. A wiped replica needs none.
//
// The limit. An old disk after a reboot looks like a good one. If more than f disks go back in time at once, and no
// router remembers a later revision, commits are lost without warning. If such a router turns up while it is still
// ahead, the store halts until "perch store reconcile".
//
// A replica whose disk and cluster.yaml both name only itself may be an old copy. After a reboot it waits for a
// router, and serves only if none knows of other replicas or a later revision. So it can be wrong only if its disk
// lists no router, or those that it reaches have lost that knowledge too. It then yields when it hears the others.
//
// # Directories
//
//   - The data directory holds log, snapshot-ID, probe. It must be on a disk that honours fsync.
//   - The runtime directory holds mark and uptimes. It must outlive the process, and never be copied or restored with the data;
//     /run suits.
//
// After each sync of the log, and before any vote or acknowledgement leaves, the replica writes the write's serial
// number to the mark, along with the kernel's boot id. At start it is proven if the mark is from this boot and the
// log has reached it. Otherwise it is unproven: it keeps its log, but draws a fresh Raft member id, so that no vote
// or acknowledgement is ever made twice under one id.
//
// Files that fail their checksums are kept as damaged.*, and the replica goes on with the part of the log that is
// whole. Remove them once it has caught up. A file in a later format stops the start.
//
// The log names its cluster. If that is another, or the disk gives a read error, the replica starts as an empty one,
// and leaves the files as they are until it has something to save. A log of version 1 names none, and gains the name
// when its replica first serves. One that has the name never gives way to those that lack it.
//
// A log that another history replaces is kept as superseded.snapshot-ID.log, beside superseded.snapshot-ID. Perch
// never removes them. To open them, copy them to an empty directory as log and snapshot-ID.
//
// # Rejoining
//
//  1. The leader hears a fresh id from a member's address, and adds it as a learner. The old id keeps its seat, so
//     the size of a majority does not change.
//  2. The learner catches up from its old log, or fetches a snapshot, 1 MiB at a time. A fetch resumes after a cut.
//  3. Once it has applied its own addition with the leader's digest, one joint change swaps the two ids.
//
// # Eras
//
// When the ids still in use make no majority, Raft cannot go on, and the replicas found a new era:
//
//  1. Each sees that all are present, or all of a pin, and all in its cluster.yaml if that lists twice as many. It gives
//     up its id for a fresh one, and stops.
//  2. The one with the best log, by era, last term and last index, publishes a plan: an era and a term above any
//     reported, and the fresh ids.
//  3. Each saves that era and term, if it is still stopped under the id in the plan.
//  4. When all have, the founder applies its whole log, checks its revision against what routers have seen, and
//     writes a snapshot with the new ids. If its disk will not take that, it keeps it in memory for the others.
//  5. The others fetch it. Each keeps its old log until the snapshot is synced, and then starts Raft.
//
// Raft messages carry their era and are ignored in any other. A command whose outcome was unknown commits if the
// best log has it.
//
// A disk from when the store was smaller can have a higher era that does not descend from the present one. So an
// era's number is not enough, whatever the clocks say:
//
//   - A replica that has data follows a later era only if that era lists it as a member.
//   - A majority that had no part in a later era overrules it, if that era has only a minority of their members, and
//     its members were last changed at an earlier index than theirs. The replica that is overruled sets its log aside
//     and rejoins as an empty one.
//
// # Pins
//
// An era needs every replica because the absent ones may hold the only good copy of a commit. A pin rules that out:
//
//  1. A leader that hears only a bare majority proposes a pin. That names them, and up to five routers as witnesses.
//  2. A replica whose log has a pin counts only its members' votes and acknowledgements, and none if it is not one.
//     So every commit is on all f + 1 of their disks, of which one is good.
//  3. Once that is committed, a second entry seals the pin. Its members can then found an era alone, if enough
//     witnesses say, after all have stopped, that it is not broken.
//  4. When another replica returns, two entries end the pin. If a member cannot save them, half of the witnesses record
//     that it is broken, and it binds no longer. The roster changes only while there is no pin.
//
// A witness keeps its record in memory. One that restarts is another witness, and the leader replaces the pin.
//
// # Histories
//
// Each init or restore begins a history, which its eras carry on. Histories have no order, and a replica counts those
// of other histories as absent. It sets its log aside for one only if that has a majority, lists it as a member, and
// has also taken a majority of the seats in its own log. A replica without data goes with the history that has a
// majority, or that an operator has vouched for.
//
// # Requests
//
// Only the leader takes requests. Before it proposes a command or answers a read, a majority must answer a heartbeat
// that was sent after the request arrived; all requests that arrive together share one. The leader's own commands,
// such as the commit of a move, skip that round, since they have no caller to refuse.
//
// The leader writes at once only to as many followers as complete a majority, choosing those that are furthest on.
// The rest get the same entries merged, with the next heartbeat or as soon as a request has waited 4 ms. News of a
// commit also waits for the next message. So a follower may be 25 ms behind. A change of members is never held back,
// and nothing is while there are over 20,000 changes a second.
//
//   - result: Committed and applied.
//   - refused: Never proposed, so it will never happen: not the leader, no majority, or past a limit. A leader that
//     is cut off says so within 600 ms.
//   - unknown: Proposed, and then the lead was lost. It may yet commit.
//
// A command has at most 16 MiB. At most 65,536 requests and 64 MiB wait at once.
//
// # Digests
//
// Replicas report their applied index and digest to each other every 100 ms, and compare them with their own last
// 16,384. A replica begins to serve only when a majority agrees with it. One that goes wrong while serving does so
// until the next reports show it. While there is no majority either way, neither side serves.
//
// # Changing the members
//
// The leader adds, removes and replaces replicas, one at a time. A newcomer starts with an empty directory and the
// members' addresses, and votes only once it has caught up; one that it replaces keeps its seat until then. A change
// is refused if the members that it leaves running would make no majority. Removing a newcomer that has not caught
// up cancels its addition, and a caller that resumes the addition is refused. Snapshots keep the last 32 changes, so
// that the repeat of one succeeds and a mistyped address does not.
//
// A replica counts the new members from the moment that it applies the change. Three rules keep a leader's death
// from leaving the others to wait for members that are gone:
//
//  1. A replica applies a change only once its disk says that the change is committed, so a restart does not undo
//     it.
//  2. The caller is answered once a majority of the new members report that they have applied it. If that takes 5 s,
//     the outcome is unknown.
//  3. A replica that has no leader learns of the commit from the others' reports, as far as its log is known to
//     match theirs.
//
// # Timers
//
//   - Heartbeat: 25 ms.
//   - A follower that hears no leader will vote: after 250 ms.
//   - It campaigns, with PreVote: after 275 to 355 ms.
//   - A leader that hears no majority steps down: after 300 to 600 ms.
//   - An election that has begun is given two to three times the write of the quickest majority, on top of these.
//   - A leader whose writes hang, or are far slower than those of a majority, hands over: after 2 s.
//   - A leader to which no other can open a new connection hands over: after 4 to 10 s.
//   - A silent connection is dialed again: after 1 s, or at once when its peer restarts.
//
// Time in which a replica was not running counts for at most 50 ms, so a pause or a jump of the clock starts no
// election. The timers suit replicas within one region.
//
// # Snapshots
//
// A replica takes a snapshot when its log has grown by 16 MiB or by half the size of the last one, whichever is
// more. It is written in the background, and the log file is then replaced by one that follows it. So the data
// directory holds a snapshot and that much log, and a second snapshot while it writes one. A snapshot that cannot be
// written is tried again each second.
//
// # Messages
//
// Replicas talk over mutual TLS on the control port, after an HTTP/1.1 upgrade to perch-mesh/2. Appends and chunks
// have a connection of their own, so no heartbeat waits behind them. A message is a 4-byte length, a version byte, a
// kind byte and its fields, which message.go lists. Package wal has the files.
package replica
