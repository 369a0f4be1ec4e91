# `perch stream` exited 0 with its input unsent

**Found by** an independent test of the clients, in the release.

**How it showed.** A collector that closed its own direction first got 0 of 50,000 lines. SIGTERM gave exit 0 after 12,300 of 200,000 replies.
`perch stream | head` died of SIGPIPE, and left its host and task in the store.

**Cause.** The command took the end of the replies, or an interrupt, for the end of its work. It handled neither SIGPIPE nor SIGHUP.

**Fix.** It returns nil only for an EOF that it asked for after `CloseSend`, which waits for the last acknowledgement. An interrupt exits 1.
SIGHUP is an interrupt, unless it is ignored, and a closed output exits 141 after the clean-up.

**Tests.** `TestStreamSendsEverythingToATaskThatClosedFirst` and `TestInterruptedStreamFails`.

**Cost.** At a terminal, the command waits for the end of its input even after the task has closed, as `nc` does.
