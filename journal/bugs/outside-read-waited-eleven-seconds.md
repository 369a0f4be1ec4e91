# An outside client's read waited 11 s

**Found by** an independent check of clients' records, in one round of seed 910016 with `-exact=false`, at 3b3efe8. Explained from its record; not fixed.

**How it showed.** In seconds from the round's start:

| Time | Event |
|---|---|
| 1.05 | The outside machine dials six connections. |
| 2.03 to 8.84 | A restore. |
| 3.10 to 5.56 | One gateway is cut. From 3.17 to 4.43 the server's agent is down too. |
| 3.24 | All six connect, after 2.19 s, and write. One ends at once. |
| 7.88 to 8.18 | Four get their first answer, after 4.6 to 4.9 s. |
| 8.19 to 8.94 | The last one's server moves. |
| 14.50 | The last one gets its answer, after 11.27 s. No byte is lost. |

New connections through the gateways flowed from 4.5 s on, so neither the restore nor a route held these up.

**Cause.** The client's own timers. Linux takes a handshake that was delayed, and not lost, as its first round trip. It then probes after twice that, and times out after three times more.
Between two bare namespaces, with no Perch, we held a handshake for 2.2 s and dropped what followed. The client's round trip was 2,191 ms and its timeout 6,576 ms, and it sent again after **4.43 s and 11.09 s**.
With a prompt handshake it sent again six times in 6.6 s.

**Verdict.** Nothing new in kind. As in `outside-tcp-outwaits-an-outage`, nothing resends for an outside sender. But the wait is not "about as long again": it is the long timeout of `tcp-beyond-a-gateway-sleeps`,
which the guarantees list as a loss after a stall of seconds. The checker allows an outside client only twice an outage, and still reports such a wait.

**Only argued,** since the record has no packets:

- That the first data was lost to the cut and the agent's restart, and the last connection's probe to its server's move.
- That the handshakes waited for neighbour discovery on the checker's new links. They began before any fault, and waited as long in both directions, and in another round of the seed.

**Not looked into.** That other round reported three stream stalls, two of them of 2.3 and 2.8 s, and a read of 4.8 s between containers after an agent's restart and a move.
