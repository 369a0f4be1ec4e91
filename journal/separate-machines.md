# Drains of containers on separate machines

## The question

One machine of 32 cores cannot answer these, since there all hosts share one kernel, one clock, one processor model and one page cache, and a link is a memory copy.

1. What binds `full-host` and two of `whole-rack`'s sources, when each host has only its own cores and a real link?
2. How do 0.6, today's CRIU and the standby compare there, in turn and on fresh seeds, and what is the floor?
3. Does anything break, or fall back to CRIU, only between different machines?

The smallest cluster for that has nine machines and 48 cores: 4 for the store, the routers and the coordinator, 8 for `full-host`'s source, 4 for each of its five targets, and 8 for each of two client hosts.
`two-sources` uses four of the machines of 4 cores as its hosts, which is the size that `whole-rack` is meant for.

## The machines

They are virtual, with AMD EPYC cores and Linux 7.3. Their network is made of tunnels that use their own cores, at an MTU of 60,000.
The source sent 3.0 Gbit/s in two TCP streams. A round trip took 2.6 ms, and 8.7 behind such a stream.

## First round, at d53c320e

This was the day's first build that could move a container by a standby. Every value and volume was right in every run.
**The hypervisor took about a tenth of the source's time, and at moments half,** so these show what breaks and binds, and not how fast.

| Scenario | Nodes | Seed | p99 stall, ms | Drain, s | CPU-s a move: source; target | By the standby | Source's cores: busy; stolen |
|---|---|---|---|---|---|---|---|
| `full-host` | 0.6 | 8104 | 4,498 | 25.9 | 1.9; 1.0 | | 5.6; 0.74 |
| | CRIU | 8104 | 5,664 | 24.9 | 1.9; 1.1 | | 5.6; 0.69 |
| | Standby | 8101 | 4,210 | 52.0 | 3.6; 1.9 | 0 of 50 | 5.9; 0.34 |
| | Standby, with equal limits | 8102 | 2,265 | 37.7 | 2.8; 1.4 | 30 of 50 | 6.0; 0.82 |
| `two-sources` | Standby, with equal limits | 8103 | 6,913 | 73.3 | 3.2; 1.7 | 66 of 100 | 3.1 of 4; 0.07 to 0.21 |

With nothing moving, the p99 of `quiet_ms` was 54 ms in `full-host` and 117 in `two-sources`, which is over the target by itself.

The source's CPU bound every run: over 100 threads waited for its 8 cores, and its link carried 0.7 to 0.9 Gbit/s. A task's worst write often came seconds before its freeze.

Each fallback to CRIU cost an aborted attempt:

| Count | Reason | Needs different machines? |
|---|---|---|
| 50 of 50 | The hard limit on processes could not be raised from 64,175 to 128,587. Its default follows a machine's memory, and these have no `CAP_SYS_RESOURCE`. Later runs gave every worker the same limits. | Yes |
| 28 of 150 | "The thread has not stopped" | No, a saturated source |
| 21 | memcached's keepalive settings were the defaults in the source, and explicit in the copy | No |
| 3 | The standby's IPC namespace had a setting that the container's was not seen to have | Not known |
| 1 | redis had `/proc/1/stat` open | No |
| 1 | One of a JVM's areas was two in the copy | No |

## Second round, at 10f1171b

Those fallbacks had been mended, but for the limits, and frozen tasks had been given the cores first. Every worker had the same limits. Every value and volume was right.
The runs of one seed were made in turn. "Stolen" is the share of the worst machine's cores in the drain; over 10% makes a run's times doubtful.

| Scenario | Nodes | Seed | p99 stall, ms: worst group; next | Freeze, ms: median; p99 | Drain, s | CPU-s a move: source; target | `quiet_ms`, p99 | Stolen |
|---|---|---|---|---|---|---|---|---|
| `full-host` | 0.6 | 8203 | 4,501; 462 | 121; 4,463 | 21.0 | 1.93; 0.94 | 363 | 8% |
| | | 8204 | 5,609; 615 | 131; 5,593 | 27.6 | 1.64; 0.82 | 744 | 14% |
| | | 8205 | 5,131; 967 | 135; 5,125 | 23.3 | 1.94; 0.94 | 454 | 5% |
| | CRIU | 8203 | 882; 200 | 124; 867 | 16.0 | 1.26; 0.86 | 125 | 14% |
| | Standby | 8201 | 188; 72 | 34; 190 | 15.1 | 1.06; 0.87 | 63 | 6% |
| | | 8203 | 229; 65 | 37; 213 | 17.4 | 1.27; 0.82 | 78 | 14% |
| | | 8204 | 292; 85 | 31; 307 | 16.8 | 1.11; 0.73 | 65 | 7% |
| | | 8205 | 358; 102 | 33; 222 | 18.1 | 1.25; 0.79 | 93 | 19% |
| | Nothing moves | 8203 | | | | | 21 | |
| With 8 busy loops on each host | Standby | 8208 | 743; 182 | 43; 244 | 32.7 | 1.45; 0.93 | 240 | 22% |
| Losing the leader, a router and a target | Standby | 8207 | 480; 200 | 51; 403 | 23.7 | 1.59; 0.87 | 135 | 7% |
| `two-sources` | 0.6 | 8206 | 17,303; 3,705 | 351; 15,578 | 52.6 | 1.93; 1.11 | 997 | 5% |
| | Standby | 8202 | 409; 208 | 56; 214 | 38.4 | 1.39; 1.07 | 158 | 3% |
| | | 8206 | 548; 408 | 64; 203 | 48.5 | 1.37; 1.15 | 196 | 5% |
| | Nothing moves | 8206 | | | | | 13 | |

Every run of 0.6 broke the promise of 2 s, and no other did. The standby carried every task that it was asked to. Under the busy loops one JVM needed a second try, and the dead target aborted two moves and took one JVM with it.
Between the rounds CRIU went from 5,664 to 882 ms, in one run each. These runs cannot tell the order's share of that from the cheaper mover's.

The median steps of a freeze in seed 8201, from `PERCH_STAMPS`, in ms:

| | Stop | Hold | Read and send | The target's wait for the bytes, which overlaps that | From then to the thaw |
|---|---|---|---|---|---|
| The first eight, nearly all JVMs | 11 | 8 | 50 | 77 | 13 |
| The last 38 | 2 | 3 | 9 | 14 | 9 |

- **The JVMs bind the stall.** They start first and together, and five froze within half a second.
- **Small rounds are slow for their size.** One of 320 KiB took 9 ms and one of 855 KiB took 20, which is a tenth of the link's rate.
- **The source's CPU binds the drain.** It had 5.5 of 8 cores busy, or 2.8 of 4, and its link carried a third of what it can. The first move starts a second after the request.
- **On 4 cores, tasks that are not moving stall for three times the target.**

## Third round, at 5f0bde79

A source now admitted preparations by its idle cores, and froze one task at a time. These runs wrote detailed stamps, and each had a machine that lost over 10% of its time.

| Scenario | Seed | p99 stall, ms: worst group; next | Freeze, ms: median; p99 | Drain, s | CPU-s a move: source; target | `quiet_ms`, p99 | Stolen |
|---|---|---|---|---|---|---|---|
| `full-host` | 8301 | 123; 69 | 32; 80 | 15.7 | 0.80; 0.80 | 61 | 22% |
| | 8303 | 86; 60 | 24; 60 | 13.4 | 0.71; 0.63 | 35 | 11% |
| `two-sources` | 8302 | 296; 230 | 51; 200 | 29.2 | 0.84; 0.89 | 81 | 30% |

A JVM's "read and send" fell from 50 ms to 12. `full-host`'s source had only 4.6 of its 8 cores busy.
In `two-sources` the bottleneck moved to a target, where 30 to 49 threads waited for 4 cores. It had the five worst stalls, and one move to it aborted because it did not answer in time.

## Last rounds, at c410d365 and ce5fe74e

The standby was now the default. **Every drain here had a machine that lost a tenth or more of its time, so none judges the targets.**
The first cluster was given up for that reason, before any drain of `two-sources` had ended. The second was little calmer, and had older processors, without AVX-512.
Every value and volume was right, the standby carried all 400 tasks, and no move aborted. Only 0.6 broke the promise of 2 s.

| Scenario | Nodes | Seed | p99 stall, ms: worst group; next | Freeze, ms: median; p99 | Drain, s | CPU-s a move: source; target | `quiet_ms`, p99 | Stolen |
|---|---|---|---|---|---|---|---|---|
| `full-host` | 0.6 | 8401 | 9,278; 1,569 | 275; 9,119 | 40.2 | 2.42; 1.25 | 1,226 | 27% |
| | | 8402 | 7,830; 1,235 | 163; 7,553 | 29.4 | 2.11; 1.08 | 604 | 37% |
| | | 8403 | 9,238; 3,401 | 326; 7,166 | 35.7 | 2.21; 1.16 | 1,460 | 29% |
| | c410d365 | 8401 | 150; 142 | 40; 133 | 25.5 | 0.83; 0.77 | 78 | 46% |
| | | 8402 | 253; 178 | 35; 222 | 22.0 | 0.73; 0.69 | 428 | 36% |
| | | 8403 | 77; 70 | 29; 72 | 15.9 | 0.74; 0.73 | 49 | 23% |
| | Nothing moves | 8401 | | | | | 158 | |
| `full-host`, older processors | 0.6 | 8501 | 6,833; 777 | 212; 6,816 | 35.4 | 2.46; 1.21 | 834 | 18% |
| | | 8502 | 10,471; 1,385 | 199; 10,058 | 34.1 | 2.66; 1.34 | 699 | 14% |
| | | 8503 | 12,617; 3,168 | 292; 12,397 | 41.7 | 2.81; 1.41 | 1,068 | 17% |
| | ce5fe74e | 8501 | 307; 60 | 34; 140 | 20.2 | 0.91; 0.89 | 148 | 22% |
| | | 8502 | 189; 68 | 35; 89 | 18.0 | 0.88; 0.80 | 78 | 10% |
| | | 8503 | 186; 154 | 37; 174 | 21.5 | 0.97; 0.83 | 70 | 13% |
| | Nothing moves | 8501 | | | | | 70 | |
| `two-sources`, older processors | ce5fe74e | 8504 | 593; 548 | 81; 218 | 77.3 | 1.41; 1.45 | 201 | 29% |
| | Nothing moves | 8504 | | | | | 77 | |

The last drain is the slowest of all, because **84 of its 100 tasks went to one of the two targets,** which had up to 20 moves open on its 4 cores.
The other target lost 29% of its time to the hypervisor, and took almost nothing after the first 20 s, though no move aborted. Why the store avoided it is not known. There was no second run, and 0.6's was cut short.
Nothing seems to limit a target's arrivals by its cores, as in the third round.

No cluster mixed processor models, so nothing here tests a move between them. Unequal limits were tried only in the first round. The five clusters took 41 core-hours.

## What `whole-rack` needs

It has not been run, since two sources miss its targets.

- **135 machines and 588 cores:** 120 hosts of 4 cores, 3 of 4 for the store and routers (`--dedicated 3`), and 12 client hosts of 8.
  One client host took 1.2 to 1.6 cores for 5,800 writes a second, and there each has 14,500.
- About 100 core-hours, by estimate, for the start and one run, and 30 for each further run.
- The same hard limits on every host, or `CAP_SYS_RESOURCE`.
- Calmer machines than these. With nothing moving, `quiet_ms` had a p99 from 13 to 158 ms, and a stall is never below it.

A source holds 2.4 GB, which is 6.4 s of a link of 3 Gbit/s. Its 50 moves at 0.84 CPU-seconds are 13 s of the 3.2 cores that its tasks leave. So CPU sets the roofline, well within the target of 45 s.
