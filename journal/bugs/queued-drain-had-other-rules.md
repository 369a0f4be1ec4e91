# A queued drain was judged by other rules than a new one

**Found by** independent tests of the operator's tools and of the core, in 0.7.

**How it showed.** A queued drain whose rack had outgrown the budget held up all later ones for ever: `grown-rack-blocks-the-queue-of-drains`. One whose tasks had nowhere to go began, and kept the budget: `queued-drain-takes-a-host-whose-tasks-have-nowhere-to-go`.
One was aborted because another drain was emptying one of its hosts just then: `spot-notice-aborts-a-queued-drain` and `deadline-on-one-host-ends-its-racks-queued-drain`.

**Cause.** The admission repeated one of a new drain's three checks, and took a conflict that would pass for a lasting one.

**Fix.** `QueueWait` decides whether it waits: for the budget, or for such a drain. Otherwise it meets all of a new drain's checks, and begins or is aborted.
An oversized drain is aborted once none is ahead of it, so its operator has until then to raise the budget. Letting it begin instead would break the budget's promise.

**Wrong guess:** that it could also wait until no host was out. A later independent test kept one host in a long repair, and the whole queue waited for that: `grown-rack-blocks-the-queue-while-a-host-is-in-repair`.

**Tests.** `TestAQueuedDrainThatCouldNeverEndLetsTheNextBegin`, `TestADrainThatHasOutgrownTheBudgetDoesNotWaitForOtherHostsToReturn` and `TestAQueuedDrainWaitsForAnotherOfItsHost` fail without the fix.

**Cost.** The rules need edition 6. Lowering the budget below a rack's size now ends that rack's queued drain at its turn.
