# Replicas that cannot trust their disks

## The problem

Raft's proof assumes that a member remembers every vote and acknowledgement. A replica may come back
with an empty disk or an old copy of its own, and an old copy looks like a good one. The starting
design gives the rules (a mark, fresh ids, all stop and copy the best log). This is how they were built.

## Decisions

**One rule for identity.** A member id is used only while the mark proves the disk. Init writes no mark,
and its ids belong to nobody, so the first start goes through the same code as recovery from a power
cut. That code therefore runs in every test, and a second init of a wiped replica is just an old disk.
The price is that the first start needs every replica.

**"Copy the best log" became "copy a snapshot of it".** The founder applies its whole log and writes a
snapshot that names the fresh ids; each replica swaps its log for it with one rename. Not built: running
Raft with the founder as the only voter and promoting the rest, which would call entries committed that
one disk holds; and a second protocol for copying entries. The founder has to apply its log in any case,
to compare its revision with what routers have seen.

The cost is a snapshot for each replica. With 2 million tasks and five replicas on one busy machine, the
first commit came 1.6 s and 2.0 s after all were restarted without their marks (two trials).

It also hides the uncommitted tail inside a snapshot, where a checker that reads logs would find a
committed move on too few disks. So the snapshot's header repeats those entries.

**Eras.** After a vouch, a replica that was absent may hold committed entries that conflict with the
store's. Terms cannot order those, so logs and messages carry an era. It is the founder's clock in
milliseconds, or one above any reported if that is higher. Safety needs only the second; the clock makes
it likely that a restore or a vouch outranks disks that nobody could see.

**Snapshots are pulled, outside Raft.** The library refuses a snapshot whose members do not include the
receiver (`restore` in raft.go), so each rejoin would have needed a new one. Instead the replica fetches
whatever the source has, and restarts its node on it.

**One log file, rewritten at each start and each snapshot.** What a restarted process reads may be only
in the page cache, or be left from a failed fsync. Rewriting makes it durable, drops a torn tail, and
makes compaction one rename. Segments were not built.

**The mark holds two serials.** With one, a write that was cut off before its mark could later pass for
the different write that took its number. Found by reasoning; `TestMarkRejectsAFork` holds it.

## Bugs, and how they were found

| bug | found by |
|---|---|
| A returning replica said that it served in the middle of its joint change, when three replicas could not yet spare one. | The first test on real sockets, which killed the next replica as soon as it said so. |
| Founding never ended: the founder dropped its plan whenever another replica reported that it was busy saving it. | Both simulations; 11 failures in a batch of 200 seeds. The first fix left a rarer form, 2 in a batch of 5,000. |
| An id that was offered for an era survived a process crash, and ran in the old era. The store then waited for ever. By reasoning it could also have joined an era older than its promise. | The simulation, with two replicas; 3 in a batch of 500. A restart now gives up such an id. |
| A newcomer that lost power during its promotion still counted as a bad disk, so the store asked for a vouch that it did not need. | The simulation; 1 in a batch of 12,000. |
| A leader that had just been deposed passed its check for a majority to the new one, which dropped it as malformed. | A warning in a run of the whole fleet. The simulation called Tick after every message and missed it; it now batches calls as the runtime does, and fails in 2 of a batch of 200 seeds without the fix. |
| A replica that had been removed went on serving. | `TestAddReplaceRemove`. |

After the last of these fixes, seeds 1 to 10,000 passed.

## Removing each rule

Each rule was taken out in turn, and the package's scripted tests and 150 seeds of its simulation were run.

| rule removed | test that failed, and how | simulation |
|---|---|---|
| An unproven replica's vote is void (it keeps its id) | `TestTrapUnprovenVoteIsVoid`: commits without a majority | Raft panics on a lost log |
| The old id keeps its seat | `TestTrapOldIDKeepsItsSeat`: commits on 2 of 5 | missed |
| The old log is kept | `TestTrapOldLogIsKept`: another command takes a committed one's place | a read misses acknowledged commands |
| Refuse only before proposing | `TestTrapRefuseOnlyBeforeProposing`: committed, and then refused | refused, and then committed |
| Acknowledge only after the sync | nearly all: committed on 0 disks | committed on 1 disk |
| The sync itself | nearly all: committed on 0 disks | the same |
| An era needs every replica | `TestField14Amnesia` and five more | no progress after the heal |
| A restart gives up a reserved id | none | no progress after the heal |
| The best log is chosen by term first | `TestLongerLogOfAnEarlierTermIsNotTheBest` | missed |
| A late snapshot replaces no matching log | `TestLateSnapshotReplacesNothing` | missed |
| Serve only when a majority's digests agree | `TestReplicaServesOnlyWhenAMajorityAgrees` | missed |
| The founder records what it adopts | `TestAdoptedCommandsAreOnRecord` | missed |

Nothing caught the last four at first; their tests were written for that reason.
