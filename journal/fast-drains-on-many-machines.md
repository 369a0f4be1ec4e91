# Fast drains on many machines

**The question.** The [scheduler](drain-scheduler.md) no longer spreads a rack of real sockets over 8 s. On one machine, 180 hosts share one kernel's locks, so neither the drain's time nor its stall can be judged there.
On separate machines, does `real-rack` drain in 1.5 s, and is its stall no worse than release 0.4's? Do `evacuate` and a rack of `kestrel` meet their targets, and does a drain keep its promises when it loses a leader or a zone?

31 machines of 8 cores are the fewest that leave each drained host four cores.

**It is not answered.** The hypervisors took 6 to 72% of the machines' busy time, with a median of 35%. With no events at all, the worst group's p99 was 291 ms. So these runs say nothing of speed.
They are of the commit "Ask what fast drains do on many machines", in turn with 0.4, over tunnels at MTU 1,500.

| | 0.4: p99 stall, ms; drain, s | New |
|---|---|---|
| `real-rack`, three fresh seeds | 147, 148, 161; 8.4 each | 138, 321, 179; 4.2, 6.0, 5.6 |
| The same at 1% loss, once | 299; 8.4 | 762; 5.1 |
| `zone-loss`; `zone-hang` | | 163; 4.4 and 322; 4.7 |
| `kestrel` without `over`, once | Not run | **60,013; never ended** |

Every promise held, except in `kestrel`. There streams that had nothing to do with the drain stalled for seconds before it began, and later for a minute. No message was lost.
Starved machines are the likely cause, but 0.4 was not run beside it, so a regression is not ruled out. `evacuate` and the loss of a leader were not run.

The lossy run did show a fault. Any late timer turned the [repair of lost packets](repair.md) off for 4 s, so on starved machines it was never on.

The mistake was to read the stolen time only after three runs, and on one machine. Read it on all of them after the first, and start again elsewhere.
