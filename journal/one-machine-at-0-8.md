# The drains that fit one machine, at 0.8

Every run here was in turn with the others of its table, on an otherwise idle virtual machine of 32 AMD EPYC threads with Linux 6.18. Each table had a fresh machine, and those differed in speed. Release 0.7 is cef49522, and each build ran its own benchmark.
"Stolen" is in cores during the drain. **No run had a wrong value,** and every move of a container committed, by a standby.

## The targets

| Scenario | Target | Measured | Result | What stands in the way |
|---|---|---|---|---|
| `container-rack` | p99 stall of 150 ms | 390 to 864 | Missed | The two large redis servers wait for a core in the midst of their copies. |
| | Drain of 31 s | 51 to 57 | Missed | The largest task's move fills the drain, at about 200 MiB/s, since its movers wait for cores too. |
| | Writes in a copy under 50 ms at p99 | 149 to 181 | Missed | The same waits |
| `full-host` | p99 stall of 25 ms | 34 to 42 | Missed | A JVM's freeze of 36 ms |
| | Drain of 6 s | 7.9 to 8.7 | Missed | About four moves are open at once, for 0.65 s each. |
| | 0.3 and 0.2 CPU-seconds a move | 0.67 to 0.76; 0.57 to 0.66 | Missed | [A flat profile](cost-of-a-move.md#what-stands-in-the-way) |
| `rack-drain` | No worse than 0.7 | 7.5 and 6.0 ms against 7.6 and 5.5 | Level, in two calm pairs | |
| `real-rack` | No worse than 0.7 | 105 ms and 27 s against 94 and 23 | Level, within wide noise | Eight runs of twelve did not end, four of each build. |

## `container-rack`

The new build is 428250f4 with the spare share below, and with [a weight](mount-lock.md) that was then removed. In a smaller drain that weight halved the longer freezes, and did not shorten the worst stall. Without it, 2ae5aa2c had p99 stalls of 864, 408 and 390 ms on another machine, and longest freezes of 316, 339 and 162. [The manual](../docs/performance.md) has that series.

| Seeds 61024 to 61026 | New | 0.7 |
|---|---|---|
| Worst group's p99 stall, ms | 498, 302, 443 | 1,311, 1,346, 1,168 |
| Median stall, ms | 78, 65, 71 | 126, 105, 76 |
| Median freeze; longest, ms | 37, 35, 36; 144, 101, 100 | 49, 49, 49; 469, 224, 166 |
| p99 of writes in a copy, ms | 168, 198, 165 | 693, 346, 196 |
| Drain, s | **54.4,** 46.4, **49.7** | 49.1, 48.3, 43.3 |
| CPU-seconds a move: source; target | **2.55, 2.35, 2.23;** 2.40, 2.26, 2.27 | 1.85, 2.23, 2.05; 2.53, 2.84, 2.68 |
| Copies sent | 1.24, 1.11, 1.11 | 1.21, 1.12, 1.12 |
| Extra MiB: source; target | **521, 592, 440; 133, 313, 156** | 477, 378, 433; 57, 21, 56 |
| The most running time that a throttle took, s | 1.5, 0.03, 0.1 | 3.4, 1.7, 2.5 |
| Stolen | 0.01, 0.01, 0.02 | 0.02, 0.03, 0.02 |

0.7's worst stall comes with the busy redis's throttle, just before its freeze. The new build's comes 3 to 5 s into the drain.

An earlier series ran on a machine whose memory had not been touched, and that lost much time.

| Build, seed | p99 stall, ms | Drain, s | Stolen | |
|---|---|---|---|---|
| 0.7, 61004 | 8,702 | 75 | 2.5 | It broke the promise of 2 s. |
| 7b85f920, 61004 | 765 | 65 | 0.8 | |
| 7b85f920, 61005 | 147,286 | 113 | 10.1 | It broke that promise too. Writes waited for 65 s that were due before the drain. |
| 7b85f920, 61006 | 1,410 | 68 | 1.5 | It ran under a profiler. |

### The largest task started late

In the first and last of those runs of 7b85f920, the two large redis servers' rounds filled 13 to 19 s less than their moves. Smaller tasks had taken both shares of the link, most likely because they are checked sooner.
A task that is three times as large as one of those now gets a third share. In the smaller drain below, with a factor of two, their copies then began within 3 s of the first move. The gain in the drain's time was not measured by itself.

### Threads wait for cores

This drain has `container-rack`'s traffic and a third of its memory, with seed 61010. By the kernel's counts, the busy redis ran for about 28% of the time, and waited for a core for 60%. A copy's movers waited about five times as long as they ran. Six to eight cores were idle meanwhile, and the redis had no TCP timeout in any of the longest stalls.
The six hosts and the clients share those cores, so much of this may be the benchmark's own: see [copy-speed](copy-speed.md).

| Change | p99 stall, ms | Drain, s | The busy redis's first round, s | Stolen |
|---|---|---|---|---|
| None | 312; 344 | 28.8; 30.9 | 16.1; 17.5 | 0.03; 0.06 |
| Chunks of 2 MiB | 740 | 35.5 | 20.2 | 1.6 |
| Those, and the bypass's queues 4 to 16 times as deep | 466; 1,239 | 31.2; 32.0 | 12.4; 12.1 | 1.0; 1.2 |
| Both, and CUBIC | 733 | 33.4 | 14.2 | 1.2 |
| Both, and eight times the movers' weight | 595 | 27.0 | 8.2 | 0.03 |
| Both, with `--source-cores 8` | 474 | 23.4 | 9.1 | 1.1 |

**Wrong guess:** that the hand-overs between a copy's threads were its limit. Deeper queues sped only the first round. The weight doubled that round's rate, and the redis paid for it. Most of these runs lost too much time to show a small gain, and nothing was kept.

## `full-host`

All runs have `--source-cores 8`, and at most 0.24 stolen.

| Seeds | Build | p99 stall, ms | Drain, s | CPU-seconds: source; target | Extra MiB at the source |
|---|---|---|---|---|---|
| 61001 to 61003 | 7b85f920 | 36, 34, 36 | 8.0, 7.9, 8.2 | 0.69, 0.70, 0.67; 0.64, 0.61, 0.57 | **261, 185, 217** |
| | 0.7 | 53, 45, 44 | 11.4, 10.1, 9.8 | 0.79, 0.72, 0.69; 0.77, 0.65, 0.65 | 148, 131, 133 |
| 61021 to 61023 | The build with the weight | **97, 60,** 46 | 9.4, 9.2, 9.2 | 0.79, 0.80, 0.83; 0.68, 0.74, 0.73 | 211, 256, 138 |
| | 0.7 | 68, 53, 52 | 11.1, 11.6, 10.3 | 0.80, 0.76, 0.75; 0.74, 0.73, 0.69 | 113, 110, 127 |
| 61031 to 61033 | bc21fc47 with the spare share, beside [the weight](mount-lock.md) | 40, 42, 36 | 8.7, 8.0, 8.2 | 0.76, 0.73, 0.74; 0.66, 0.64, 0.65 | 207, 198, 215 |

Two more runs with stamps had 42 and 41 ms. In the second, a JVM's median freeze went so, and a redis's took 17 ms:

| ms into the freeze | Step |
|---|---|
| 8 | Its threads have stopped. |
| 19 | Its pages are sent. |
| 22 | The target has the whole state. |
| 31 | The standby is finished. |
| 33 | The release has come. |
| 36 | It runs. |

## Racks of light tasks

The new build is bc21fc47, with the two changes above, which these scenarios do not use. Here the stolen time is in seconds, over the whole run.

| Scenario, seeds | Build | p99 stall, ms | Drain, s | Stolen, s |
|---|---|---|---|---|
| `rack-drain`, 61034 to 61036 | New | 7.5, 332, 6.0 | 0.81, 1.66, 0.96 | 0, 266, 1 |
| | 0.7 | 7.6, 190, 5.5 | 0.80, 1.15, 0.81 | 0, 67, 5 |
| `real-rack`, 61037 to 61039 | New | 105, 106, 165 | 27.1, and two did not end | 43, 78, 48 |
| | 0.7 | 94, 130, 177 | 22.7, and two did not end | 42, 113, 114 |

Those four runs fail the benchmark, which gives the drain 30 s. The new build had committed 1,496 and 1,865 of the 3,000 moves, and 0.7 had 2,199 and 1,750. The new build lost less time in both pairs, and its hosts used 4 to 8% more CPU in all three. So three more pairs ran on another machine, which lost at most 4 s in any run.

| `real-rack`, seeds 61061 to 61063 | 2ae5aa2c | 0.7 |
|---|---|---|
| p99 stall, ms | 229, 159, 331 | 134, 280, 248 |
| Drain, s, or the moves that were left when its time ran out | 32.5; 185 left; 670 left | 28.7; 497 left; 968 left |

Each build was ahead in some pairs, so no difference shows. **That machine is too slow for this scenario,** and four runs failed it again.

## `kestrel`

Two runs gave no verdict. With seed 61070, 2ae5aa2c started 40,000 hosts in 121 s, finished setting up after 168 s, and drained 3,000 tasks in 31.5 s, at the scenario's pace of 30 s.
It was stopped after more than five minutes in the step "stop the nodes, and read their journals". Whether that step is slow or hangs is not known.

**It was slow, and did not hang.** Six more runs had a sandbox of 32 EPYC cores to themselves, three each of 961f29c7 and bca5e73f, whose hosts are the same. They were cut off at 400 s, and three ended before that, with every promise held.

| Run | Set-up and traffic, s | Ending the nodes, s | The drain, s | p99 stall of all streams, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 961f29c7 | about 200 | 188 | 30.7 | 32 | 355 |
| 961f29c7 | about 240 | 65 | 30.3 | 22 | 160 |
| bca5e73f | about 200 | 72 | 30.3 | 25 | 125 |

The worst p99 of five groups was 115, 25 and 42 ms. The line of the sixth group, `outbound`, was not kept, nor were the seeds.

The time goes to the kernel. After their `SIGKILL`, the 400 processes of hosts had freed their memory and were still runnable, with all cores in system time, for one to over three minutes. Which lock they spin on is not known. Reading the journals and removing the files took seconds.

## `full-host` after the second pass over the open bugs

d4b0c291 ran in turn with 961f29c7, with seed 71001, on an idle machine with 32 EPYC cores. All 50 moves committed by a standby in each run, and every promise held.

| | 961f29c7 | d4b0c291 |
|---|---|---|
| Worst group's p99 stall, ms | 36, 46, 40 | 38, 35, 41 |
| Median freeze, ms | 18.0, 17.5, 18.3 | 18.4, 18.5, 19.3 |
| Drain, s | 8.0, 7.8, 7.8 | 8.0, 8.1, 8.2 |
| CPU-seconds a move, at the source | 0.71, 0.67, 0.69 | 0.72, 0.72, 0.72 |
| Extra memory at the source, MiB | 204, 239, 241 | 181, 317, 289 |

So the fixes cost a freeze under a millisecond, and a drain about 3%.

## `container-rack` after that pass

The same two builds ran in turn, with seed 71002. The hypervisor held the cores back in all runs but one, so their speeds cannot be compared. **Four runs broke the promise of 2 s,** all for `redis-busy`. Every move committed by a standby, and no other promise broke.

| | 961f29c7 | d4b0c291 |
|---|---|---|
| Core-seconds lost to the hypervisor | 293, 277, 8 | 354, 114, 56 |
| Writes that waited over 2 s | 2,415; 14,993; 0 | 78; 0; 991 |
| Worst group's p99 stall, ms | 2,596; 2,384; 619 | 2,118; 1,129; 2,105 |
| Drain, s | 85, 82, 57 | 90, 69, 68 |
| Longest freeze, ms | 275, 356, 315 | 1,390; 488; 464 |
| Lowest rate of writes during a copy, % | 81, 93, 95 | 29, 31, 0 |

The last two rows are worse in every run of the later build, even where it lost less time. **That may be a regression, and its cause was not looked for.** The changes to stops and freezes were ea4e84e8, b424f51e, 138f2198, 91ec19ce and 1047cc51.
