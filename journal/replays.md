# Telling a replay from a sign of life

**Problem.** Two of 100,000 simulation seeds, 1027367 and 1052680, stalled a stream past 2 s. An old host was dead, every
bulletin was lost, and the network replayed that host's datagrams close enough to each retransmission that it never
seemed silent. Content was safe against replays, because everything is versioned. Arrival was not.

Reading every use of a datagram found more of the kind. Each of the first four now has a script in `harness/sim/replay_test.go`,
which fails with the cure taken out.

| A replay of | Could |
|---|---|
| a redirect | cancel the second copy of a miss that had gone to a dead router |
| a router's status | keep the other routers from taking over its hosts, and let a commit count on it |
| a target's answer | keep a task frozen for 30 s for a dead target |
| a leader's status | make a restarted router serve its old table |
| a report, orders, a resend | make a drained host seem quiet, send reports to an old leader, spend the budget for resending |

| Option | |
|---|---|
| A token in each ping, and only its echo counts | Complete. But no other packet may then clear a watch, so all busy peers ping each other. Not built. |
| The same, only when a stream retransmits | Free in the common case. It does nothing for TCP in namespaces or for statuses. Not built. |
| An echo, or the sender's clock, in every datagram | The released build rejects any longer body, so it would have to take bits from the nonce. Not built. |
| Drop repeats with a sliding window, as IPsec does | A sender's nonces count across all its receivers, so 3 ms of reordering at a busy router spans thousands. Not built. |
| Mark whatever is not the highest nonce of its sender | Chosen. |

Nonces already counted up from a random point, so their high bits name one process. A restart needs no handshake, the format
is unchanged, and a released sender is covered as it is. The cost is one map lookup for each datagram. In three alternating runs on a shared
machine, that was lost in the noise: sealing and opening 200 bytes took 280 to 289 ns with it and 277 to 294 without, and a host relayed 293,000 to
332,000 packets a CPU second against 293,000 to 323,000. Those runs have few senders, so the map stays in the processor's cache.

**What is left.** A datagram that this process has never opened passes once. Only the first option closes that. The simulation
replays lost datagrams and those to earlier processes, in random order. One seed in six million stalled on them, and [its cure](evidence-of-reach.md) does not rest on freshness.

**A wrong guess.** At first an old datagram was ignored wherever that looked harmless. But an overtaken datagram is old too. With
hints delayed by up to 300 ms a host threw away eight leads in a row, and one seed in 100,000 stalled
(`TestOvertakenLeadStillCounts`). Old leads now count, and so do old detours that come close behind a fresh one. The latter was first blamed
for another seed, whose cause turned out to be the choice among stranded routers.
