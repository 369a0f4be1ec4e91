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
