# A flood of large datagrams delivered none

**Found by** an independent test of clients and connectors.

**How it showed.** On a host that tenants share, a one-way stream of 40 kB datagrams at 96 Mbit/s delivered nothing (`flood-of-large-datagrams-delivers-none`).

**Cause.** The agent left the excess in the task's device, whose full queue dropped some fragments of every datagram.

**Fix.** While a flood has fragments, the agent reads on, and drops whole datagrams. The script now gets 52 Mbit/s.

**Test.** `TestAFloodOfFragmentsLosesWholeDatagrams`.

**Cost.** The agent reads what it drops, as it does for a task with TCP, and within the same limit.
