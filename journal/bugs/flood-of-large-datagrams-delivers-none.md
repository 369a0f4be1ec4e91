# A flood of large datagrams delivered none

**Found by** an independent test of clients and connectors.

**How it showed.** On a host that tenants share, a one-way stream of 40 kB datagrams at 96 Mbit/s delivered nothing (`flood-of-large-datagrams-delivers-none`).

**Cause.** The agent left the excess in the task's device, whose full queue dropped some fragments of every datagram.

**Fix.** While a flood has fragments, the agent reads on, and drops whole datagrams. The script now gets 52 Mbit/s.

At first it remembered only whether it had dropped the latest first fragment. An independent test sent from four processes, whose fragments mingle, and strays filled the receiver's 4 MB for reassembly (`flood-from-several-processes-delivers-none`).
It now remembers the identifiers of the last 64 datagrams that it dropped. That script gets 54 Mbit/s, and no strays.

**Test.** `TestAFloodOfFragmentsLosesWholeDatagrams`.

**Cost.** The agent reads what it drops, as it does for a task with TCP, and within the same limit.
