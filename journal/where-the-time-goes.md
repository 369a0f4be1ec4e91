# Where the time of the whole rack goes, at cef49522

This is the main job at full size: 3,000 containers leave 60 machines. Only many machines can answer these questions.

1. **Where does the time of `whole-rack` go, and why are the last ones last?** Half the sources are safe after 37 s, and the last after 123. The last are slow machines, whose own traffic starves their moves.
2. **Does `whole-rack-failures` end, with every value right?** It ended in both runs. One checked every surviving container, and all were right. **All four runs broke the promise of 2 s.**
3. **Which bugs show only at this size?** Six showed, though not all need it. No run found a wrong value, a broken connection or two copies.

## The runs

Each had 135 virtual machines and 588 cores, joined by tunnels. They are uneven, and lose time to their hypervisor ("stolen").
The first took machines as they came. The others had older machines, the calmest of 160. Three clients were replaced after 31202.
Product and scenarios were unchanged. Stamps and metrics were on, hard limits were made equal, and memory was touched beforehand.

| Scenario, seed | Safe, s: half; 90%; last | p99 stall, ms | Writes over 2 s | Values |
|---|---|---|---|---|
| `whole-rack`, 31101 | 36; 53; 131 | 168,586 | 5,011,815 | Partly checked (bug 4). 1,071,892 writes unanswered. |
| Failures, 31202 | 39; 49; 83 | 130,366 | 1,967,373 | The same; 596,019 |
| Failures, 31303 | 40; 55; 138 | 6,613 | 317,155 | **2,999 right.** One died with its target. |
| **`whole-rack`, 31404** | 37; 58; 123 | 1,091 | 12,655 | **3,000 right** |

The standby carried all 12,000 moves. A new leader served within 0.3 s. No drain hung. Overloaded client hosts set the first three stalls (bug 1).

## Where the time goes

This is seed 31404.

| | Measured | The limit, or the reason |
|---|---|---|
| **Drain** | **123 s** | **14 s** for the median source, and 42 for the worst: its bytes (about 2.3 GB) over its link's rate, with all pairs sending at once (median 1.3 Gbit/s). Its spare cores would need 4 s. |
| **p99 stall** | **1,091 ms** (JVMs); others 225 to 640 | **About 9 ms:** five crossings of 1.5 ms, and a last round of 256 KiB. But before the drain, the worst group's p99 delay was already 187 ms. |
| **Sources done, s** | **Half; 90%; last** | **One move, ms: median; p99** |
| Check | 10.0; 15.8; 31.8 | 540; 2,239 |
| Wait to prepare | | 823; 6,720 |
| Describe, and start the target's mover | | 591; 1,918 |
| Container made | 36.3; 58.1; 122.7 | 439; 1,660 |
| Copy | 37.0; 58.2; 122.9 | First: 514; 3,345. Later rounds: 80; 1,218. Turn to freeze: 72; 539. |
| Freeze | 37.1; 58.3; 123.0 | 54; 308. The median is stopped at 3, sent at 19, received at 35, restored at 44. |
| Commit | 37.1; 58.3; 123.1 | 18; 50 |
| Clean-up | 36.0; 57.9; 122.2 | 197; 856. The switch-off cuts some short. |
| Safe to switch off | 37.3; 58.5; 123.3 | Start to commit: 2,916; 12,475 |
| **Writes, ms: median; p99** | Before: 11; 148 | In a copy: 18; 186. After: 17; 96. A move's stall: 70; 620. |
| **Cores up to 58 s, %** | **Sources; targets** | |
| Computing | 25; 25 | Sources: movers 11.7, tasks 6.0, kernel 3.3, containerd with shims and runc 1.4, measuring 2.2 |
| Sending | 22; 29 | Sources: agent 10.8, tunnels 10.7. Both include tasks' traffic. |
| On disk | 0.1; 0.2 | |
| Stolen | 8; 7 | Median machine 4, worst 45 |
| Waiting | 46; 39 | Sources: **finished, and waiting for others, 30.** Idle in a copy 4.6, in the description 4.5, while the container is made 4.4, otherwise 2.8. The store waited 119 s for sources, and under 0.1 for routers. |
| **Why last:** host-38, 123 s | 14% stolen | A slow machine, last in all its three runs. Its traffic took 2.7 cores before the drain, against the usual 1.5. |
| host-18, 107 s; host-56, 90 s | 48%; 45% stolen | The next four lost 30 to 33%. Time correlates with theft by 0.78, and with bytes by 0.32. |

### The machines' share, and the product's

On the 38 sources that lost under 5%, half were safe after 35 s and the last after 56. Between calm hosts, a move's worst connection had a p99 stall of 622 ms for JVMs, and 191 to 262 for others. **So calm machines would still miss both targets.**

The product magnifies a slow machine. A source with half its CPU took up to three times as long, since serving comes first and movers got 0.3 to 0.5 of a core.
Three such sources had 25 of the 30 worst stalls. Only 4 of the 30 met a freeze. All four containers with writes over 2 s came from those three.

Movers wait for cores even on calm sources. A move's checks take 657 ms for 107 ms of CPU, and are always runnable. This kernel's packing of threads onto few cores may contribute.

## Every abort

All 17 tasks moved on a later try.

| Count | Reason | Circumstances |
|---|---|---|
| 7 | The target "did not answer" | It had been killed. |
| 2 | The target "is gone" | The same, once declared off |
| 4 | The target "did not answer" | It lived. One end was losing half its time or worse. |
| 1 | The same, after a freeze of 586 ms | Both ends were calm. The source's machine resent TCP segments then, so its tunnel probably stalled. |
| 3 | "The thread has not stopped" | A starved or slow source passed the 250 ms of `internal/linux/trace/slow_amd64.go:19`. |

## Bugs

**1. A client host's agent collapses, and recovers late.** This known issue decides the number here, since each client reaches 1,100 containers. A healthy client's agent already needs one core.

- In 31303 one lost 39% of its time for 4 s, and dropped 29,602 datagrams as `receive_overflow`. Of 479 containers that stalled for 2 to 10 s, 442 were its.
- In 31202 one lost half for 24 s. Back at 13 to 17%, which it had borne before, it was sent 41,000 datagrams a second instead of 18,000. It dropped 7,000 to 15,000 a second for 24 s more, using 1.4 cores while 3 were idle.
- One that kept losing half sent 14,000 a second, and read 7,000.

*Likely cause:* one thread opens all of a namespace's packets (`internal/node/loop/doc.go:22`). When its socket is full (`transport/socket_linux.go:18`), replies are dropped while new requests are still sent.
*On one machine, untried:* load one client's agent to 0.9 of a core over 1,100 connections, and halve its CPU quota for 5 s.

**2. A new leader opens up to all of a slow source's moves at once.** Within 50 ms it opened 50, 36 and 32 on three sources of the two runs, where others had at most 13. Moves then waited for up to 92 s, bound to targets chosen without their sizes.
Its cost is not known, since those sources were slow anyway.
*Likely cause:* until the source's `Room` arrives, its tasks count as having no size (`internal/store/driver/assess.go:46`, and `:120`), and it starts with a credit of 64 (`internal/store/schedule/source.go:28`).
*On one machine:* pause the source through the election. Four runs gave 16 to 18 open moves, against 5 or 6 without the pause.

**3. One large round throttles a quiet task until its freeze.** In 31404, 48 tasks were throttled by 50% or more. Of those, 41 were memcached, nearly all between 28 and 36 s, probably in its periodic crawl.
One's rounds were 18 MiB, 16 MiB, 568 KiB, 1 KiB and 1 KiB, and all but the first were throttled. Their median stall was 110 ms, against 88.
*Cause:* `internal/move/criu/pace.go:70` raises the level on one round, and nothing lowers it.
*On one machine, untried:* rewrite a task's memory once during a slow first copy.

**4. The benchmark reports losses that it caused, and skips checks in silence.** The first two runs said `task_lost` 26 and 15. Exactly so many SQLite servers had crashed on a closed connection (`harness/bench/containers/servers/store.py:35`), as when the benchmark hangs up on late writes (`traffic.go:104`).
Containers with an unanswered write are not read (`check.go:51`), and `unchecked` stays empty. The 12 examples (`check.go:13`) named no lost task.
*On one machine, untried:* reset a connection to that server while it has replies to send.

**5. The busiest tasks can leave a starved source last.** host-38's two busiest had 27% of its traffic, and left after 108 and 116 s. A redis with 2,170 writes a second stayed for 43 s on a source that lost half its time, and 11,382 of its writes waited over 2 s.
*Cause:* only size orders moves (`internal/agent/handoff/admission.go:122`).
*On one machine, untried:* `full-host` with `--source-cores 2`.

**6. A drain's checks are counted as dropped.** Sources counted 26,364 `unexpected` drops. *Likely cause:* `internal/agent/path/path.go:135` omits `wire.Check`. Any drain of containers shows it.

## The three changes that would gain most

The gains are estimates.

1. **Keep an overloaded agent's goodput:** read replies before new requests, and spread one namespace over more threads. The p99 stall would fall from 7 to 169 s to about the 1.1 s of the run in which no client overflowed.
2. **Move the busiest tasks first, and give a starved source's movers a larger weight** (`internal/move/priority/priority.go:37`). The order alone takes the last three sources from 123, 107 and 90 s to 73, 88 and 76, in a model where serving costs follow the traffic that is left.
   The p99 would approach the calm hosts' 0.6 s.
3. **Check each task once, just before its move, and copy while its container is made.** Four checks at once (`internal/store/driver/checks.go:23`) fill a calm source's first 10 s, in which it ends 5 moves, against 18 in the next 10. Its JVMs go then too, and had 11 of the 12 worst calm stalls.
   No memory is sent for 1.2 s of a preparation's 2.2 (`internal/move/criu/pipeline.go:344`). The median source would take about 26 s: 89 CPU-seconds instead of 102, on 3.4 cores.

None reaches 50 ms, since the median calm freeze alone is 48.

## What the figures rest on

- A sampler read each machine's counters and every process four times a second, and the nodes' metrics once a second. It took 1.4% of a host's cores.
- Movers wrote their stamps to the kernel's `trace_marker`, and those were joined to the report's moves by their times. A mover stamps no end of a check or a clean-up, so those are good to about 125 ms.
- The check's phase ends with a source's first 50 checks. Later moves check their tasks again.
- "Sending" is all the CPU time of the agent and of the tunnels' processes.
- Each link was tested once, for 5 s, with two TCP streams to one other machine, and all at once. The worst link's figure is therefore rough.
