# The audit

The simulation and `perch bench` were written alongside the product, and could share its mistakes. So
[the audit](../docs/audit.md) was written by a model that had read only the project's brief, the docs and the public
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
| d204841 replaced a failing script about routers' last words with a version that has one dead router. | The old one was wrong: it withheld every packet after 190 ms, spares included, and two dead routers take about 220 ms to find. The new one is weaker, since it no longer meets two in a row. With two dead, nothing withheld, and a packet that no stream repeats, 30 of 30 trials delivered within 221 ms, before that commit, after it and at c9eb9f4. So it hid no bug, but that script has no such case now. |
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
