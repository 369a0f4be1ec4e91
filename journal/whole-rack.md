# The whole rack, on separate machines

## The question

`whole-rack` has 120 hosts, 3,000 containers and 174,000 writes a second, which one machine cannot hold. Nine machines have answered what binds one source. These need all of them:

1. Does the drain end, with every value right, when 60 sources and 60 targets work at once, and can the rack then be switched off under traffic?
2. What binds at that size that does not for two sources: the store's pace, its choice of targets, the routers, or the clients' hosts?
3. What do the loss of the leader, a router and a target cost in mid-drain?

The smallest cluster for that has 135 machines and 588 cores: 3 of 4 cores for the store and routers, 120 hosts of 4, and 12 client hosts of 8.
Six machines played `two-sources` first, to try the scripts. Later, three such sixes asked why a freeze takes twice as long on a host of 4 cores as alone.

## The machines

They are virtual, with AMD EPYC cores, and joined by tunnels at an MTU of 60,000 with a round trip of at least 3 ms. All workers were given the same limits on processes and signals.

**They are not alike.** A few have Linux 6.18 and the rest 7.3, and some lose half their time to the hypervisor whenever they are woken often. The first `two-sources` had one target of the older kernel, and a client that lost 65%.
So each large cluster had about 24 spare machines. The hosts were those of one kernel from which least was stolen in a test of 3 s. That test foretells little: one client lost 11% in it, and 70% in the run.

## First round

This build had the first fix for [uneven targets](bugs/targets-take-uneven-shares.md). The machines lost 42 of their 588 cores in the drain, and 32 of them over a tenth of their time, **so no time here judges a target.**

| `whole-rack`, seed 9201 | Result | Target |
|---|---|---|
| Moves | 3,000 committed, after 15 aborts. The standby carried 2,999. | |
| Values and volumes | All right, after 11.5 million writes. No connection broke. | |
| The switch-off | Each source lost its power under traffic as soon as it was called safe | |
| Drain, s | 50.6. The first source was safe after 22.5, half after 36, and 58 of 60 after 45. | 45 |
| Freeze, ms: median; p99; longest | 49; 177; 646 | |
| Stall, ms: median; p99 of the worst group; longest | 59; **5,729**; 12,759 | p99 50; 300 |
| Before the drain, ms: median delay; p99 | 8.5; **2,837** | |
| CPU-seconds a move: source; target | 0.90; 0.85 | 0.3; 0.2 |
| Copies sent | 1.12 | |

**The promise of 2 s was broken, by 90,910 writes, and that began before the drain.** One client's machine lost 44 to 70% of its time for 13 s, from 8 s into the traffic, and fell behind.
All 232 containers that stalled for over 1.5 s in that period had a connection from it. Three later bunches of stalls of about 300 ms nearly all had a connection from one other client's machine, which probably paused.
Away from those, the median container stalled for 56 to 150 ms, and some for 1 to 2.8 s.

The sources bound the drain: the store waited for them for 41 of its 50 s, and for routers for 4 ms. The store's and routers' machines had 0.7 to 1.5 cores busy, and clients' machines 2.5 to 2.9 of 8.
Fourteen of the aborts were "the thread has not stopped", most of them on two sources. A thread has 250 ms to stop.

Where a freeze's time went, in ms from its start at each host:

| | Median | p90 | p99 |
|---|---|---|---|
| Source: the task has stopped | 4.0 | 16 | 46 |
| Its last round is sent | 20 | 53 | 125 |
| Target: all has arrived | 21 | 44 | 96 |
| The copy is restored | 29 | 58 | 120 |
| The release has come | 33 | 65 | 134 |
| The task runs | 36 | 70 | 141 |

**`whole-rack-failures`, seed 9202, did not end.** It was stopped 180 s into its drain, with 57 of 60 sources safe and nothing checked, because [twelve targets had been given most of the tasks](bugs/targets-take-uneven-shares.md).
The floor's run failed in its set-up, on [a lost reply](bugs/last-message-lost-at-a-close.md).

Comparing 135 clocks in turn took 20 s, twice a run, and the last machine heard of the traffic's start up to 0.5 s late. Both are mended. These runs took 165 core-hours, of which 63 went before the first run.

## Second round, at 7b7fe667

The questions were whether the drain now ends when it loses the leader, a router and a target, what the floor is, and what cheaper targets have gained.
These machines were worse. In each drain some source or client lost 50 to 70% of its time for a minute or more. **No drain's values were checked,** since each run was stopped after 190 to 250 s to save the machines' time.

| Run | Sources that were safe | Aborts | What held it up |
|---|---|---|---|
| Failures, seed 9502 | 38 | 1,005 | One client's machine, which lost about half its time |
| `whole-rack`, seed 9501 | All, after 92 s; half after 31 | 103 | The same |
| Failures, 9503, without that client | 59; half after 31 s | 31 | A source that lost 50 to 60%, and had made 47 freezes |
| Failures, 9504, with the calmest machines as sources | 58; half after 34 s | 145 | A source that lost 45 to 70%, and a task that the drain gave up on |
| The floor, for 20 s | | | The p99 delay was 581 ms, and 498 writes waited for over 2 s. Every value was right. |

The targets' shares were now 29 to 66 tasks in seed 9503, against 21 to 143 before.

**A slow client kept tasks from moving.** Most aborts said that "a connection awaits the acknowledgement of data that the agent has not kept". After five such failures the drain stops trying the task, until it is resumed.
[A cause has since been found and fixed](bugs/lossy-client-aborts-its-servers-moves.md), but the rack has not been run again. The first round had a starved client too, and no such abort; why is not known.

The other aborts were nearly all "the thread has not stopped". [Raising the task's weight for that stop](host-schedule.md#trials-that-gained-too-little) was tried only on calm machines.

The two rounds took 430 core-hours. What is still needed is machines that lose little time: the floor here is twelve times the target.
