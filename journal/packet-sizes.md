# A task's MTU, and its packets' sizes

**Problem.** Tasks had an MTU of 1,298, so that a datagram fitted any path of 1,400. QUIC's usual 1,280 or 1,350 bytes did not fit, and a network of 9,000 gained nothing.

| Option | |
|---|---|
| Give each device its host's MTU | A moved task's sockets keep their segment size, and its peers theirs. A narrower path between two wide hosts needs ICMP. Not built. |
| One setting for the cluster | A single tunnel holds everyone back, and a wrong value loses large packets in silence. Not built. |
| Let IPv4 fragment long datagrams | 0.56 of the rate, in a prototype. |
| One MTU for all tasks, and agents fit packets to each path | Chosen. |

The agent cuts the kernel's pieces of 64 KiB anyway, and the other joins them. So it may cut them at any size, and the task's MTU does not matter to TCP. It matters only to
datagrams, and 1,398 is the most that fits Ethernet. On a path that has not been shown to pass 1,500, longer ones than 1,298 travel as two IPv6 fragments.

A path's size is found by padded probes, whose [receipts](repair.md) are the answer, so no message was added. It is kept for each pair of tasks, which needs no lock, and starts again at each move.
A pair that has sent under 128 KiB never probes.

Two traps showed on paper. Linux heeds a selective acknowledgement only of a whole segment of its own, so every packet of its last segment must be registered, and not just our last. And a
segment with a signature or an urgent pointer cannot be cut, so its socket is told that it is too big.

## Routing once for each piece

Only the first and the last packets of a piece are routed. The rest copy the first's header, and their receiver compares it with the one before and skips its checks (`path/train.go`).

| nginx with replies of 100 KB, four cores, MTU 1,500 | Thousands a second: median (range) of four |
|---|---|
| Release 0.4 | 3.9 (3.8 to 4.2) |
| Each packet routed | 3.6 (3.4 to 4.0) |
| Trains | 4.5 (4.3 to 4.6) |
