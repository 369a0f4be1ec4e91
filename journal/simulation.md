# The simulation, and what it found

## The problem

The bugs that break a promise need three or four rare things at once, inside a move that takes a millisecond.
Real processes reach such a moment by luck, and cannot show it again. So all protocol logic takes time, randomness
and I/O as inputs, and `harness/sim` drives the whole of it from one seed. [The manual](../docs/reference/testing.md#simulation)
says how to use it.

## Decisions

- **Check against one history, at every step.** The first replica to show a change defines it. Every hint,
  bulletin, packet source, cache entry, router table and answer is compared with that as it appears, so a failure
  is near its cause. Judging a record afterwards, as `perch bench` does, was not built here.
- **The 2 s promise is checked during the storm**, not only after it. That took writing down exactly what excuses
  a stream, which became [docs/reference/guarantees.md](../docs/reference/guarantees.md). It found seven of the bugs below.
- **Aim some faults, and leave most out.** Some faults strike as a move's message leaves, and each seed uses a
  random part of the kinds of fault. Neither was compared with uniform faults.
- **Bugs are kept as scripts.** Seeds were the first plan, but a seed that had failed usually took another course
  after the next change to the product.
- **No tuning.** A seed takes about 40 ms of one core and 14,000 events. The profile is flat: a third is the
  replicas' own tick, and sealing every datagram for real is not among the top costs.

One wrong guess: that a serving replica can always list the changes that led to its state. A replica that founds an
era applies entries that nobody has shown, and the others get them inside a snapshot. The history now remembers
such tails, and accepts one only when its digest explains the state.

## Bugs

All were found by random seeds. Each test is in `harness/sim/regression_test.go`. All but the second were seen to
fail with the fix taken out; that fix has since been replaced by another.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| Founding an era never ended. A replica that was saving the plan reported itself as not stopped, so the founder made a new one. | 23 of the first 300 seeds, most at the very first start. The term was 3,179 after 10 s. | The founder keeps a plan that others are saving. | `TestEraIsFoundedOnDisksOfAnySpeed` |
| Replicas that restarted between a founding and their fetch counted as a majority, but waited for a leader before fetching. The store was down for good. | 1 in 5,000: no leader 20 s after healing | A restart gives up an id that was kept for an era. | `TestReplicasRestartBetweenFoundingAndFetching` |
| The leader panicked when a drained host became safe while it waited for its turn. | 7 in 5,000 | Skip the host. | `TestDrainOfAHostThatEmptiesWhileWaitingItsTurn` |
| A registration from a process that had since died committed after its successor's. The live host's tasks were declared lost, and it was not fenced, so a restart would run two copies. | 8 in 12,000: a host given up and never fenced, or a task given up while it ran | Registration names the incarnation that it replaces. | `TestDeadProcessCannotRegisterOverItsSuccessor` |
| A late packet for a task's old epoch drew a "no such stream" with the old stream's number, which reset the new epoch's stream of that number. | 6 in 5,000: a reset between two live tasks | That answer names no stream. | `TestPacketForAnOldEpochSparesANewStream` |
| A host took packets that a router forwarded to it as proof that the router heard it. Under a one-way cut it never left that router. | 1 in 5,000: a stall over 2 s | Only answers count. | `TestHostLeavesARouterThatSpeaksButDoesNotHear` |
| With one router dead and the other stranded, a host chose between them at random, and lost half its misses for as long as that lasted. | 1 in 12,000: a stall over 2 s | A stranded router answers pings as such. | `TestMissesTakeTheStrandedRouterNotTheDeadOne` |
| A stream that had backed off to a second spent a retransmission on each dead router, or on each two once misses were hedged. | 25 in 8,000 once healing killed all routers but one; after hedging, 6 in 6,000 with up to five routers | A miss goes on to a further router when the last is found silent. | `TestMissFindsTheLastLiveRouter` |
| A redirect from one router confirmed packets that had gone to another, dead one. | 1 in 108,000: a stall of 2.02 s | A redirect confirms only its own router's packets. | `TestRedirectConfirmsOnlyItsOwnRoutersPackets` |
| A reused host passed a packet to a dead router, and kept no copy. | 1 in 108,000: a stall of 2.005 s | It keeps one, and sends it again if the router is found silent. | `TestReusedHostPassesAPacketOnPastDeadRouters` |
| Late and replayed hints brought dead routers back into use. | 2 in 10,000: stalls over 2 s | A router that has been pinged must answer. In seeds biased toward the case, failures fell from 10 in 3,000 to 3 in 15,000. | `TestReplayedHintsDoNotReviveADeadRouter` |
| A stranded router with an empty table answered pings as a last resort, and drew misses away from one that could forward. The fix for stranded routers above had opened this. | 1 in 102,000: a stall over 2 s | It does not answer. One with an old table still may. | `TestMissesAvoidAStrandedRouterWithNoTable` |

The two stalls of 1 in 108,000 each had several causes at once. Their fixes were checked by scripts, since the seeds
had taken another course by then.

## Excuses that were taken back

Three failures first changed the check and not the product, and one excuse hid a real fault. A review held each against
the promise, which excuses a stream only while one of its hosts is cut off, or its sender needs a router and has none.

| The excuse | What became of it |
|---|---|
| A tiny cache, or a router that is not serving, and any router in reach is cut off from the task's host. Each redirect was evicted before the retransmission. | Removed. A miss that follows a redirect sends a twin to where the redirect pointed. |
| A replay of any dead node's datagram restarted the clock of every stream on the host that got it. | Removed from the check, but not cured: replays that meet every retransmission still hide a dead host. That takes a token in each ping and a watch that no other packet clears, so pings between all busy peers. It was [cured](replays.md) later in another way. |
| No router in reach has the mapping. | Narrowed: the move's begin counts too, and a new check fails any commit whose begin no router has had (16 of 150 seeds, with that wait taken out of the store). With no excuse at all, 1 seed of 4,000 failed, in which routers restarted with empty or old disks while the store was in trouble. |
| Fencing may take 80 s, since the leader calls old incarnations once a minute. | Allowed only in runs where a replica's clock has jumped. No promise bounds fencing. |

Two known weaknesses were fixed with them:

- A host found dead routers one after another, at up to 470 ms each. Now the first verdict pings the next four. The
  answers only set a preference, and silence gives no verdict, so an overloaded host adds four pings a second at most.
- With no router, a receiver could not reply to a task whose mapping was older than its floor. It now sends a twin
  to the host that the packet came from. Caching that mapping would let a version go back.

Under the stricter check, seeds were biased toward these cases by a temporary edit: up to five routers, long router faults,
caches of one or two entries, few bulletins. Of 6,000, 6 stalled before the fixes and none after. A further 25,000 passed.

## Holding it to the scenarios' excuses

The check still excused far more than `perch bench` does. The worst was an accident: a host counted as cut off if it could not reach *any*
other, so one isolated host excused every stream. Any loss, any freeze, a dead source and a router that was out of touch did too.

With those gone, only 1 seed of 5,000 failed. That said more about the faults than the product: most end within 2 s, so they cannot
break the promise. Sieges were added, and further runs made every seed a siege, with no healing. Each bug has a script that failed before its fix.

| Bug | How it showed | Test |
|---|---|---|
| With routers cut from the store, nobody could place a task whose source had died. | Known; 5 in 5,000 | `TestRoutersCutFromTheStoreFindATaskWhoseSourceDied` |
| A packet missed at a source that had restarted, and the router dropped it though it knew the move's target. | 1 in 60,000 | `TestRouterSendsAMissedPacketToTheOpenMovesTarget` |
| A task went from A to B, and its move back failed while the store was down. A held the packets of senders that had never heard of the first move, and told them nothing. | 1 in 60,000 | `TestTargetOfAStuckMovePassesStalePacketsOn` |
| A router that was cut off from the task's host named neither an open move's target nor, if stranded, the host. | 5 in 20,000 sieges | `TestSenderFindsAnOpenMovesTargetPastTheRouters`, `TestStrandedRouterGivesALead` |
| After a cut healed, a sender with a good entry spent a retransmission on such a router. | 1 in 20,000 sieges | `TestPacketGoesWithThePingToASilentHost` |
| A router passed every packet to one that it heard, and that could not hear it. | 1 in 50,000 sieges | `TestRouterPassesNoPacketToOneThatCannotHearIt` |
| Two routers that needed a snapshot kept each other serving. | 1 in 100,000 sieges | `TestDetourTellsRoutersThatTheyLag` |
| With no router serving, a host used only the stranded one that had answered last. | 2 in 100,000 sieges | `TestMissTriesEachStrandedRouter` |
| Two routers died just after they had spoken, so they were not watched, and a miss gave up after them. | 1 in 60,000 | `TestMissGetsPastRoutersThatSpokeJustBeforeTheyDied` |
| The leader calls a long-gone host once a minute, and one lost datagram put its fencing off for another. | 1 in 100,000 | `TestOneLostCallDoesNotPutFencingOffForAMinute` |
| A source came back empty, and routers could not reach the target. Each redirect cleared the sender's doubt, so it never used its lead. | 1 in 100,000 | `TestLeadToAMovesTargetIsFollowedBesideATrustedEntry` |
| With no router live, both copies of a miss went to a stranded router that had died. A lost ping kept the other out of use. | 1 in 46,800 | `TestMissGetsPastAStrandedRouterThatHasDied` |
| A target's agent restarted after the restore, and a repeated chunk made it restore a second copy, or leak the buffer. | 22 in 4,000, as soon as agents restarted from their saved state | `TestRestartedTargetRestoresNoSecondCopy` |

The router that could not be heard took three tries. Not relaying while feeds fail broke a test in which only feeds are dropped. Relaying and
also forwarding broke the router's random test. Pinging the relay broke neither.

One failure in a further 120,000 sieges changed the check instead. A host's agent restarted six times in 2 s, each time losing the redirect
that got round its router. A restart of the agent of a task's own host now counts as a pause of that host. Two others were false alarms: a send buffer
that had filled while its peer was lost, and a last move whose source the storm had wrongly stated to be off.

An [independent reading](audit.md) found the cures of those two false alarms too loose, and both were tightened:

| Check | It excused | It now excuses |
|---|---|---|
| A full send buffer | Any `ErrFull` on a stream that was not waiting, even with nothing outstanding, or that had waited 20 s | `ErrFull` with over 1 MiB unechoed |
| The last move, in the healed cluster | The whole move, if either host had been wrongly stated off, even to no effect | A failure, if either host was given up or crashed meanwhile |

The check of the 2 s promise is not looser than the one it replaced. With no node ever found silent, 38 of 5,000 seeds fail, where 17 did before.

## Teeth

Each rule was taken out in turn, in a temporary edit, and seeds 1 to 1,000 and the scripts were run.

| Rule left out | The edit | Seeds that fail, and why | Script that fails |
|---|---|---|---|
| An unproven replica's earlier vote is void | It keeps its member id. | 17: Raft panics, or a commit is lost | `TestTrapUnprovenReplicasEarlierVoteIsVoid` |
| The old id keeps its seat | It is removed when the learner is added. | 52: no progress, or a commit on a minority | `TestTrapOldIDKeepsItsSeat` |
| The old log is kept | An unproven replica drops its entries. | 118: no progress, or a lost commit | `TestTrapOldLogIsKept` |
| Same incarnation | A source's restart closes the move as lost. | 20: a running task is given up | `TestTrapSameIncarnation` |
| Release is recorded | The source forgets, and later says that it kept the task. | 8: the same rule | `TestTrapReleaseIsRecorded` |
| Refusal is recorded | The target keeps its copy, and takes a late release. | none | `TestTrapRefusalIsRecorded` |
| The outcome *lost* | A move stays open when both hosts are gone. | 129: an open move | `TestTrapOutcomeLost` |
| The floor is saved before use | A new agent's floor is zero. | 10: a version goes back | `TestTrapFloorIsSavedBeforeUse` |
| `as_of` is never raised | A packet's source holds as of its stamp. | 24: a version goes back | `TestTrapAsOfIsNeverRaised` |
| Stamps strictly rise | A host follows any route that it has. | 1: a loop | `TestTrapStampsStrictlyRise` |
| Refuse only before proposing | A deposed leader refuses what it has proposed. | 7: a refused move commits | `TestTrapRefuseOnlyBeforeProposing` |

The script for the void vote plays a forgotten acknowledgement; `internal/store/replica` has a test of its own for the vote.
Random seeds rarely reach a release that arrives after a refusal, so that rule rests on its script.

Other edits showed that the remaining checks can fail:

| The edit | Seeds of 1,000 that fail |
|---|---|
| A host delivers to the next identifier when it lacks the right one. | 49 |
| No node is ever found silent. | 24 |
| The target runs the task before the release. | 916 |
| A follower acknowledges before it syncs. | 429 |
| Eviction does not raise the floor. | 130 |
| A router ignores the stamp of a packet that has missed. | 146 |

## The long runs

The first two were on 12 cores of a shared machine and the third on 16, at the lowest priority.

| Code | Seeds | Time | Simulated | Moves begun | Failed |
|---|---|---|---|---|---|
| Before the last four fixes | 1 to 108,000 | 322 s | 142 h | 1,149,416 | 3: the two stalls above, and a false alarm in which a late hop beat the final move to its host |
| After those, and with the condition on replays | 1 to 102,000 | 343 s | 135 h | 1,087,779 | 1: the stranded router with no table |
| With the excuses taken back | 1,000,001 to 1,100,000 | 413 s | 132 h | 1,031,544 | 5: two stalls behind replays, not fixed, and three false alarms at a full send buffer |

These came later, under the scenarios' excuses, on 6 or 18 cores. Each failure was fixed before the next run on new code.

| Code | Seeds | Time | Simulated | Moves begun | Failed |
|---|---|---|---|---|---|
| `5e18ff8` | 5,000,001 to 5,100,000 | 465 s | 139 h | 992,656 | 2: late fencing, and a false alarm |
| `b98a56e` | 6,000,001 to 6,100,000 | 186 s | 139 h | 990,204 | 1: the unused lead |
| With that fixed | 7,000,001 to 7,046,800 | 97 s | 65 h | 462,292 | 1: the dead stranded router |
| `b3d40ec` | 8,000,001 to 8,055,000 | 285 s | 76 h | 544,874 | none |
| The same | 7,000,001 to 7,045,000 | 80 s | 62 h | 444,980 | 1: seed 7006664 |
| With spares, on 12 cores | 9,000,001 to 9,040,000 | 101 s | 55 h | 397,680 | none |
| `b1a47ff`: also the two tighter checks and large states | 10,000,001 to 10,100,000 | 167 s | 138 h | 992,227 | none; the longest wait was 1.935 s |
| `06e93dc` | 11,000,001 to 11,150,000 | 245 s | 207 h | 1,497,439 | 1: [a receipt for an earlier agent](subscriptions.md) |
| The same | 12,000,001 to 12,100,000 | 171 s | 138 h | 998,246 | none |
| `5bfdb38` | 13,000,001 to 13,100,000 | 170 s | 138 h | 992,958 | none |
| `ea0896a` | 14,000,001 to 14,030,000 | 50 s | 41 h | 295,620 | 2: [stalls](spares.md#does-it-work) |
| `cadef02`, on 160 cores | 20,000,001 to 23,000,000 | 8 min | 4,140 h | about 30 million | 2: **a lost and a garbled message** |
| `3b5beaf`: that fixed, and long batches | 31,000,001 to 33,000,000 | 6 min | 2,775 h | about 20 million | 3: a store that waited for a dead replica |
| `c9eb9f4`, on 72 cores | 31,000,001 to 33,025,000 | 13 min | 2,816 h | about 20 million | none |
| `21a99ef`, on 80 cores | 40,000,001 to 41,000,000 | 6 min | 1,389 h | 9,920,869 | 2: stalls |
| `13a9a3e`, on 72 cores | 60,000,001 to 62,025,000 | 17 min | 2,813 h | 20,035,352 | none; the longest wait was 1.87 s |

In seed 7006664 every bulletin is lost, and a stream has backed off behind a partition that heals at 2.29 s. Its retransmission at 2.52 s
goes through a router that is cut off from the task's host. The task then moves and its old host dies, which takes the
one at 3.32 s. The next is due at 4.32 s, 28 ms too late. The sender learnt the right place within 6 ms of each loss, so
it now [sends the packet again](spares.md) when that happens.

Before spares, most long runs ended in a stall or two, at about 1 in 100,000. From `cadef02` to `21a99ef` there were two in six million seeds.
[Both are cured](evidence-of-reach.md), with four of the six more that a biased search found.

Later long runs, from `-seed 3000000`, played a million ordinary seeds at `07e2adb`, and a million biased ones with the change of `f34fb0c`, which cures the three that had failed.
Every one passed. The longest waits without an excuse were 1.91 and 1.98 s.
A core of an AMD EPYC virtual machine plays about 30 ordinary or 20 biased seeds a second.

## What millions of seeds found

After a million seeds in smaller runs had broken nothing worse than a time limit, we took the safety rules for settled. They were not.

**A message lost in a new stream** (seeds 20019412 and 20288049). A challenge made the dialer count its segments as unsent until the next flush.
If the task's timer sent a message in that same batch, it was added to a segment that had already gone out once. When that first copy came late,
the peer took it and dropped the longer one as a duplicate. The first release has the same code. The segments now go again at once, and stay sent. The streams' own tests
had flushed after every packet; they now send in between, and check that no segment ever changes.

It was so rare because simulated nodes nearly always flushed after each datagram, where a busy host reads for milliseconds. A third of
the seeds now do that too. With the bug put back, one of 60,000 seeds failed, against two of three million before.

**A bare majority that gave up** (seeds 32074299, 32597724 and 32615568), found once those batches were in. Replicas drop old reports only within
one process's life, so a late report of an earlier process replaced the true one. With the leader just dead, two such reports showed all three
replicas present and two ids lost. That had to last for 100 ms, which was also the gap between true reports. The survivors then stopped for a new era,
and waited for the dead replica. Nothing was lost. A replica now remembers how far it has heard each of a peer's last four processes, and waits 250 ms.
`TestLateReportsOfEarlierProcessesStopNobody` fails without either. Holding off an unknown process while the known one still speaks was turned down: a
late report that got in first would then shut the live one out.

## What it missed

A run on separate machines stalled a stream for 3.4 s with every router cut off from the store. The simulation makes
that fault, but excused a stream while no router in reach had the mapping, so it could not fail on it.
