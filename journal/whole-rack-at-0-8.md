# The whole rack, at 0.8

## The questions

[At cef49522](where-the-time-goes.md) all four runs broke the promise of 2 s, three of them because a client's agent collapsed. That is mended on one machine, with one client. Only the full size can answer these.

1. Does the promise of 2 s hold now, when each client reaches 1,100 containers and some machines lose half their time?
2. Is every value of every container right, now that the benchmark checks those with unanswered writes too?
3. What binds the drain before the work on speed, and what after it?

The smallest cluster for that is the same as before: 135 machines and 588 cores. Six machines played `two-sources` first, to try the scripts.

## The runs

Each set of machines was new, and 6 to 10 of the 141 to 145 were left out: those with another kernel, and those that lost most time in a short test. Hosts had 4 cores and clients 8, and all were joined by tunnels that use those cores.
The floor is the worst group's p99 delay in the 10 s before the drain. **Each row is one run.**

| Scenario, seed | Commit | Safe, s: half; 90%; last | Links need, s: median; worst | p99 stall; floor, ms | Writes over 2 s |
|---|---|---|---|---|---|
| `whole-rack`, 31404 | cef49522 | 37; 58; 123 | 14; 42 | 1,091; 187 | 12,655 |
| `whole-rack`, 51101 | 34f66028, before the work on speed | 39; 44; 61 | 10; 33 | 583; 319 | 9 |
| `whole-rack`, 52101 | 64d130fb | 27; 40; **unfinished after 150** | 11; 38 | **4,971;** 106 | **403,499** |
| **`whole-rack`, 52201** | 2178d4ac | 27; 39; 50 | 9; 35 | 421; 88 | None |
| **Failures, 52202** | 2178d4ac, on the same machines | 26; 37; 56 | 9; 37 | 562; 87 | None |

No run had a wrong value, a broken connection or two copies, and a standby carried every move. The only aborts were five moves to the target that 52202 killed.
The last two are the first runs at this size in which every promise held. They also had calmer machines than 52101, so [the change between them](threads-under-a-hypervisor.md) is only part of the reason.

## Where the time goes

This is seed 52201.

| | Measured | The limit, or the reason |
|---|---|---|
| **Drain** | **49.7 s** | **9.1 s** for the median source, and 35 for the worst: its bytes (about 2.3 GB) over its link's rate, with all pairs sending at once (median 2.0 Gbit/s) |
| **p99 stall** | **421 ms** (JVMs); others 244 to 390; median 43 | About 9 ms, as [before](where-the-time-goes.md) |
| **Sources done, s** | **Half; 90%; last** | **One move, ms: median; p99** |
| Check | 17.4; 25.1; 30.2 | 205; 1,395 |
| Wait to prepare | | 718; 3,871 |
| Describe, and start the target's mover | | 329; 1,213 |
| Container made | 24.6; 37.4; 49.3 | 423; 1,526 |
| Copy | 26.2; 38.5; 49.4 | The rest of the first: 487; 2,861. Later rounds: 57; 739. Turn to freeze: 60; 385. |
| Freeze | 26.3; 38.6; 49.5 | 41; 164. The median is stopped at 3, sent at 15, received at 27, restored at 34. |
| Commit | 26.4; 38.6; 49.5 | 12; 32 |
| Safe to switch off | 26.6; 38.8; 49.7 | Start to commit: 2,425; 8,165 |
| **Writes, ms: median; p99** | Before: 6; 84 | In a copy: 10; 136. After: 9; 137. |
| **Cores up to 38.8 s, %** | **Sources; targets** | |
| Computing | 32; 31 | Sources: movers 17.5, which now includes their cipher and TCP; tasks 6.1; kernel 3.3; containerd with shims and runc 1.8; measuring 1.9 |
| Sending | 19; 27 | Sources: agent 9.0, tunnels 10.4. Both include tasks' traffic. |
| On disk | 0.1; 0.2 | |
| Stolen | 4; 6 | Median machine 3, worst 39 |
| Waiting | 45; 36 | Sources: **finished, and waiting for others, 28.** Idle in a first copy 5.2, while the container is made 5.1, in the description 3.3, otherwise 3.3. |
| **Why last:** host-17, 50 s | 5% stolen | A slow machine: it spent 161 CPU-seconds on the work that the median one did in 71. |
| host-10, 49 s; host-40, 47 s | 25% stolen | Time correlates with the CPU-seconds used by 0.95, with theft by 0.72, and with bytes by 0.28. |

## The targets

| Target | Result | |
|---|---|---|
| The last source within twice its limit | 1.4 and 1.5 times the worst link's need; not in 52101 | Met in two runs of three |
| Half of the sources within twice theirs | 2.4 to 2.9 times | **Missed** |
| A p99 stall within twice the floor | 4.8 and 6.5 times | **Missed** |
| No write over 2 s | None in the last two runs | Met in two runs of three |

## What stands in the way

**The drain is bound by the sources' CPU, and no longer by waits.** While a median source has moves left, about 0.9 of its 4 cores are idle. Serving takes 1.3, and a move 0.9 CPU-seconds, so 50 moves need 45 CPU-seconds on the 2.7 cores that are left: 17 s.
The mover's 0.55 s is [spread over many small steps](cost-of-a-move.md#what-stands-in-the-way). On six machines, 2, 4 and 8 preparations at once took 39, 27 to 30, and 32 s, with p99 stalls of 418, 200 to 530, and 358 ms, so the limit of 4 stays.

**The p99 stall is set by the slowest client's machine, and next by the freeze.** Only 10 of the 30 worst stalls met a freeze. Of the stalls over 230 ms, three in four fell in four seconds in which one client's machine lost 35% of its time, and its agent's busiest thread had no more to give.

| A move's worst connection, ms | Median | p90 | p99 |
|---|---|---|---|
| All 3,000 | 90 | 306 | 422 |
| The 1,150 that neither of the two clients with 18% stolen called | 51 | 102 | 288 |
| Their freezes | 41 | 72 | 144 |

So even with calm clients the p99 would miss 50 ms: a freeze is twice as long as on one idle machine, since each of its steps waits for a core at both ends. [One thread for each device](threads-under-a-hypervisor.md#what-is-left) is the next limit at a client.

**A drain can overload a source that was nearly full.** In 52101, host-38 was about three times slower than the median machine, and serving left it 0.4 cores. No write had waited over 0.8 s before the drain. Movers then took 0.6 cores, its tasks fell from 1.1 to 0.6, and it ended 28 moves in 150 s.
Most of that run's late writes were its. Moving the busiest first did not help: with 40% of the packets left, serving still cost three quarters as much, since fewer requests shared each wake-up. Its tunnels and the measuring took 1.4 cores, which a real host would not pay.
A lower weight for movers would keep the 2 s there and end the drain later still. That trade was not tried.

**A wrong guess** was that the many stalls of about 1.02 s in 52101 came from a timer. They fell in three short spans, and nearly all were of containers that one starved client called.
