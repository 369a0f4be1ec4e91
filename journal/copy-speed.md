# The speed of a copy, and `container-rack`

## The problem

`container-rack` had a p99 stall of 400 to 680 ms against a target of 150, a drain of 46 s against 31, and writes that waited 200 ms during a copy against 50. **These targets are still missed.**

Unless a line says otherwise, figures are single runs on an otherwise idle virtual machine of 32 AMD EPYC threads, and "stolen" is in cores. Every value was right in every run.

## The roofline

| | Needs | Has |
|---|---|---|
| The fuller source's link | 18.8 s | 31 s |
| The traffic alone, in the drain: packets' loops 9, clients 2, servers 3 | 14 threads | 32, on 16 cores |
| Copying 43 GiB in 31 s, at 7.4 CPU-seconds a GiB for both ends | 10 threads | |
| The same at the least that these kernels allow, 4.4 | 6 threads | |
| 100 moves' fixed costs, at 1.3 s | 4 threads | |

The 4.4 is one read through `/proc` (0.5), the cipher twice (1.0), TCP with the veth's interrupts (1.7), and one write through `/proc` with its new pages (1.2). So a drain of 31 s needs 24 to 28 busy threads. Today's of 46 s has 24, and its tasks already wait for cores.

## What the time is made of

Three runs of 897b6ee3 had stalls of 646, 490 and 2,886 ms and drains of 46, 49 and 60 s, with 0.03, 0.10 and 1.5 stolen.

**A freeze was mostly the files' last round,** though most tasks had no file to send.

| ms into the freeze | Median of 100 | The three longest |
|---|---|---|
| The source has sent its last pages | 16 | 15, 41, 21 |
| And its files | 28 | 274, 244, 94 |
| The target has applied the files | 44 | 312, 264, 189 |
| The task runs | 59 | 329, 283, 197 |

**Wrong guess:** that this was the target's `fsync`, behind other arrivals' writes. That took 1.2 to 1.8 ms at the median and 48 at worst, and syncing arrivals each 2 MiB in place of 32 changed nothing.
The longest steps, of up to 154 ms, were those that read a table of mounts. By reading, each waits for a lock that the whole kernel shares, and that every start of a container takes for writing. A freeze made five such reads in turn.

**The busy redis's stall was its throttle.** Its rounds had 645, 332, 206 and 134 MiB, and then four more were throttled, for 1.2 s. Its freeze was 137 ms of its stall of 646.

**Its slow writes are not the throttle's.** Their median is 50 to 100 ms from the drain's first seconds to its last. Its thread ran for 36% of the time and waited for a core for 57%, while a quarter of the machine was idle (1.9 stolen).
By reading, the benchmark makes that worse than a real host would. Its machines are sibling cgroups, and a cgroup's weight is divided among the cores by its load. An agent has 100 times a container's weight, so on a container's core its machine has almost none against the other machines. That was not tested.

**A stream ran at 200 to 280 MiB/s,** and 540 alone. None of its six threads was busy for half of the time, and each waited for both neighbours. The likeliest limit is how soon threads are woken, through buffers of 1 MiB, but nothing below proved that. A pipe cannot be larger without `CAP_SYS_RESOURCE`.

## What was tried in the drain

| Build, each adding to the one above | Stolen | The 9 GiB's first round, s | Drain, s | Median freeze, ms |
|---|---|---|---|---|
| Before | 0.03; 0.10; 1.5 | 34; 36; 44 | 46; 49; 60 | 53; 61; 80 |
| Pages on four threads at each end | 2.4 | 51 | 60 | 66 |
| And buffers eight times as large in the agent | 0.55 | 38 | 48 | 59 |
| And CUBIC, and eight times the movers' weight | 0.87 | 36 | 49 | 73 |

| The changes below, all together | Stolen | The 9 GiB's first round, s | Drain, s | Median freeze, ms |
|---|---|---|---|---|
| As they are | 1.9 | 47 | 57 | 62 |
| With streams in Go's poller | 4.3 | 58 | 74 | 76 |
| With CUBIC | 2.9 | 48 | 63 | 66 |

**These runs follow the stolen time, and show no gain in the rate.** The one with 4.3 stolen says nothing of speed. It broke the promise of 2 s: the busy redis got 23% of a core, and fell 30 s behind.
The larger buffers, CUBIC and the weight were not kept.

## The changes

| Change | The idea | Verdict |
|---|---|---|
| The files' last round reads its tables of mounts at once, and the target looks at its neighbours while the source works | Two waits for that lock in turn, and not five | Kept, as it only takes waits away. In three pairs of drains of 16 containers on four crowded cores, the median freeze was 36, 40 and 47 ms without it, and 32, 44 and 40 with it. That is within the noise, and its effect on the longest was not measured. |
| Anonymous pages do not wait for the files | Only the pages of mapped files depend on them | Kept. The target began on them 8, 11 and 9 ms into the freezes below, against 17, 21 and 12. |
| Rounds that shrink by a tenth go on unthrottled, if all that they would send is an eighth of the first (9a1319e6) | A throttle slows a server only by a backlog | Removed. It made 13 to 16 rounds of 9 to 11, and both large redis servers were throttled all the same. |
| Pages are read and written on a few threads, and a long round goes in chunks of 1 MiB (71b31d8a) | The target's sorter and engine take turns for each chunk | Removed. Debian's kernels also let only the tracer's thread at closed pages. |
| A conduit seals each piece whole, under a key that its TLS session exports (902f142e) | TLS copies each twice at either end | Removed |
| A busy stream waits in `poll`, and not in Go's poller (the same commit) | No thread is in that poller while the packets' loop runs | Removed |

One redis of 1.15 GiB under 20,000 writes a second was then moved alone, with each change taken out by itself. The builds ran in turn, three times.
**The machine lost 0.7 to 5.3 cores to its hypervisor, with 6 busy, so these show only that no gain is large.**

| Build | First round, s | CPU-seconds at the source | Stall, ms | Stolen |
|---|---|---|---|---|
| Before | 4.1; 2.7; 2.6 | 7.6; 7.0; 7.1 | 254; 102; 89 | 5.3; 2.5; 1.7 |
| All the changes | 3.6; 2.9; 2.5 | 8.5; 8.2; 6.9 | 283; 312; 121 | 5.3; 3.9; 2.5 |
| But by TLS | 4.1; 3.0; 2.6 | 8.4; 8.5; 7.7 | 98; 109; 115 | 5.2; 3.5; 1.9 |
| But in Go's poller | 2.9; 2.7; 2.3 | 8.0; 6.8; 7.2 | 133; 102; 104 | 3.9; 3.3; 1.7 |
| But in small chunks | 3.9; 2.7; 2.6 | 8.6; 8.1; 6.2 | 186; 91; 51 | 4.7; 2.9; 2.6 |
| But one chunk at a time | 3.0; 2.7; 2.2 | 5.9; 6.8; 7.1 | 256; 104; 92 | 3.3; 2.4; 0.7 |

Two pairs of runs on four crowded cores agreed: 2.3 and 2.4 s before, and 2.2 and 2.4 with all. So the guesses about turns and about the poller were wrong, or some other limit hides them.
That redis's rounds stop shrinking at about 8 MiB and 30 ms, so its target of 25 ms is missed too.

## Not built

| Idea | Why not |
|---|---|
| A connection between the movers, with no agent or pipe | It would save about 2 of the 7.4 CPU-seconds, four of the six threads, and take the cipher from the agent's top priority. It has since been built: see [bypass](bypass.md). |
| `UFFDIO_COPY` for a standby's new pages | The profile suggests 0.3 CPU-seconds a GiB. |
| Keeping a table of mounts from round to round | Nothing tells of a rename above a mount. |
| Syncing beside the standby's last steps | The sync opens and closes files, which a restored watch would hear. |
| Holding the throttle until the stop | A server works off its backlog in that moment, which its clients gain by. |

## A source's extra memory

In three runs the excess was 530 to 700 MiB for most of the drain, of which 170 was containers that had grown. The rest lay outside every container, so in the movers and the agent.
Single samples reached 3,855 and 4,433 MiB, about the size of the busy redis. That suggests a count of a copy that is being freed, but it was not proved.

## A second look at the worst stall

**No regression was found.** d57cb505 had seemed worse than ee4dbecc, but they had never run in turn. Here they did, with the stamps of each step switched on, and seeds 11000 to 11002.

| Build | p99 stall, ms | Drain, s | Stolen |
|---|---|---|---|
| ee4dbecc | 27,846; 312; 618 | 83; 48; 58 | 6.9; 0.14; 2.4 |
| 82e473d9 | 1,446; 1,031; 379 | 51; 45; 53 | 0.33; 0.19; 0.43 |

One build's runs differ by more than the builds do, so three pairs cannot rule out a small loss either. Every value was right in these runs and in all below.

**The busy redis's stall is the backlog that its throttle builds.** A typical run had these rounds, and a stall of 952 ms, of which the freeze was 146:

| MiB | 4,706 | 647 | 348 | 227 | 168 | 126 | 87 | 40 | 11 |
|---|---|---|---|---|---|---|---|---|---|
| ms | 21,770 | 3,588 | 1,839 | 1,196 | 890 | 606 | 390 | 196 | 94 |
| Throttle, % | 0 | 0 | 0 | 0 | 0 | 50 | 75 | 90 | 90 |

Its late rounds go at about 190 MiB/s, which is hardly faster than it dirties pages. When the same rounds went at 350 MiB/s, in the smaller drain below, they shrank to 13 MiB with no throttle, and it froze for 43 ms.
The drain does better when the redis happens to finish after the other moves. It runs for 21 to 40% of the time and waits for a core for 42 to 72%.

### Smaller drains

These have 45 containers, with the busy redis at 2 GiB, and one seed. Each row is one change by itself, and each figure one run.

| Change | Worst group's p99, ms | p99 of writes in a copy | The redis waits for a core, % | Stolen |
|---|---|---|---|---|
| None | 223; 239; 535 | 126; 142; 146 | 43 to 58 | 0.94; 0.75; 0.04 |
| `--source-cores 8` | 359; 191 | 86; 43 | 11 to 32 | 2.5; 0.55 |
| Each machine's cgroup has 256 times the weight | 410 | 172 | 43 to 54 | 0.06 |
| The nodes run at nice 0 | **2,047; 7,140** | 763; 5,726 | 43 to 57 | 0.83; 0.22 |
| `--no-busy-poll` | 241 | 132 | 48 to 54 | 0.11 |
| Both movers have a freeze's weight in late rounds | 281 | 98 | 46 to 56 | 1.1 |
| CUBIC | 299 | 142 | 44 to 58 | 0.05 |
| A conduit's cipher has a thread of its own, at nice 0 | 211 | 80 | 39 to 52 | 0.04 |

**So about half of that waiting comes from the benchmark's other machines,** with which a source shares its cores. Weighing the machines above the load's generator changed nothing. The agents need their priority.

The last row looked best, and was repeated with the busy redis at 3 GiB, beside two gentler throttles. The gentle one rises to 50, 75 and 90% only for rounds of over 30, 60 and 120 ms, in place of 30 for all. At 90% it freezes once a round takes 120 ms.

| Change | Worst group's p99, ms | p99 of writes in a copy | Stolen |
|---|---|---|---|
| None | 118; 156; 189 | 76; 67; 92 | 0.11; 0.44; 0.08 |
| The cipher at nice 0 | 181; 226 | 55; 96 | 0.22; 0.11 |
| No throttle | 151; 182; 213 | 88; 63; 80 | 0.07; 0.05; 0.63 |
| The gentle throttle | 184; 163; 130 | 85; 73; 69 | 0.61; 0.09; 0.23 |
| The gentle throttle, and the cipher at nice 0 | 131; 121 | 67; 60 | 0.11; 0.09 |

**Wrong guess:** that stalls of about 200 ms, which several containers have at one instant, were TCP's timer after a loss. In one traced drain the commonest drops were duplicates, and no thread waited over 82 ms for a core at once. Those stalls are not explained.
Half of the time in waits of over 1 ms, among the five programs that caused the most, ended as a node's thread left the core.

### The gentle throttle in the whole scenario

| Seeds 11200 to 11202, in turn | p99 stall, ms | The busy redis's freeze | Drain, s | Stolen |
|---|---|---|---|---|
| As it is, 6a008908 | 903; 952; 760 | 137; 146; 159 | 43; 45; 54 | 0.04; 0.04; 0.19 |
| Gentle | 669; 1,218; 463 | 204; 249; 100 | 44; 44; 53 | 0.06; 0.05; 1.2 |

It has the best run and the worst, so **it was not kept, and nor was any other change here.** The backlog builds in rounds of 400 to 1,000 ms, which are above all its thresholds.
No throttle at all was not tried at this size. The rounds need about twice their rate, so the connection between the movers is still the next step.
