# Fast drains on many machines

**The question.** The [scheduler](drain-scheduler.md) no longer spreads a rack of real sockets over 8 s. On one machine, 180 hosts share one kernel's locks, so neither the drain's time nor its stall can be judged there.
On separate machines, does `real-rack` drain in 1.5 s, and is its stall no worse than release 0.4's? Do `evacuate` and a rack of `kestrel` meet their targets, and does a drain keep its promises when it loses a leader or a zone?

31 machines of 8 cores are the fewest that leave each drained host four cores.
