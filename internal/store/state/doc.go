// Package state is the store's replicated state machine: hosts, tasks, open moves, drains, the
// orders that hosts have yet to confirm, and the outcomes of recent requests.
//
// It is a function of the log alone, with no clock, randomness or I/O. Whatever a new leader needs
// in order to carry on is here; package driver acts on it. No command costs time in proportion to
// the fleet, only to what it names.
//
// # What closes a move
//
// A move's id is the revision of its begin. A task has one open move at most, and cannot be deleted or restarted
// while it has one.
//
// Only a host's word closes a move, and only the word of the incarnation that the move began with. Silence and time
// never do. A host is gone once it has registered again or has been stated to be switched off; the other host of the
// move is then told so, and gives its word.
//
//   - Source: anything. Target: says Running. Outcome: committed.
//   - Source: says Kept. Target: anything. Outcome: aborted, or lost if the task has ended meanwhile.
//   - Source: not gone. Target: says Refused: it never restored the task. Outcome: aborted.
//   - Source: gone. Target: says Refused or Discarded. Outcome: lost.
//   - Source: says Released, after being told that the target has no copy. Target: gone, or says Discarded. Outcome:
//     lost.
//   - Source: anything. Target: could not resume the task. Outcome: lost.
//   - Source: gone. Target: gone. Outcome: lost.
//
// The two hosts may be cut off from each other, so the store passes on the words that close nothing. On Released it
// orders the target to run its copy, which is then the only one. On Discarded it asks the source whether it still
// has the task.
//
//   - If the target (before the release) fails: The source keeps the task after 500 ms, and the move is aborted.
//   - If the target (after the release) fails: The move stays open until the target answers or is gone.
//   - If the source (before the release) fails: The move stays open until the source answers or is gone.
//   - If the source (after the release has arrived) fails: The move commits.
//   - If the leader fails: The next one finds the move and its orders in the state, and asks both hosts.
//   - If the majority fails: The hosts finish the handoff by themselves. The commit waits for a majority.
//   - If the caller fails: The move goes on. The same request id gives its outcome.
//
// An abort or a loss comes with its cause, and with the error of the host that failed.
//
// "perch move ADDRESS --cancel" orders both hosts to give the move up. Either one's word is enough, so it works with
// a silent source, unless the target has already restored the task. "perch status" lists the oldest open moves. To
// close one whose host is dead, state that the host is switched off.
//
// # Lost tasks and fencing
//
// A task is lost when its host is gone, when its host reports that it failed, or as listed above. Its epoch rises
// and it is mapped nowhere. "perch task restart" starts it afresh under the same address.
//
// If a host that was stated to be off, or replaced, is only cut off, it still runs its old copies. A message that
// names a higher incarnation fences it, which stops them. The leader sends that for the first 12 s. By then the host
// has missed the roll call, and asks replicas and routers until one answers. Any of them can tell that it was given
// up, so the store keeps no record for the purpose.
//
// The copies stop within 2 s of the host's return, or 13 s of its going if that is later. A host that has missed a
// replacement of the datagram key hears this only from routers. One that knows no node that is left must first be
// given the new files and restarted.
//
// A registration names the incarnation that it replaces, so a delayed one from a dead process cannot replace its
// successor. A cordon survives registration.
//
// # Placement
//
// Unless the caller names a host, a task goes to the active host that runs its kind and has the fewest tasks,
// counting those on their way to it. A bulk creation levels the loads. A host is chosen last while it has not
// answered for 250 ms, and after it has spoiled a move: for 2 s, doubling to 5 minutes while it keeps failing.
// "perch status" names such hosts. "perch scheduler placement explicit" forbids the store to choose at all.
//
// The tasks of a spread group are kept on separate racks, or else hosts; see apart.go.
//
// A move or drain may list exclude_racks, which the store does not choose from. A listed rack that has no host
// fails the call with NOT_FOUND, unless check_racks is false, as it must be for a list that may hold racks
// that are retired or not yet filled. That error is not remembered under the request id, and a request that has
// begun is not checked again.
//
// # Cordons
//
// A cordoned host keeps its tasks and is given no more. A cordon may have a reason, and lifting one leaves the
// others; "perch uncordon" lifts the one that gave none, and takes --reason or --all. "perch host --cordon REASON"
// has a new host join cordoned.
//
// A rack's cordon also covers the hosts that join the rack. It ends when it is lifted from the rack or from all its
// hosts. If it has no reason, it also ends when the rack's last host is retired.
//
// # Request ids
//
// Each outcome is remembered under its request id for at least 10 minutes after the request ends. So is a refusal,
// except for want of a majority or as overloaded, so that a delayed copy cannot succeed later. An id that is used
// for a different request is refused as a conflict. An outcome is unknown if the leader changed after proposing it,
// or if a move was still open after a minute.
//
// # Limits
//
// These come on top of the API's limits.
//
//   - kinds for each host; excluded racks; a drain's over_ms: 32; 1,024; 24 hours. Past it: invalid.
//   - open moves: 65,536, and 512 for each host. Past it: overloaded.
//   - unconfirmed orders for each host: 262,144. Past it: overloaded.
//   - tasks in a plan; reasons for one cordon: 200,000; 16. Past it: refused.
//   - tasks: 3 million, or 256 for each host if that is more, up to 128 million. Past it: overloaded.
//   - events that all open and remembered drains have or will have: 4,194,304. Past it: overloaded.
//   - open drains; routers; hosts: 1,024, and 16 for each host; 128; 1,048,576. Past it: overloaded.
//   - remembered outcomes, for a creation or deletion: 896 MiB, which is about 7 million, or 11,000 requests a
//     second without end. Past it: overloaded.
//   - the same, for moves and all else: 1 GiB, so 1,700 a second still fit under a flood of creations. Past it:
//     overloaded.
//   - waiting calls; requests waiting for the log: 131,072; 64 MiB. Past it: overloaded.
//   - how far a drain's follower may fall behind: 1,048,576 events. Past it: out of range.
//
// A watcher has no queue: it reads the recent changes at its own pace. A filtered page may come back short or empty
// with a token, since one page looks at no more than 131,072 tasks.
//
// # Lost history
//
// After a restore or a vouch, the store denies only what its own history saw. Branch begins a timeline, on which every
// host is uncounted. Each then gives its account in Rejoin commands. Copies are settled by epoch, and hosts' names by
// incarnation. The store is closed until Reopen.
//
// # Editions
//
// Each command entry starts with its edition, which names the layouts and the rules that it was written under. It
// replays under those for ever, and is checked only when it is proposed. edition.go says how to add to one.
package state
