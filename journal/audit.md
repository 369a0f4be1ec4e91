# The audit

The simulation and `perch bench` were written alongside the product, and could share its mistakes. So
[the audit](../docs/reference/testing.md#audit) was written by a model that had read only the project's requirements, the docs and the public
packages' comments. The code was read afterwards, for the last two sections. A second model, which never read the
product's code, later [narrowed its excuses](#the-audit-excused-too-much) and repeated the runs.

## Cutting off a stock binary without root

`perch store` and `perch router` have no hook for their sockets, and a node's address is also the one that it
advertises, so a proxy cannot stand in front. Each process instead gets user and network namespaces and a TUN device,
and the audit carries the IP packets. That also gives silent power cuts, one-way cuts and replays. A run takes about
50 s and one core.

## Does it have teeth?

Besides the broken records in its tests, two rules were taken out of the product, for one run each.

| Removed | The audit said |
|---|---|
| The cache's floor | A host went back from version 138 to 56, and more. |
| A replica's distrust of its disk | A majority without the last commits answered calls, and a replica diverged. |

One check was changed after it failed. A message never arrived, and its sender was the old copy of a task on a host
that had been stated off; dropping it is fencing. Such a copy now counts as dead until its host has stopped.

## On separate machines

Fourteen one-core AMD EPYC virtual machines, with ext4, an MTU of 1,500 and Linux 7.3: five replicas, two routers, six
hosts and the scheduler. The code was commit 3920069. One run of 265 s had 2,520 moves, 89 drains and 135,000 timed
messages. A power cut killed the programs and dropped the writes that had not been synced. The kernel stayed up, so the
runtime directory was removed to stand for the reboot. 15 of the 20 faults struck while a drain had moves left,
and the others between two drains. The faults' times were taken from their schedule's log, and clocks were allowed 50 ms.

| Fault | Result |
|---|---|
| Power cut of one or two replicas, three times | Held. Commits paused for 0.9 s at most. |
| Power cut of the whole store, twice, once behind a partition so that no reset was sent | Held. Moves committed 0.3 and 0.6 s after the replicas started. |
| The same with the runtime directories kept, so that each log had to hold all that it had acknowledged | Held. The four replicas whose logs survived the run all started proven. |
| A minority cut off: both ways, outward only, inward only | Held. The longest gap was 0.8 s. |
| The replicas split 2, 2 and 1 | Held. Moves were refused, and no message in any outage took over 12 ms. |
| A router cut off one way; power cut of one router, and of both | Held. |
| A host cut off, both ways and one way; power cut of a host | Held. |
| A replica's and a router's machines destroyed and replaced, then a power cut of two other replicas and the other router | Held. The new replica served 73 ms after it started, and all five ended with one digest. |
| **Both routers cut from the store for 6 s** | **Broken.** 16 messages took over 2 s, and up to 3.4 s. |

The first copy of the records was taken while hosts still ran, and showed 11 messages that nobody had sent. They were
all in the last moments, and were gone once the hosts had been stopped first.

## The failure

A task left a host with a cache of 8 entries, which soon evicted the new mapping. That host could then only hand the
task's packets to routers whose tables were frozen. Added to the audit, the fault broke three seeds of three.

| Fix | Result |
|---|---|
| Old hosts remember departed tasks apart from the cache (c8dfa98) | Eight seeds held. It does nothing for an old host that is switched off. Removed. |
| [A commit waits for a router](routers-out-of-reach.md) | By itself, 27 such cuts held. Kept. |
| A host passes a router's twin on to the task's next target | Added to that. It covers a cut between a move's begin and its commit, which was found by reading and shown by a unit test, not by a run. |

With the last two, ten fresh seeds held, one of them on two cores without root.

With hosts struck during such cuts as well, three runs of six still had messages take up to 3.7 s. In each, the source
of an open move had been killed or cut off, and no router knew of the move. The audit at first spared hosts during that
fault, which hid the gap. Routers now read the feed through hosts.

## The audit excused too much

Read beside the benchmark's rules, the audit was wider in five places. Each of the first four now has a broken record in the tests.

| It excused | Now |
|---|---|
| Every stream while no router was up, and that lasted only 1.5 s | Only while an end's host has no current entry, which tasks now record. It lasts 3.5 s. |
| A killed host that the task survived | Only a source that had released the task, and only without a majority. |
| The same, until the task's restart, if the task was lost to any later fault | A death belongs to the host that had the task's last step. |
| A host that was cut off, to the end of the cut | Until the move to or from it has ended. |
| Hosts were spared while routers were cut off from the store | One loses power. |

Faults that the docs promise to survive were added too: damaged disks and datagrams, 1% loss, partial cuts of a router,
hosts cut from the store, a change of members, and a death at a drain's last commit. Two bugs came of it.

| Found | How | Cause |
|---|---|---|
| With one router cut off from half of the hosts, a host with 8 cache entries lost one message on every retransmission: 3.7 and 2.3 s. The release has it. | 2 of the first 5 seeds. Repeating that fault beside a lost majority gave 1.4 and 1.8 s, which is why `-only` exists. | Leads shared 32 slots, and a busy task erased the one that was needed. They are now a map, and the same seeds give 0.26 s. |
| Routers that were cut off never read the feed through hosts, although the simulation showed that they did: up to 5.4 s. | 1 seed in 7, and 3 of 3 with that fault alone. The routers' logs showed a revision that stood still. | The real replica handed datagrams to its driver and not to the core that the simulation drives. Three seeds now give 0.9 s at most. |

Two guesses were wrong. The first bug was put down to large messages, and the messages were small. For the second, moves
that stayed open were taken as evidence, but they do so by design.

Of about 50 bad inputs to the command, one was mishandled: `perch backup verify /dev/zero` read until the kernel killed
it at 100 GB. It now checks the header first.

### Changed after a failure

Three more seeds failed, and each time the audit was changed and the product was not. Another model read each change.

| Seed | What happened | Change |
|---|---|---|
| 1146, at 91c174b | A stream's first message reached a restarted task and, within the same millisecond, its old copy on a host that had wrongly been stated off. | No sender can recall a datagram, so a lost copy that awaits fencing may get an opening. That nobody then hears from it was promised and unchecked, and is now checked. |
| 1209, at 5e18ff8 | With every router off, a move could not commit, and then its source was cut off and fenced. Two messages waited 2.1 s past their excuse, and arrived 160 ms after the commit. | The sender's entry had the latest version, but named a dead host, and there was nobody to ask. That is now excused while the move is open and no router is up. `perch bench` would still call it `stalled`. |
| 1326, at b98a56e | The store waited for 15 s with two of three replicas up. One had returned with an old disk, and was killed 38 ms into rejoining, along with another. | The audit had taken the role `follower` for a seat regained. It now also waits until the replica says that it waits for nothing. Ten runs of that sequence then held. |

The records of the two real bugs still fail under the changed checks.

## A third reading

A third model held the audit against the scenarios' rules again. Each gap now has a broken record in the tests. No run then broke a promise.

| The audit allowed | Now |
|---|---|
| 2 s for a message and 2 s more for its reply, from the actual sends | 2 s for both, from when the message was due. |
| A stream spliced from two copies, whose replies had the same bytes | A message carries its sender's epoch. |
| A task lost with a target that it had not been released to | Only the host that last ran it counts, until the release. A store edited to lose such tasks fails this check. |

One loss is still allowed that the scenarios' words do not excuse: the release is dropped, and its source dies before sending it again.
The target cannot know that the source did not thaw, so the task is lost by design.

It also judged the tests that had been relaxed after a failure, with temporary edits of the product.

| Test | Was the old one wrong? | Is the new one strict? |
|---|---|---|
| Simulation: an agent's restart counts as a pause | Yes. A restart may cost time. | Yes. With no node ever found silent, 84 of 1,500 sieges with restarts fail, and 94 without the excuse. Giving back only one timeout also gave 84. |
| Simulation: a full send buffer | Yes. `ErrFull` at 2 MiB is documented. | No. It also excused `ErrFull` with nothing outstanding. A stream that refused every send once idle failed 7 of 200 seeds, and 171 when over 1 MiB had to be unechoed, which is now the rule. |
| Simulation: a last move from a host wrongly stated off | Yes. Such a late request failed 81 of 200 seeds when injected. | Nearly. It skipped the move in 22 of 3,000 seeds, also if the request never took effect. Excusing only a host that is given up during the move passes all of those, and is now the rule. |
| When a reply is acknowledged | It was right until the threshold was changed on purpose. | No: any threshold from 30 to 900 ms passed. It is now pinned between 39 and 41. |
| A zero UDP checksum | Yes. It demanded that an omitted checksum become a wrong one. | Yes, and its constant is right. Overwriting a good checksum or a TCP header passed both versions, and now fails. |
| `TestStreamSurvivesMovesUnderLoad` | No, the product was. | The old test is back unchanged, and fails if a source gives up early. |
| Audit, seed 1146 | Yes. Nobody can recall a datagram. | No: the second copy did not have to be the older, and a splice could not show. Both are checked now, and a product that hears old copies fails. |
| Audit, seed 1209 | Yes. Had the move committed at once, the sender would have had no current entry and no router, which is an excuse. | Yes. It ends at the commit, which a test now shows. |

## On separate machines, again

The same fourteen machines. Each also sent every other a heartbeat 25 times a second, and the faults' times were worked
out from the gaps, so an excuse lasted only as long as its fault was seen to.

| Commit | Messages | Slowest unexcused | Faults |
|---|---|---|---|
| f62c4bc | 135,000 | 954 ms | Routers cut from the store five times, in each direction; power cuts of a minority, the whole store, both routers and a host; pauses; old and empty disks; a replica's machine replaced. |
| f62c4bc | 111,000 | 812 ms | Damaged and slow disks; loss and reordering; partial cuts of a router; a host's power cut while the store, and then the routers, were cut off; a router's machine replaced. |
| 11efcd3 | 95,000 | 888 ms | Six power cuts of the whole store, with its padded log; a full disk; three hosts' power cuts with routers cut from the store. |
| b98a56e | 124,000 | 1,238 ms | Most of those again, with a minority's power cut, a majority killed or paused, and a replica's machine replaced. |

Every promise held in each. The first two were judged with the wider excuses, and record no cache entries. With the narrow
ones the second still holds, and the first has late messages in its time without a router. In the second run a disk was
filled for 8 s and no write failed, so the third filled it for 32 s. One replica then stopped, and rejoined when restarted.

**A cliff in `double-move.yaml`.** At 11efcd3, on machines of 8 cores, it failed on one fresh seed of twelve (2151): 5,994
messages stalled, for up to 3.9 s, and none was lost. The run took 132 of the machine's 160 CPU seconds. The hottest task's
copy took 0.9 s twice running, and its senders then retransmitted four times as much as usual. It is not new. That seed
was then run alternately on four machines to compare builds, and its longest stall was 0.7 to 1.5 s with f62c4bc and 0.6
to 0.9 s with 11efcd3. At b98a56e one seed of ten failed too (4002): 41 messages stalled, for up to 2.7 s. Those that the report
names had an end on one host, which was already behind before the moves at 7 s.

## A fourth reading

Another model read the tests that had changed, and stopped its runs when it found the first row. The verdict on d204841 is a fifth model's.

| Change | Found |
|---|---|
| 764b4c0 replaced `TestEmptyRouterCatchesUpThroughTheHostThatAPacketNames` with an easier script, while it still passed. | That hid a regression in cadef02, on 20 of 20 seeds. c9eb9f4 restores the script and fixes the product. |
| A caller that has heard from no host cannot help an empty router at all. | It was so at 135d524 too. The guarantees now state it. |
| d204841 replaced a failing script about routers' last words with a version that has one dead router. | The old one was wrong: it withheld every packet after 190 ms, spares included, and two dead routers take about 220 ms to find. The new one is weaker, since it no longer meets two in a row. With two dead, nothing withheld, and a packet that no stream repeats, 30 of 30 trials delivered within 221 ms, before that commit, after it and at c9eb9f4. So it hid no bug, but that script had no such case [until later](bugs/two-dead-routers-were-not-tested.md). |
| The pace check in `drain_test.go` times a move at its commit, not when a follower hears of it. | It is 0.2 ms looser. |
| The trace tests have a new set-up. | It no longer tries a lagging follower. |
| The bulletin tests, and aab4708 | As strict, or stricter. |
| The benchmark tears dead hosts down one at a time. | That lowers stalls with no change to the product. |
| The benchmark's hosts get short time slices. | So does `perch host`, but embedded agents do not by default. |

## On separate machines, at c9eb9f4

Fifteen machines, with the faults' times taken from heartbeats as before. These were all the results at that commit.

| Run | Messages | Slowest without an excuse | Verdict |
|---|---|---|---|
| One machine of 8 cores, three runs at a time, seeds 9401 to 9424 | 753,000 | 1,067 ms | All held. |
| 15 machines, 333 s: real power cuts of a minority, the whole store, routers and hosts; partitions, also one-way; lost majorities; pauses; old and empty disks; a destroyed machine; `replica replace` | 173,000 | 916 ms | Held. |
| 15 machines, 88 s: `replica replace`, and at once the old replica and the leader stop; the only router returns empty and cut off from the store; power cuts; pauses | 46,000 | 326 ms | **Broken**, by one read. The other 19 checks held. |
| 15 machines, 409 s, with faults timed to about 2 ms and `-skew 20ms`: those faults again, and 19 power cuts of the whole store or a majority, 12 of them in mid-drain | 212,000 | 487 ms | Held. |

The first two runs on separate machines:

| Run | Commits of moves | Drains | Faults that struck in mid-drain | Verdict |
|---|---|---|---|---|
| 333 s | 2,957 | 105 | 21 of 29 | Held |
| 88 s | 727 | 27 | 5 of 7 | Broken, by one read |

The first run was also to kill the leader just after `replica replace`, and did not. The leader's machine sent the same command, and
repeated it after exit 3, as the docs advise. But a replacement that has already happened is also refused with exit 3 ("is a member
already"), so that loop never ends. The second run was made for this fault. With a third replica already dead, the old replica was
stopped and the leader killed within about 30 ms of the command's return. The three that were left had a leader 0.3 s later.

### One read at the edge of a power cut

In the second run the whole store lost power, and the check "without a majority, moves are refused" failed on one read. Its answer was right.
These times are by the scheduler's clock, in milliseconds past one second.

| Time | |
|---|---|
| 96 | The outage starts, according to the record. The judge allows 50 ms for clocks. |
| 101, 111, 124 | The last heartbeats of three followers arrive. Each died within the next 40 ms. |
| 154 to 159 | The read. |
| 161, 452 | The last heartbeats of the leader and the fourth follower arrive. |
| From 192 | No call succeeds until the store is back. |

The record took the third follower's last heartbeat for its death, by a clock that was 34 ms behind. It really died between 124 and 164, so
the recorded outage is wider than the true one. That is the likely cause, but nothing shows that the follower was alive at 154. The times
were not corrected, and the run was not repeated. One router's clock was 69 ms behind the scheduler's, so 50 ms was too little for these machines.

### The same faults, timed to 2 ms

Another model checked that account against the record, and found the method wrong. The third follower's last heartbeat reached the scheduler
28 ms after the outage was said to have begun. Even with true clocks, a last heartbeat is the earliest that a machine can have died, and the
check needs the latest. That verdict stays as it is. A new method was fixed before one more run, which was judged once, by the same judge.

| | Before | Now |
|---|---|---|
| Heartbeats | Every 40 ms | Every 2 ms, logged in memory that outlives the cut. 99% of gaps were at most 2.2 ms, and the longest was 19. |
| Clocks | Each machine's own | Set to the scheduler's at the start, and compared with it 20 times a second. Each fault's time is corrected by the quickest round trip of the nearest 2 s. |
| A fault starts | At the last heartbeat | When the first missing one was due. For a majority, that is on the third replica to go. |
| A power cut ends | At the first new heartbeat, 0.1 to 0.2 s after the launch | Just before the process is launched. A pause ends at the next heartbeat. |
| `-skew` | 50 ms, assumed | The clocks' measured spread, rounded up to 5 ms and kept between 10 and 50. They drifted 18.9 ms apart, so 20. |

Links were not measured, since no fault divided the replicas or cut off a host. Every promise held, at c9eb9f4 on fifteen new machines of two cores.

| In 409 s | |
|---|---|
| Load | 3,408 commits of moves, and 114 drains. 90 messages took over 2 s with an excuse. |
| Power cuts of the store | 14 of all five replicas, one of four and four of three. 12 of the 19 struck in mid-drain. |
| Other faults | `replica replace` with a replica dead, and within about 20 ms the old one stopped and the leader killed; the only router back empty and cut off from the store for 11 s; pauses of a host, a router and a majority; a host's power cut. |
| Calls made and answered without a majority | 2,522, and none succeeded. 46 calls began in an outage's first 60 ms. |
| The last call to succeed before an outage | It began at least 6 ms before the recorded start, so none needed the allowance for clocks. |

This supports the account but does not repeat the case. In the broken run the leader's last heartbeat came 37 ms after the third follower's.
Here the leader outlived the majority by 7 ms at most, and no read began in that time. Only the audit on one machine tries that, when it cuts the leader off from a majority.

## At 21a99ef, with a leader left alone

The audit was repeated after a fix to elections, by a model that wrote neither the fix nor the timing method. All 24 fresh seeds held on one machine.
So did one run on fifteen new machines, which was timed by the same scripts and judged once. The clocks drifted 14.8 ms apart, so `-skew` was 15 ms.

| In 328 s | |
|---|---|
| Load | 2,747 commits of moves, and 89 drains. 63 messages took over 2 s with an excuse. |
| Power cuts of three replicas, 0.3 s apart | Eight, of which six spared the leader. In one of the six, the first cut took the leader, and the one spared had led for 0.3 s. |
| A leader left alone | It stepped down after 0.4 to 0.6 s. All 596 reads in those six outages were refused. The earliest began 12 ms in. |
| Other power cuts | Two of the whole store, one of a minority, one of both routers and one of a host. One replica returned with an old disk, and one with an empty disk. |
| Other faults | Eight leaders killed, one of them just after `replica replace` moved a seat to the spare machine; routers cut from the store for 7 s; pauses of the store, a router and a host. No machine was destroyed. |
| In mid-drain | 10 of the 11 lost majorities, with all six that spared the leader, and 7 of the 8 kills. |
| Calls made and answered without a majority | 1,609, and none succeeded. The last to succeed before an outage began at least 7 ms before its recorded start. |

### Reading the timing method

It is strict enough for deliveries, commits and refusals, given faults that leave links alone. It takes no time from the calls that it judges, and
an excuse for a lost majority or router ends before the process is launched. It is looser than the promises in these places.

| Looser | In this run |
|---|---|
| The judge skips `-skew` at each end of an outage, though the times are already corrected. | With no allowance, still no call succeeded. |
| Nothing records the 20 s limit on recovery, and heartbeats do not show a replica or router that exits by itself. So "the cluster recovers by itself" says little. | `perch status`, polled each second, was unhealthy for 9.2 s at most, the fault included. Each replica and router was launched once, and once more for each fault that ended it. |
| Any gap of over 400 ms in heartbeats counts as a pause, even an unplanned one, and on a host that is an excuse. | Every recorded fault was planned. Other gaps were under 8 ms. |
| An outage ends when a third replica is launched, so refusals go unchecked while a majority runs but is unproven. | After six cuts, one replica returned 2 s before the others. No call succeeded until they were back. |
| Excuses are wider by `-skew` at each end. | That is 15 ms, and the slowest message without one had 1.1 s to spare. |

## At 13a9a3e, with partitions and replacements

A model that had not read the product's code repeated the audit. Every promise held in every run.

The audit used to keep hosts' faults away from `replica replace`, since they delay datagrams. The docs now promise that the old replica and the leader
may stop as soon as it returns, so that lock is gone. Only two of the 24 seeds then began a replacement while datagrams were reordered or lost. So 12 more
played little else, and 33 of their 60 replacements began that way.

The timing scripts were written anew, and now measure links too. Replicas send each other a heartbeat every 2 ms, and so do hosts; other pairs do every 20 ms.
There is a majority while some running member has links both ways with two others. A host is cut off from when its first link to another host
fails until its last returns. The times came from heartbeats and launch logs alone, and were compared with the schedule before each record was judged.

| Run | Messages | Slowest without an excuse | Verdict |
|---|---|---|---|
| One machine of 8 cores, three runs at a time, seeds 9601 to 9624 | 746,000 | 1,088 ms | All held. |
| The same with `-only 'is replaced\|reordered\|1% of\|majority is paused'`, seeds 9625 to 9636 | 363,000 | 624 ms | All held. |
| 14 machines, 350 s: real power cuts of a minority, a majority, the whole store, routers and hosts; the replicas divided, a host cut off, and routers cut from the store, each both ways and one way; pauses; old and empty disks | 205,000 | 912 ms | Held. |
| 15 machines, 286 s: `replica replace` and at once the leader's power cut, four times; the leader's machine destroyed and replaced; the last holder of a commit back with an empty disk; more power cuts, a one-way cut and a pause | 158,000 | 799 ms | Held. |

| On separate machines | 350 s | 286 s |
|---|---|---|
| Commits of moves, and drains | 2,979 and 102 | 2,717 and 96 |
| Faults that began in mid-drain, counting those that overlap as one | 21 of 31 | 13 of 14 |
| Lost majorities, and calls made and answered in them | 10 and 1,426 | 2 and 306 |
| Messages over 2 s with an excuse | 432 | 840 |
| The clocks' spread | 19.9 ms | 16.7 ms |
| The longest gap in heartbeats that counted as no fault | 216 ms | 72 ms |

| Fault | Seen |
|---|---|
| Two replicas cut from three, six times, half of them one way | Five had the leader among the two, still in its clients' reach. Moves went on. |
| The replicas split 2, 2 and 1, once both ways and twice one way | No call succeeded. |
| `replica replace` with one or two members dead, four times, three of them in mid-drain | The leader was frozen within 0.2 ms of the command's return, and then lost power. A bare majority of the new members committed a move within 0.45 s. The old replica was dead beforehand twice, was the leader once, and once stopped 0.3 s after it. |
| The leader's machine destroyed | Its replacement served 0.2 s after it started, and then made a bare majority with two others. |
| Two replicas cut off; the other three lose power, and one returns first, with an empty disk | The judge's outage ends at that return. Counted apart, none of the 127 calls in the next 4.8 s succeeded. |

No replica or router exited by itself. No host's or router's machine was destroyed, no router came back with an old disk on separate machines,
and no disk there was full, slow or damaged.

## Reading the benchmark

A move that is reported both to its caller and by a drain had come to be counted once, after a scenario failed on
it. That was right in intent, but the check was no longer as strict.

| Found | Now |
|---|---|
| The coordinator merged reports by move id alone, before the judge saw them. A store that lost commits and used the ids again was hidden. | Only exact repeats within one drain's events are dropped. |
| The judge merged any identical reports, even two of a drain's, which is what redoing a lost commit can look like. | It merges one caller's report with one drain's. |
| A merged move's majority was checked at the answer that was kept, which might be the later one. | At the earlier one. |
| A store that never came back gave `ok`, with a note. | It is `commit_lost`, unless it has a reason to wait. |
| A frozen task counted as dead if its target was killed, even if its source should have thawed it. | Only after the release. |

These are left as they are, and qualify the figures:

- `when: committed` kills a host when the store's answer arrives, and the store holds that until routers have the commit.
  In `rack-crash.yaml` the kill came a median of 34 ms after a majority had synced, and 195 ms on an overloaded machine.
- A drain's move starts when the harness hears that it began, so its `commit_ms` leaves out one commit.
- On a crowded machine hosts get huge pages and are served in rounds. The report says when that happens.
- The clock waits for hosts to subscribe, and each process collects its garbage just before it starts.
- A killed host's process is torn down at idle priority, after it has been silenced. Hosts that will not return are torn down one at a time.

After these changes `smoke`, `quorum-loss`, `double-move`, `router-faults`, `rack-crash` and `failover` exited 0 once
each. The last two had first failed on `stalled` and `late_resume`, on a machine with a load average of up to 170,
where streams with no moved end waited up to 0.2 and 1.5 s. They were run again when it was quieter.

## Reading the assumptions

| Read | Against | Found |
|---|---|---|
| Saving, applying, votes, reads and snapshots | The source of go.etcd.io/raft 3.7.0 | Nothing. Responses wait for their write, and a fetched snapshot never replaces entries that match it. |
| The log, snapshots, routers' tables and keys | The rule that a name lasts only once its directory is synced | A starting replica removed old snapshots before syncing the directory. After a crash just behind a rename, a power cut could have brought the old log back without its snapshot. It now syncs first. No test shows this, since the test disk keeps or loses all names together. |
| `recvmmsg`, `sendmmsg`, segmentation and coalescing | What is known of the calls; the kernel's source was not opened | Nothing in the code. Sockets ask for 4 MiB and get less without warning where `net.core.rmem_max` is lower; here it was 4 MiB. |

[TUN and CNI](kernel-and-cni.md) were read later. Backup and the founding of eras were not.

## After the rewrite of routes, handoff and drains

A model that wrote none of the product extended the audit. It read the product's code to plant bugs and to trace failures.

### A test that was wrong

Seed 954923 failed in half its runs: five outages of the majority filled 16 of the 20 s that a host was given to register. No host can
register without a majority, so the 20 s now count only time with one. Waits for the store's own recovery never overlap an outage, and
are as they were. The run, once cut short, had also blamed messages to tasks that the store had had no chance to call lost.

### Excuses that went

| It allowed | Now |
|---|---|
| An opening to reach two copies of a task | Never. |
| A stall while a source that had released its task was dead, and the store had no majority | Only while no router is up. |
| A message to a lost task to vanish | The sender gets an error within 2 s of the restart. |
| Any later reset of a stream that was opened while its peer was lost | One of the two copies that it joined must have been lost. |
| 20 s for fencing, of a host that was away for 1.5 s | The documented 2 s or 13 s, for each copy and for the agent, also after 13 s away. |
| A safe host to hold a task that sent nothing, or any task that was later lost | The history must show the host empty, and "safe" in a list of hosts counts too. |

### Tasks on the kernel's sockets

The probes keep the streams' record format, so every old check applies to TCP unchanged. Three things had to be decided.

| Problem | Choice | Why not otherwise |
|---|---|---|
| After a cut of 3.5 s, Linux sleeps until 6.2 s, past the excuse. | Probes set `TCP_RTO_MAX_MS` to 1 s. | A wider excuse would hide more. The limit does hide one thing: a restored socket has no round trip, and resends at 1.0 and 4.2 s. |
| A new task has no namespace, and a drain can move it before its machine attaches one. | Attach, ask the store whether the task is still here, and only then start. | Starting on the creation's event strands a copy. |
| A program under CRIU cannot see its freezes or its host. | It reads the host's name at each step, and appends to one file. Its limit is 10 s. | Output through pipes loses lines in a power cut, which would look like invented messages. |

Two runs without that limit, on a machine with a load average over 100, had messages of up to 3.0 s with no excuse. The one that starvation
could not explain was a new connection during 1% loss that took 2.06 s, as two lost SYNs would.

### Wrong clocks

A copy of the audit and of `perch` was built over a changed `time.Now`. Nodes were off by 0, 3 s, 45 s, 10 minutes, and 1, 2 and 11 hours,
and each one's error changed sign every 17 s. Only the wall clock was wrong. Two runs on streams held. Of three on sockets,
one held, one was starved, and one met a crash of the audit's own mover.

### Power cuts on one machine

At first no separate machines could be had, so `-disks` gives each replica and router an ext4 image. A power cut shuts that file system down without
flushing its journal, and mounts it again. Unlike a wrapper inside the product, this also tests the real system calls.

### Planted bugs

Each was put in a copy of the product and played once, with one kind of fault.

| Bug | Failed |
|---|---|
| A drain leaves one task on each host, or all | A drained host is empty |
| A drain never calls a host safe; every move is refused | The cluster recovers |
| Every move loses its task | A task is lost only with a host |
| The cache takes an older version | Versions never go back |
| Request ids are not remembered | One answer; refused never happens; committed stays |
| A leader reads without confirming | Without a majority |
| Duplicates reach tasks | No datagram arrives twice |
| Unaccepted and closed connections are not carried | Streams end only when a task is lost |
| One restored byte is flipped | In order, once and whole |
| Streams to a restarted peer are not ended | Streams resume; streams end only when a task is lost |
| A host ignores its fence for 4 s | At first nothing: routers fenced each busy copy within 130 ms. The check now also times the agent, and fails. |
| Held packets are dropped | **Nothing.** A retransmission repairs it well within 2 s. |
| A returning host does not ask whether it was given up | The same: nothing at first, and now the agent's time. |
| The log is not synced; syncing does nothing | With `-disks`, the cluster recovers: after a power cut of the whole store no replica can prove its log. |

### Failures

| Seed | What happened | Whose fault |
|---|---|---|
| 1005, sockets, 3f826aa | A rebooted host refused to start, because another cluster on the machine had a task with the same address. | The product's. Devices now carry their cluster's mark. |
| 668119, criu, 274b2f4 | A task was lost while its target prepared, and was restarted there 120 ms later. It took over the abandoned namespace, could never move, and a drain never ended. | The product's. Such a namespace now belongs to its move. |
| 1002, sockets | Connections hung for ever. A probe listened before it had started, and was then withdrawn. | The audit's. |
| 449343 and 463975, sockets | Copies ran on after a fence. The audit had not closed the agent, which is what waits for the mover. | The audit's. |
| 463975, sockets | A reply took 2.2 s across two freezes, by a mover with a fifth of a core. | The promise does not count a mover's time. Only such freezes are now taken off, which leaves 1.7 s. |
| 982846, sockets | A closed connection that the agents had carried resumed 2.3 s after a cut. It had lost the limit on its back-off, and had no round trip. | The namespace now sets the limit. The slow start is the product's, and shows only under loss just after a move. |
| 362522, criu | A closed connection was reset after its agent had been down for 3.7 s. | Probably the audit's limit. With it, a trial with 12 s down lost 10 of 10 closed connections; with Linux's defaults, or a number of tries, none. The trial lost none at 3.7 s. |
| 638671, criu | An `echo` task was lost with its agent, as documented. | The audit's. It now creates and deletes namespaces in such runs. |
| 730135, streams | A host was fenced 8 s after its return. It had been cut off while it registered, started only then, and was fenced 100 ms later. | The audit's. An agent's time now runs from its start at the earliest; its copies' time is as before. |
| 181641, criu | No move was refused in two outages. All that were made had request ids, and so were rightly unknown. | The audit's. It now makes four a second without one. |

### The runs

While the product changed, from c853c88 to 944749c, 101 whole runs were made on a 32-core machine with a load average of 40 to 280: 40 on streams, two of them with
`-disks`, 33 on sockets and 28 under CRIU. The 11 that failed are in the table above, but for one in which the audit's mover crashed. Two runs found bugs in the product.

At da1117b, seed 1456082 on streams failed "a drained host is empty". A move to a host was open, with no router to let it commit, when that host was cut off and
wrongly stated to be off. The store then called the host safe, and ended the move as lost 2 s later, once the source had given its word. The statement lost the task, and
the move could no longer commit. So a move to a host that is off no longer counts as on its way there. If one did commit, the check would still fail.

Twelve separate machines became free at the end: three replicas, two routers, six hosts and the scheduler. Six clocks were set wrong, by 3 s to 3 hours, and two more jumped.
The scheduler pinged each machine every 5 ms, and the gaps gave the faults' times, with 300 ms allowed for a partition to spread. In 130 s there were two power cuts of the whole
store, others of a replica, both routers and two hosts, five partitions and a pause. It was judged once, with `-skew 30ms`, and held.

The same faults on sockets **broke** a promise, and that is not fixed. A host was paused for 3 s. A client made three connections to a task there, and then moved
with all three in `SYN_SENT`. When the host woke, two worked and one was reset, before the server had accepted it. No packets were captured. The
server will have had the SYNs of both the old socket and the restored one, which is where to look first.

Seed 1768474 on sockets, on one machine, had the same reset: the client moved twice in `SYN_SENT` while datagrams were reordered. The error is that of an established socket, so
the server had dropped its half. A guess: the agent hides timestamps only in the first SYN-ACK, and the client resets one that echoes its old clock. Eighteen runs with only
paused and starved hosts had no reset. In seed 1728143 a new connection took 3.06 s at 1% loss, with a move of its server after 1.6 s. That is three lost handshakes, and is unexplained.

### Sixty runs at 1215f01

Another model, which wrote none of the code, made five runs on each of twelve machines, and repeated none. All 24 on streams held, seed 1456082 among them. Of 36 on sockets 33 held, seed 1768474
among them, and none had the reset. The three that failed, seeds 1728143, 2100508 and 2100510, were late. Seed 1728143 failed at another fault than before, so its 3.06 s is still unexplained.
In seeds 2100508 and 2100510 a sender with a backlog moved just after an agent's return. A guess: a restored socket has no round trip, and waits 1 s to resend. No packets were captured.

| Read | Found |
|---|---|
| A move to a host that is off; patience without a majority; an agent's fencing timed from its start; no error on a closed socket | The old checks were wrong, and the new ones excuse only those cases. The first has no broken record in the tests. |
| A starved mover's freezes | A little too wide: the whole freeze is taken off, with the agents' share of it. |
| The mover's test allows a repeated SIGTERM | Only for a killed agent. The order is checked as before. |
| 6bfae25, the wait for a late peer | A bug that no run was traced to. After one echo of over 100 ms, a steady sender put its own retry off for up to 1.87 s, against 0.22 s before. With 5b50115 the same trial gives 0.42 s at most. |
| 1215f01, the reset | Not fixed: a carried `connect` that is never answered stays in the agent's list, which keeps that task's packets on the slower path until its next move. This was read, and not run. |

### With the kernel's timers

The probes no longer cap TCP's back-off. [The agent resends](tcp-through-moves.md#timers-after-an-outage) in its place. These runs shared a busy machine, six to ten at a time, and
each batch followed a fix. The batch of ten had 250 processes wanting 8 of the other cores.

| Batch | Runs | Late | Slowest, s |
|---|---|---|---|
| 9569f46 | 3 | 3 | 8.2 |
| The first resending | 6 | 5 | 5.6 |
| One clock | 6 | 2 | 2.8 |
| The latest header | 8 | 0 | 1.7 |
| The same | 10 | 4, and 1 inconclusive | 4.1 |
| The same | 8 | 1 | 2.05 |
| 677e3b2 | 8 | 0 | 1.5 |
| 4719e46 | 6 | 1, and 2 inconclusive | 5.0 |

One message of those, in seed 8106, took 2.02 s after a short outage of its receiver's agent, and is unexplained. Seed 9302's stream of 3.7 s had no trace, and looks like the [first case below](#repeated-outages). That run also had connections
that waited for Linux's own SYN, probably since their repeats shared a slot and went unnoticed, so every SYN is now kept.

| Changed in the judge | Why |
|---|---|
| Only a starved mover's own steps are taken off a wait. | The whole freeze had been, with the agents' share. |
| A dead peer's kernel may have acknowledged a message if the copy that had the stream still took steps when it was sent. | Seeds 7003 and 9203 each blamed one message that was sent within 40 ms of its receiver's power cut. The stream had been opened while an earlier copy could still be running, and that hid the excuse. |

## A review of changed tests

A model that wrote none of the product read every test and check that changed after 9569f46, and planted bugs where it had doubts.

| Change | Found | Now |
|---|---|---|
| The judge's excuse for a dead peer's kernel | **Too wide.** Any earlier death of the task, even the wait for its first namespace, excused a message that a live copy never got. | The copy that had the stream must itself have died by the deadline. Eleven records were judged again, and no verdict changed. |
| The benchmark's journal skips records that a kill cut short | Such a record was never seen before either. But a page of zeros passed too. | That is damage again. |
| The luggage's rig let a move abort on a connection whose opening the agent had missed | No test needs that, in 200 random histories. | It fails the test again. |
| The tests of a crowded machine went with their rule | Polling on a full machine, and never reading the load, both passed. | Each has a test. |
| A drain among unsubscribed hosts must make 3 laps in 4 s, and not 4 | It makes 3, so the product is slower there. The same test's bound on bulletins fell from 13,750 a second to 3,906. | Left, as a trade. |
| Ages, the census's encoding, restores with `--take-over`, the window's backlog, a starved mover's steps | As strict. A stopped clock and a dropped field were both caught. | |

Two faults were added for the store's new rules: a clone of a host, and a restored copy that runs beside the store. Older seeds now draw other orders.

### A second review

Another model read what changed from 1bfcab7 to ec09660. No changed test is weaker, and the simulation gained one script and no excuse.

| Change | Was the old test wrong? | Planted bugs that the new one caught |
|---|---|---|
| A stale cache is traced for a task that has sent nothing | Yes: [a leftover probe](flaky-tests.md#a-probe-that-outlived-its-trace) could correct the cache. | No finding, and a finding that names the wrong host. |
| The test of allocations ticks the receiver | Yes. Without the tick its mailbox loses an echo, which leaves a packet kept. | An allocation in `send`, either pool unused, and a wrong count of kept packets. One in a lone echo passed, so that case is added. |
| A plan's moves freeze for 24 ms, and not 5 | It was outdated. With spaced starts only 4 of a group's 5 moves were open at once. | A limit that is one too high, a group that is never woken, and a new leader that does not plan again. |
| A drain runs for 612 ms before its router goes, and not 100 | The same: 26 of 64 moves had begun. | Taking moves back three times later, and 72 open moves on a host. |
| `TestProgramsAreOrdinary` reads its own time slice first | Yes. The step may reset the main thread's. | An inherited slice, and an inherited OOM score. |
| The test of a socket's options calls `setBuffers` | The function was split from `setOptions`. | Lost buffers, and a lost congestion control. Dropping any condition of the new `fits` passed every test of the movers, so each has a case now. |
| The luggage's rig introduces peers, as a move does | It follows the product. | No introductions, lost early packets, a lost tail, and no resend for an unmeasured socket. |

Reading the product's changes found two faults. Each has a test that failed first.

| Fault | Cure |
|---|---|
| A host that has backed off tries routers 200 ms apart, and a packet 200 ms later began the search again. With one slow peer to keep it backed off, a steady sender tried 3 of 16 routers in 2 s. With those three and the task's old host dead, it could not find the task while the backoff lasted. | Later packets leave a search alone while it widens and no router answers. The crowd's tests and 5,000 biased seeds pass. |
| A held-back task pays for what its timers queued at 8 segments in 100 ms. One message of 1 MiB stopped all its timers for as long as the test ran, and would have for about 10 s. | The debt is at most 1 s. Forgiving it all would undo the hold, since a late timer sends all that is due. `busy-rack` was not run again. |

Left as it is: one lost packet, or a cut between two hosts, also counts as congestion. A quiet host then takes a second longer to get round a fault, as [the guarantees](../docs/reference/guarantees.md) say.

### Repeated outages

`-tasks sockets -only 'an agent is killed, and|a host is cut off|a host is paused'` strikes hosts 15 times in 90 s. With every segment traced, and ten runs at a time on an overloaded
machine, 7 of 10 had late messages, of up to 6.4 s. None lost or repeated anything. One stream was read in each of five.

| Seeds | Cause | Now |
|---|---|---|
| 3030041 | After an outage the agent kept only what the socket repeated. The peer moved and forgot what it had out of order, and the hole waited 3 s for the kernel's timer. | The agent keeps all that a socket sends for 5 s after such trouble. |
| 3261678, 3445983, 3697795 | A `connect` waited for Linux's next SYN. The agent had probably kept no copy. | Every SYN is kept, but for one sent while the agent is down. |
| 3524998 | A restored socket sent its first data while its own agent was down. Its probe repeats only the last segment, so the agent has only that. | Fixed later, by [giving restored sockets a short timeout](tcp-through-moves.md#a-restored-sockets-first-timeout). What follows is from before that. |

With both fixes, and eight at a time, 3 of 8 were late: seeds 3075376, 3438471 and 3926551, by 2.7, 2.07 and 2.05 s. All three were the last case. Each further move starts the socket's 1 s again.
Only the mover can read the socket's queue, so a cure would have to be in each mover. A forged SACK of the oldest segment should not
wake the socket, since Linux looks for reneging only when data is acknowledged. Making the move wait would still leave the timer of 4 s. Neither was tried.

Seed 5561320, a whole run alone on a quiet machine at d46ded4, was late by the same order of events: 2.17 s. On such machines, two at a time, 1 of 16 runs of repeated outages was late. In seed 759117 the
socket did not move, and its timer of 4 s ran into an outage of the peer's agent: 6.8 s in all. A mover that sent a copy of a stalled queue at each restore would cure the others, but not that one.

### Earlier results

| Tasks | Build | Runs | Held | Slowest, ms |
|---|---|---|---|---|
| `streams`, each alone on a machine | 1215f01 and 5b50115 | 36 | 36 | 1,116 in the first 24 |
| `streams`, four of them with `-disks`, ten runs at a time | cedba76 and f295328 | 11 | 11 | 1,494 |
| `sockets`, among those | The same | 8 | 8 | 1,858 |
| `criu`, among those | cedba76 | 1 | 1 | 5,417 |
| `sockets`, among eight runs | d46ded4 | 3 | 2, and 1 inconclusive | 2,689, while every host slowed down |
| `-disks`, among those | d46ded4 | 2 | 2 | 1,666 |
| `criu`, among those | d46ded4 | 3 | 3 | 7,016 |

### At d46ded4

Fresh seeds on 8-core AMD EPYC virtual machines, with Linux 7.3 and BBR. The eight machines went through power cuts, an empty disk, four partitions and four pauses.

| Tasks | On | Runs | Held | Slowest, ms |
|---|---|---|---|---|
| `streams`, two with `-disks` | One machine each | 8 | 8 | 962 |
| `sockets` | | 8 | 7; seed 5561320 is above | 2,169 |
| `criu` | | 2 | 2 | 1,359 |
| `streams` and `sockets` | Eight machines | 2 | 2 | 846 |

## Gateways and names

A model that wrote none of the product listed the promises from the requirements and the manual. It wrote the checks first, and read the product's code only to plant bugs and to explain failures.

| Promise | Had it a check? | Now |
|---|---|---|
| The five main ones, on streams and on the kernel's TCP and UDP, and with starved hosts | Yes | |
| Outside connections last through moves, drains and a gateway's death; nobody gets another's traffic | No | Eight outsiders run the tasks' own probe, as clients and servers, so the checks of order, addressee and time apply to them. |
| Only the prefixes pass | No | A ninth outsider, beyond the prefix, sends datagrams and is sent them. |
| A name is unique, lasts through moves and loss, and is freed by deletion; DNS works without a majority | No | Every answer is compared with the store's history. Names change hands 2.5 times a second, or a stale table would look right. |
| A busy host | Only a quota, which stops it outright | It also shares one core with four spinning programs. |
| Clocks need not agree | On separate machines only | The same. A time namespace cannot shift the wall clock, and Go bypasses `LD_PRELOAD`. |

Both gateways run on the outsiders' machine, so the kernel withdraws a dead one's route and the audit needs no IPv6 router of its own. The price is that no gateway is paused or cut off.
Outsiders get each excuse twice over, because their kernels back off and no agent resends for them. DNS datagrams are not damaged, since only UDP's checksum guards them and the audit clears it.

| Planted | Caught by | Violations |
|---|---|---|
| The next task's address, at one revision in 100 | DNS never names another task | 9 |
| A router answers while it catches up | The same | 2 |
| SERVFAIL once the table has stood still for 500 ms | DNS answers without a majority | 232 |
| A gateway ignores its prefixes | Gateways pass only their prefix | 2,007 |
| A gateway gives one datagram in 256 to the next task | Traffic reaches only its own task | 72 |
| A host never leaves a silent gateway | Outside connections keep the same deadlines | 1,053 |

The last was missed at first: it had been built into `perch`, and the hosts of `sockets` are agents inside the audit's own binary.

### A slow network hid a dead gateway

In seed 7162003 a new connection from outside took 2.25 s. A gateway had been killed while datagrams were reordered by up to 250 ms. A host shuns a gateway after 32 ms without an echo, so it shunned both.
The hash then chose the dead one until the routers forgot it, which cost two SYN-ACKs. That is read from the code, and a unit test shows it. Ten runs of only gateways' deaths, agents' deaths and reordering had it: nine were late, by up to 3.1 s
where the machine was not overloaded.

| Option | Why, or why not |
|---|---|
| Take the gateway that was shunned longest ago | It goes back to the dead one at each late echo, and packets would pass between two dead ones for ever. Not built. |
| Any echo ends a shun | Flows would keep returning to an overloaded gateway. Not built. |
| Among shunned gateways, prefer one that has echoed since | Kept, in 83b23c6. Two runs with 30 deaths each, under almost constant reordering, had no late message. The slowest took 1.97 s, so there is little margin. |

### A name that changed hands as the majority went

In seed 7166412 a name was taken over, the scheduler's watch showed that, and the leader was killed at once. No router had the change. For the 4 s without a majority all three gave the previous holder, in 42 answers that were over 2 s stale.
The caller had been told "unknown", and could then have been told "committed" if no router was in reach. **The stale answers after "unknown" remain**, and the check can still fail on them. [The manual](../docs/reference/network.md#dns) states it.

Routers could refuse to answer without a majority, but then every name would fail for the sake of one. A naming is now confirmed only once a router has it ([names](names.md#a-change-that-no-router-has)). Watches are not held back.

### No router would answer

In seed 7164007 the whole store lost power just after revision 1,065. All three routers had heard of that revision, and none had received it. They called themselves stranded, and gave SERVFAIL from 2 s later until the store
returned. Six lookups went unanswered for 2 s. Packets kept flowing. A second run had the same. **This is not fixed.** The missing revision could be a naming, so refusing is safe, but it breaks "DNS needs no majority" for as long as the store is away.
Now that a confirmed naming is on some router, routers that reach each other and are equally behind could answer. One that is stranded alone must not. That was not built.

### Not explained

| Seed | What happened | What was tried |
|---|---|---|
| 7162003 | An outsider began a message of 128 KiB 41 ms after a gateway was killed, and 6 ms before its receiver's agent was. It had not arrived when the run ended 39 s later, and the connection was still open. No packets were captured. | Five traced runs killed agents under eight senders of such messages, two of them with a gateway. None had it, and nor did seven of the same seed at 76b1fc2. |
| 7170061 | A `connect` began 13 ms before its server, which had just been restarted, listened. Its message took 2.18 s, with no majority and a router cut from the store. Others to that server were prompt. | Nothing. No packets were captured. |
| 7166411 | On an overloaded machine, seven short connections between two tasks were reset after 25 s without an answer. Both tasks had moved meanwhile. | Nothing. |

The overload was a mistake in running the audit: four or five runs with packet capture on 8 cores. In the worst, two datagrams in three were lost, and messages took over a minute. No process was delayed for a second at a stretch, so the
verdict was "broken" and not "inconclusive". The judge does not know what the audit's own devices drop. No message went to the wrong task.

One check was changed. In two runs of over 1,024 tasks, hosts cached a deleted task under the version of a later deletion, since tables merge tombstones. That entry has no locator, and is true. The check now admits that case alone.

One fault was changed. It killed an agent 7 ms after the store had registered it, and then stated the host off. The agent had saved nothing and had no task, so its successor registered afresh, and the audit waited in vain for it to be fenced.
The fault now waits until the agent is up.

### The runs

Each had an 8-core AMD EPYC virtual machine to itself, unless the table says otherwise. Planted bugs and the seven trials with altered faults are left out, as are runs that were stopped to end the overload.

| Build | Tasks | Runs | Held | The others |
|---|---|---|---|---|
| 34ae3c2, without the new checks | `streams`, in a row | 20 | 20 | |
| The same | `sockets`, in a row | 20 | 20 | |
| 34ae3c2, with them | 1 `streams`, 4 `sockets`, 1 `criu` | 6 | 5 | 7162003 |
| 31f4517 | `streams`, in a row | 20 | **19** | 7164007 |
| The same | `sockets`, three faults only, two to five runs on a machine | 10 | 0 | Nine were late, and one was inconclusive, as `-only` leaves promises untried. |
| The code of 83b23c6 | `sockets`, overloaded | 13 | 8 | 7166321, 7166411, 7166421 and 7166521 were late. 7166412 had the stale name. |
| The same | `sockets`, at most two on a machine | 9 | 9 | |
| Between 83b23c6 and 76b1fc2 | 9 `sockets`, 4 `criu`, 2 with `-disks` | 15 | 14 | 7170061 |
| 76b1fc2 | `sockets`, seven of them with seed 7162003 | 28 | 27 | No router would answer. |
| 9beafba | 6 `streams`, 2 with `-disks`, 8 `sockets`, 4 `criu` | 20 | 20 | |

At 9beafba the slowest message without an excuse took 996 ms on streams, 1,417 ms on sockets, and 7.6 s under CRIU, whose freezes count. No series of twenty in a row has held with the new checks.

Two runs on sockets used eleven machines: three replicas, two routers, four hosts, the outsiders and the scheduler. Seven clocks were wrong by 3 s to 3 hours, and three jumped, by a minute back to a day ahead. The faults were two power cuts of the whole store,
others of both routers, two hosts and a replica that lost its disk, three partitions, a pause, and two gateways' deaths. Gaps in a heartbeat of 5 ms gave their times, and the judge had `-skew 50ms`.

The first, on the code of 83b23c6, held. The second, at 9beafba, was judged **broken**: three connections were refused as the probes started, before any fault. The dialer's clock was 35 and 51 ms ahead of the servers', as the least delays of datagrams
show, so it had dialed 11 and 4 ms before they listened. The judge allows no skew at a task's first start. With the hosts' records corrected by those errors the run held, and its slowest message took 668 ms.

## Seed 1 on few cores

Seed 1 broke twice on sockets and twice under CRIU, on three shared cores, and once more on sockets with six. Each was read from its record. No packets were captured.

| What broke | Cause | Now |
|---|---|---|
| A call was refused as interrupted, and its repeat committed. Twice, once with no starvation. | The audit's. Its 3 s ran out before the request reached the log, so the id was unused. The move began 3 ms into the repeat, 71 s later. The scheduler knew that of two other refusals, and not of this one. | It does not send such an id again. The check is unchanged. |
| CRIU: no move in 20 s | The audit's. Three moves were asked for in that time, and committed after 11, 13 and 17 s. It counted only those that a first try answered, and so within 3 s. | A repeat counts if its first try began after the fault. |
| A new connection took 7.7 s | Perch's; see below. | Partly fixed. |
| Messages never arrived, and outsiders were up to 58 s late | Overload. Between tasks the median datagram took 1.1 to 1.5 s for 6 s, where it usually takes 4 ms. It began as a host returned from a cut and lasted 16 s. That host was stated off 80 ms after the messages' deadline. Whether retries prolonged the overload is not known. | Left. The judge sees a process that cannot run, but not a queue that grows. |
| CRIU: a message never arrived | Not traced, since the record was gone. The wait for a move had cut the run short 12 s later. | |

### A handshake that measured an outage

The first guess was the SYN's backoff, but a task repeats its SYN every second. Two connections began while no router was up, 1.28 and 0.56 s before a route came back. Their agent was killed about 10 ms later.
Their messages arrived 6.4 and 2.8 s after that: five times each handshake, which is a loss probe at two round trips and a timeout at three. The new agent had no copy, and a socket that has not backed off cannot be roused.

| Option | Why, or why not |
|---|---|
| Move the echo of a SYN-ACK that is over 1 s late up to 200 ms ago | Kept. Without it, an outage of 2 s gave the socket a round trip of 2.05 s. |
| Hide the echo | That would turn the connection's timestamps off. Not built. |
| Drop a SYN-ACK that is late by under 1 s, until the socket repeats its SYN | Until then the socket ignores the echo, so this case can still wait 5 s. But every slow path would pay. Not built. |

### Not explained, under CRIU

One run on six cores, with these fixes, had two late messages. It was inconclusive and not broken only because a process had been starved meanwhile.

- An outsider's new connection took 16.4 s, while the next ones between the same two took 20 to 50 ms. Its server moved 5 and 11 s after it began. It arrived as a pause of that host ended,
  which fits a timer that had doubled to 15 s in all. Why the earlier tries failed needs a capture. It may have been [a handshake beyond a gateway](bugs/outsider-measures-an-outage-as-its-round-trip.md).
- A message of 128 KiB took 11 s. It was still on its way after 3 s, when its sender was frozen for 7.9 s.
