# After a hot server's move, a few connections slept though the agent had their replies

**Found by** a trace of every segment in `hot-server-resumes-late`, which still failed after [the thaw's fix](thaw-overflows-the-device.md). Release 0.7 has it.

**How it showed.** All but about 25 requests were answered within 2.6 s of the commit. Those waited for up to 5 s. Their server's sockets had a reply in flight, no round trip, and a timeout of 3.2 s.

**Cause.** The clients had the replies, but their bare acknowledgements never reached the server, whose agent's socket was overflowing. A client then repeated an old request, with the same acknowledgement.
The agent saw that, and dropped its copy of the reply. But Linux discards a segment whose data it has had in full, and does not read the acknowledgement. So the socket waited for its timer, with later replies behind it.

**Fix.** `tcpstate` ignores the acknowledgement on a segment that ends before one that the socket has been given, or before what the socket has acknowledged. Its next resend then draws a fresh one.

**Test.** `TestAnAcknowledgementThatTheSocketDiscardsEndsNoResends` failed before. [The table of loads](../load-table.md) has the script's runs.

**Cost.** A segment that fills a gap is ignored too, so a copy may be kept until the next acknowledgement.

**Wrong guess.** That the reply never arrived, since the path absorbed its repeats.
