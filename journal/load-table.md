# The load up to which the 2 s holds

## The question

[The outlet](outlet.md) ended a starved agent's collapse, and [shared sends](shared-sends.md) then raised its capacity. These were the aims, for the kernel's TCP and Go streams, as caller and as server.

| Event | Must hold |
|---|---|
| At 70% of an agent's capacity, its CPU is halved for 10 s, or cut to a fifth; or it pauses for 3 s | The longest delay is within 1.5 times a perfect queue's, plus 0.5 s |
| At 80%, a task with 2,000 connections moves | It resumes within 2 s of the commit |
| A surge of 3 s to three times the capacity | Goodput stays over 75%, and the backlog clears in 1.5 times a perfect queue's time |
| A cut heals under 8,000 connections, or at a round trip of 120 ms | All resume within 2 s |

## The rigs

`benchmarks/overload/tcp` and `benchmarks/overload/streams` play the events, and their headers describe them. TCP's move is `hot-server-resumes-late`, and its cuts are the two scripts `pool-resumes-slowly-after-a-cut`
and `distant-pool-resumes-slowly-after-a-cut`. No load follows a surge, so its longest delay shows when the backlog cleared.

**All ran on four threads of a machine whose 32 had a load average of 50 to 125.** Under 3% was stolen, but the same agent's measured capacity ranged from 5,600 to 14,200 requests a second.
So a run's load was often heavier or lighter than its label. Every run is here, and bold ones missed.
