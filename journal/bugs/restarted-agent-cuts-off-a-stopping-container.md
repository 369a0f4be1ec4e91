# A restarted agent cut off a container that was stopping

**Found by** an independent test of the latest fixes. It came with [the fix that finishes a dead agent's stop](agent-killed-in-a-cold-moves-stop-ends-the-container.md).

**How it showed.** The source's agent was restarted in a cold move's stop. What the container sent before it ended never arrived.

**Cause.** A new agent forwards a task's packets only after its Resume, which now waited up to 20 s for the container to end.

**Fix.** If a container has outlived its signal, Resume leaves the rest to the sweep at once, as it did after those 20 s.

**Cost.** Such a move is reported as aborted before its container runs again.

**Test.** `restarted-agent-cuts-off-a-stopping-container`.
