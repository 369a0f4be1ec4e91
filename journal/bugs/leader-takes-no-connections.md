# A leader that took no new connections kept the lead

**Found by** an independent test of reports from the field, on the third release. An independent test of the operator's tools later reached the same end with a leader that was out of file descriptors.

**How it showed.** After a firewall reload that dropped new inbound TCP, no move committed in 27 s, and the leader was ready.

**Cause.** Raft runs on connections that are open already, with small messages. Nothing tried what a caller does.

**Fix.** Every 2 s each replica makes a fresh TLS handshake with each of the others, and reports those for which two in a row have failed. A replica that all other members in reach name is
not ready, and hands over to one that they do not. One replica's word moves nothing, since the fault may be its own. A handshake has large packets, so it also finds a path that drops those.

The limits on connections also ignored how many files the process may open, so readers could take them all, and leave none for the log. All shares now shrink in proportion, to leave
1,024 files or a quarter of them.

**Result.** A move commits 9.4 s after the firewall closes.

**Tests.** `TestALeaderThatTakesNoConnectionsHandsOver`, `TestAReplicaThatTakesNoNewConnectionsIsNoticed`, `TestReadersCannotTakeTheLastFiles`.

**Cost.** A list in reports, and one handshake for each pair and direction every 2 s.
