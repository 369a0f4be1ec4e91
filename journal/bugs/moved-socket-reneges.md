# A moved socket reneged on its selective acknowledgements

**Found by** a capture of a late message of [`tcp-sleeps-after-a-long-freeze`](tcp-sleeps-after-a-long-freeze.md).

**How it showed.** The server had one gap when it froze, and had reported the 107 KB beyond it. After the move its acknowledgement stopped at the gap's end.
The sender then sent all of that again with a `cwnd` of 1, which took until 1.6 s after the commit. At one delayed acknowledgement for each segment, 128 KiB take 4 s.

**Cause.** Repair mode cannot read a socket's out-of-order queue, so no mover carries it. That BBR's window stays at 1 was seen in `ss`. The likely reason is that Linux takes no samples of the rate after reneging, so that BBR's round never ends.

**Fix.** From the preparation on, the source's agent copies what arrives until the socket acknowledges it, and notes the blocks that the socket reports (`tcpstate/sacked.go`).
The TCP state carries those blocks, and the target gives them to the restored socket. A block is left behind if two copies of it differ, since the socket refused one.

| Other ways | Why not |
|---|---|
| Copy only what seems to lie beyond a gap | Built first. Sockets still reneged, in at least 3 of 18 moves. A socket can refuse the segment that seems to fill its gap. |
| Carry all that the socket holds out of order | Not built. The peer would measure the freeze by a block that it hears of only afterwards. |
| Hide selective acknowledgements near a move | Not built. Every loss would cost more, for all of a long pre-copy. |

With the fix, the captures of 18 moves show no reneging. Nor do three moves at a loss of 5%, where four moves to and from a host of 0.5 had 67 cases, and all committed.

**Cost.** One copy of each received segment while a move is prepared, within 16 MiB for each task. Its effect on throughput was not measured. The blocks cross inside the freeze.
Release 0.5 cannot read them, so they are carried only from cluster version 0.6.
Side by side on a busy machine, `tcp-through-moves` had median stalls of 51, 77, 55 and 34 ms, against 51, 81, 61 and 40 ms without the fix. No connection broke.

**Tests.** `TestMovedSocketDoesNotRenege` and `TestStateWithoutSackedDataIsEncodedAsBefore`.
