# The given-up source of a cold move started its copy

**Found by** an independent test of the operator's tools.

**How it showed.** A source's agent died in a cold move's stop. Its host was stated to be off, and the task was started elsewhere. The agent then came back, and started the old copy on the same storage, until the store fenced it: `given-up-source-of-a-cold-move-starts-its-copy`.

**Cause.** A recovered agent aborts its open moves without the store. To abort a cold one is to start the task afresh.

**Fix.** A source notes that the stop has begun. If its next process finds that note, it asks the replicas whether the host is still listed, and starts the task only when [the leader](lagging-follower-starts-a-given-up-copy.md) says so. Any other answer is a fence, or none.

**Not chosen.** To start it anyway after some seconds. A host that was stated to be off is often one that cannot reach the store.

**Cost.** If the agent restarts in a cold move while the store has no leader, the task stays stopped until there is one.

**Tests.** The script, and `TestARecoveredSourceStartsAStoppedTaskOnlyIfTheStoreStillListsIt`.
