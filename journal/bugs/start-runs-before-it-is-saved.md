# A restarted agent started Go tasks a second time

**Found by** an independent test of moves and forwarding, in the release.

**How it showed.** An agent with `Namespaces` keeps its incarnation through a restart. Killed just after it had started Go tasks, it started them again under the same epoch.
A peer's stream joined the two copies, and acknowledged a message that it never delivered.

**Cause.** The keeper resumed a task while it applied the order, and saved the order at the end of the tick.

**What hid it.** Since the release, a stream's first message waits for a round trip, and the state file keeps room in reserve. Both of the reproduction's triggers were gone, so it passed.
Reading the code showed that the rule still did not hold, and a test with a journal that has no room confirmed it.

**Fix.** A new task waits in the state `unsaved` until the journal has it (`Keeper.runSaved`). The next agent then reports it lost.

**Test.** `TestAStartIsSavedBeforeItRuns`, which failed before.

**Cost.** The state is encoded once more for each batch of starts, and written no more often. While it cannot be saved, new tasks wait. Not timed.
