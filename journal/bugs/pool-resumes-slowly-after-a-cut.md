# A pool of connections took up to 9 s to resume after a cut

**Found by** an independent test of the packet path.

**How it showed.** After a cut of 14 s, 6,000 connections between two tasks needed 3.5 s (`pool-resumes-slowly-after-a-cut`). At a round trip of 120 ms,
with one steady connection beside them, 1,500 needed 6 to 9 s (`distant-pool-resumes-slowly-after-a-cut`).

**Causes.** Both senders had a fixed pace: the path 8 segments for each receipt or wait, and `tcpstate` 128 in 125 ms. And `tcpstate` resent nothing to a peer
for which the path had any packet that was 100 ms old, which on a long link is always.

**Fix.** Each prompt acknowledgement of a resend pays for two more, as in slow start, and a late one for one. A gateway's repairs grow with their receipts
in the same way. The path now tells `tcpstate` how far a peer's receipts have got, and a connection that has waited since before then is resent for.
The two scripts' last answers then came 0.8 and 1.0 s after the heal.

**Tests.** `TestAGatewaysRepairsGrowWithTheirReceipts` failed before. `TestResendsAreClockedByTheirAnswers` and
`TestWhatADistantPeerHasPassedIsSettledThoughMoreIsOnItsWay` check the new parts, and the scripts failed before.

**Cost.** While connections wait for their turn, `tcpstate` looks through those that it keeps every 25 ms, and not every 125.
