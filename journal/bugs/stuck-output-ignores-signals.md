# A command with a full pipe ignored SIGTERM

**Found by** an independent test of the clients, in the release.

**How it showed.** `perch watch` into a pipe that nobody read still ran 8 s after three signals.

**Cause.** The signals only end a context, and the command was blocked in a write.

**Fix.** The commands that call the store wait for room before each write, and give up a second or two after an interrupt. They then end in the usual way, so `perch stream` still leaves the cluster.

| Rejected on paper | Why |
|---|---|
| Restore the default action after the first signal | A supervisor sends only one, and a second would skip the clean-up. |
| Exit on a timer | `perch run` may rightly take minutes. |
| A goroutine for each write | Tables make several small writes for each row. |

**Test.** `TestAFullPipeHoldsACommandOnlyUntilItIsInterrupted`.

**Cost.** One `poll` for each write. Not timed.
