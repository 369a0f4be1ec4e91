# How a drain is paced, and when a host is safe

**Problem.** A rack of 3,000 tasks must be drained in 2 s, without its streams noticing, whether a freeze
lasts nothing or 5 s.

**Choice.** Starts are spaced by time, 400 µs apart, and the limits on open moves are wide: 64 for each host.

| alternative (not built) | why not |
|---|---|
| Start everything at once | 3,000 handoffs, their hints and their commits would queue in the same sockets at the same instant, and each queue is a stall. |
| A small window of open moves, such as 256 | The pace then depends on the freeze: with 5 s freezes the rack takes a minute. |

The numbers come from the budget and were not tuned: 1.2 s of starts, then 200 ms of quiet, leaves 0.6 s
for a change of leader or one aborted move. In virtual time, every start is within 5 ms of its slot, and
200 tasks with 5 s freezes take one round.

**Dead targets.** The least loaded host is often one that has just died empty, and each move to it costs
500 ms. A host that is silent for 250 ms, or has just had a move aborted, is therefore chosen last. That
steers placement only; it never closes a move.

**A wrong first rule.** Uncordoning any host of a drain at first aborted the whole drain. A scheduler that
reuses each host as soon as it is empty, while the others still have tasks, would have cancelled its own drain.
An emptied host now just leaves.
