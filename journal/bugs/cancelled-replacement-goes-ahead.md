# A cancelled replacement went ahead, and a repeated change was refused

**Found by** an independent test of the operator's tools, and by a review of the documents, on the third release.

**How it showed.** `perch replica remove NEW` cancelled a `replace` and exited 0, and NEW then took the seat after all. The repeat of an `add` or `remove` that had succeeded exited 3, which means "never happened".

**Cause.** The cancelled call was answered "unknown", which the client retries, and a retry was a new order. Nothing durable said which changes had been made.

**Fix.** Every replica derives the last 32 changes from the rosters that it applies, and snapshots keep them. A change drops the earlier ones that named either of its replicas.

- The repeat of a recorded change succeeds, and one that is under way is joined. A mistyped address is still refused, which "the roster is already as asked" would not do: exit 0 invites the operator to stop a replica.
- The cancelled call is refused, once a majority has the cancellation. A cancellation that comes too late is refused instead.
- A retry after an unknown outcome sets `resume`, and is refused if its newcomer has been removed. So a lost answer or a change of leader undoes nothing.

**What went wrong.** A new era also ends a change that was half done, and at first left the record as it was. An earlier `add` of the replica that had just left then counted as made, and succeeded without doing anything.
The whole-cluster simulation found it in about 1 of 500 runs that change members. The founder now records the change, and a repeat succeeds only if the roster agrees.

**Tests.** `TestAChangeThatAnEraEndsIsOnRecord`, `TestNoRetryUndoesACancellation`, `TestACancellationAtAnyMomentAgreesWithWhatItCancels`, `TestEveryChangeCanBeRepeatedAfterAPowerCut`, `TestARemovalCanBeRepeatedHalfWay`.
`TestAdditionThatCannotFinishIsCancelled` demanded "unknown", and now demands the refusal.

**Cost.** A field in the request, and one in version 2 of a snapshot's header.
