# Short of CPU, a fleet does not recover

**Open.** Found by an independent review, which played the project's scenarios on four cores. The script is `short-of-cpu-stalls`.

**How it shows.** `rack-crash` has 960 host processes and about 43,000 messages a second. On four cores no move begins, and streams stall for 100 s. One run on a busy machine had not ended ten minutes after its 20 s of traffic.
While it lasts, its nodes at nice -20 starve everything else on those cores, so give it a time limit.

**What is known.**

- Part of it is the benchmark's. Its coordinator runs at nice 0 among nodes at -20, and asked for the drain 42 s late. That call was refused with its deadline exceeded.
- That is not all. With every process at one priority the drain was asked for on time, and still had not ended when the traffic did. The run was stopped after 150 s.
- That second run had the [rule for jams](retries-keep-a-link-full.md), which withholds the path's copies while packets are late. So that rule alone is no cure. Whether it took effect was not recorded.
- An earlier run counted 1.15 million retransmissions in about 100 s. That is near one a second for each of its 8,820 streams, which is what the cap on their timeout gives.

**The next things to try**, none of which was:

1. Profile a host, a router and the leader during the collapse. Nothing yet shows which work fills the cores.
2. Tell a stream that its peer is jammed, and let its timeout then double past 1 s. The cap serves the 2 s promise, which a jam has already broken. A spurious timeout alone will not do as the sign, since a peer's long freeze gives one too.
3. Give the coordinator the nodes' priority, without passing it on to hogs and tasks.

## A busy host's drain

`busy-rack` was played on four cores of a busy machine, with 1,000 streams each way and every process at nice 0. At 16,000, 32,000 and 64,000 messages a second the drain committed 100 of 100 moves, and every message was echoed.
But streams stalled for over 2 s at each load with no drain too, so whether a load that is carried keeps the 2 s through a drain **is not shown**. `bulk-rack`, `heavy-rack` and the full `busy-rack` were not played.
The next thing is to find, on a quiet machine, the highest load that holds with `--no-events`, and to drain at that.

With no drain, builds without and with the rule for jams ran alternately. It helps past the limit, and is lost in the noise near it.

| Messages a second | Stalled messages without it | With it |
|---|---|---|
| 16,000 | 5,055; 19,932; 0 | 8,082; 2,652; 0 |
| 32,000 | 198,769; 102,279; 160,092 | 150,577; 60,126; 62,177 |
