# Resuming after a long freeze

## The problem

The target is 25 ms on top of a freeze of up to 5 s. `long-freeze.yaml` gave p99 stalls of 34 ms to 1,031 ms,
depending on the seed. The report's worst stalls all named one task: the rack's most popular, with about 600 streams
and an eighth of each group, so it alone decides the p99. Its late messages arrived 1,040 ms after the resume, which
is a lost packet on a stream whose timer had backed off to 1 s.

The target gave that task its thousands of held packets in one go. Each drew a reply, each reply let a sender send
its backlog, twins doubled that, and nobody was reading the socket. The overflow is inferred from the timing and from
the fix working; the kernel's drop counter was not read.

## Steps

p99 stall of the worst group, in ms, on seeds 403, 404 and 405:

| Design | 403 | 404 | 405 |
|---|---|---|---|
| All held packets at once | 1,031 | 437 | not run |
| 16 between reads of the socket, and no twins once the task has spoken from its target | 324 | 220 | 216 |
| Also sorted by sender, with replies flushed once for each batch | 148 | 93 | 78 |

The second step ended the losses. The third halved the work: a stream's ten held packets now draw a few full packets
and wake their sender once.

Two later steps came from a profile of only the catch-up, in which sending took 26% and copying new packets behind the
held ones 11%:

- Every socket sends a stream's run of full packets as one, and reads it as one. Before, only hosts of namespaces did.
- A new packet waits only for those held from its own sender, so it is seldom copied. That also replaced the rule of
  [herds](herds.md#a-hot-task-never-caught-up-after-its-move) for a backlog that never shrank.

On the one pair of runs that the hypervisor left alone, they and the harness's own savings took 70 ms to 34. Two disturbed pairs
gave 85 against 62, and 159 against 412. Giving the task 6 held packets between reads, in place of 16, was no better: 77 to 113 ms against 64 to 124
for one task with 600 senders. Acknowledging for a frozen task was not built: its backlog would then arrive as 12,000 small packets, not 7,000 full ones.

## Where it ends

The target is missed for that task. It has about 12,000 messages waiting, and one goroutine handles each in about
5 µs. A profile of its host has 32% sending, over half of that waking the senders, 23% page faults and 10% receiving. Reaching
25 ms needs 2 µs a message, so several cores for one task, which its callbacks' ordering rules out.

Tighter bounds on held packets would not help, since the backlog is in the senders' streams.
