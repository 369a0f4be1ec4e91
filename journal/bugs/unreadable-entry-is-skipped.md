# A log entry that could not be read was skipped in silence

**Found by** a review of the store, on the third release.

**How it showed.** A replica whose log had three committed creations led, reported nothing, and had the tasks of two.

**Cause.** `Apply` returned the error as its result, and the replica carried on. Replay also validated each command again, so a stricter rule would have dropped old commits.

**Fix.** It was made before this review of it, with [editions](../editions.md). The replica exits and names the entry. Commands are checked when they are proposed, and each entry replays under the rules
that it was written under.

**Tests.** `TestAnUnreadableEntryStopsTheReplicaAndIsNamed`, `TestReplayDoesNotCheckAgain`, `TestEntriesOfEdition1ReplayAsTheyFirstRan`.

**Cost.** The log's files have version 2, which the third release refuses.
