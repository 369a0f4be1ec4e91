# A killed ADD kept its container from ever being discarded

**Found by** an independent test of the [fix for a discard that ended a restarted container](discard-kills-a-restarted-container.md), which brought it.

**How it showed.** An ADD was killed, and repeated with no DEL between. When the task later moved away, its old copy got no `discard`.

**Cause.** The first ADD's intent stayed, and passed for a newer container with the same id.

**Fix.** An ADD that creates a task first undoes its container's earlier intents, as the missing DEL would have. An ADD that borrows an address does not.

**Test.** `TestAKilledAddWithholdsNoLaterDiscard`, and the script of this name. The test's first version wrote the intent by hand, and passed without the fix.

**Cost.** Each such ADD reads the machine's intents, which are few.
