# What the store replicates

**Problem.** A leader can die at any step of a move or a drain, and moves must commit again within half a
second. Whatever the leader holds only in memory has to be worked out again by the next one, from 40,000
hosts that it has no connection to.

## Choice: everything that must survive is in the state machine

Orders, with their numbers, stay in the state until the host confirms them. A drain's events are state too.
The leader's driver holds only timers and what it has heard lately, and starts a term with one pass over
the hosts.

| alternative | why not |
|---|---|
| Orders only in the leader's memory; a new leader reconciles with each host (not built) | Needs each host's task list, and a second protocol for the rare case. |
| Drain events only in the leader's memory (not built) | A caller that resumes on a new leader would miss the events in between, or see them renumbered. |
| Recording every word of a host (not built) | Not needed. Each row of the closing rule needs one word and the two "gone" flags, and hosts repeat their words, so only a word that closes a move enters the log. |

The price is a log entry for confirmations. They wait up to 100 ms for a batch that is going anyway.

## Placement is in the state machine too

A leader that chose hosts itself would have to count its proposals that have yet to apply. In the machine,
each choice sees all earlier ones. The leader's one piece of private knowledge, that a host is silent or has
just failed a move, is replicated as a flag.

Hosts sit in one heap for each kind, and for each kind and rack. The order is total, so a replica that
rebuilt its heaps from a snapshot chooses as the others do; a property test restores one of two replicas at
random and compares outcomes, digests and snapshot bytes.

Creating 100,000 tasks across 40,000 hosts, in the state machine alone (`BenchmarkBulkCreate`, on a 32-core
machine that was busy with other work):

| version | time |
|---|---|
| heaps of pointers to hosts | 128 and 135 ms |
| the rank copied into the heap | 106 and 117 ms |
| one sort in place of 40,000 pops, and loads raised from the bottom of the heap up | 76 and 89 ms |

The profile of the first put a quarter of all time in sifting and comparing, so the second step was expected
to give more than it did. What is left is spread over touching 40,000 hosts and their queues. That time
blocks the replica's thread, which is why a request is limited to 100,000 tasks.

## Single writes are bound by HTTP/2

With 1,000 clients creating one task at a time, and clients, replicas and hosts in one process, the threads
of all three replicas together took 6% of the CPU. Most of the rest was HTTP/2, TLS and garbage collection.

## Bugs found

| bug | found by | fix |
|---|---|---|
| A registration from a process that had died could commit after its successor's. The live host's tasks were declared lost, and a restart then gave two copies. | the simulation | A registration names the incarnation that it replaces. |
| A drained host that became safe while it waited for its turn made the leader panic. | the simulation | The turn is skipped. |
| A task whose source was gone in mid-move was listed by a scan, but not by the index of its host or rack. | a property test that compares the two | The index adds such tasks. |
| A diverged replica could exit before any other had seen its digest, so nobody named it (2 of 20 runs). | a test that alters one running replica | It stays up for a second, serving nothing. |
| Watches ended as out of range after the whole store rebooted, since a restored machine had no recent changes. | the linearizability test | Snapshots carry the last 16,384 changes. |
