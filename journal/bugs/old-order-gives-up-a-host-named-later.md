# An old order to give up covered a host that was named later

**Found by** an independent test of the [fix that spares answering hosts](give-up-takes-a-host-that-was-answering.md), which brought it.

**How it showed.** `perch store reconcile --give-up-silent` exited 1, waiting for a spared host. The operator then named another host, without the flag. That one was given up after 3 s, and lost its tasks.

**Cause.** An order never lapsed. It used to end the census within seconds, and now a census could outlast it.

**Fix.** A node that is first named after an order, by a call without the flag, is spared until the next order.

**Test.** `TestAnOrderSparesANodeThatIsNamedAfterIt`, and the script of this name.

**Cost.** None beyond that fix's.
