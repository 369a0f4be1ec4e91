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

## Where it ends

The target is missed for that task. It has about 12,000 messages waiting, and one goroutine handles each in about
13 µs. A profile of its host is flat: 26% sending, 17% the task's own code, 11% page faults, 6% receiving. Reaching
25 ms needs 2 µs a message, so several cores for one task, which its callbacks' ordering rules out. The median stream
of each busy group is 4 to 8 ms.

Tighter bounds on held packets would not help, since the backlog is in the senders' streams.
