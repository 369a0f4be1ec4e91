# A second hop's retry deleted objects of a running pod

**Found by** an earlier test whose script and fix were lost. `second-hops-retry-deletes-what-its-twin-owns` reproduces it: of two ConfigMaps and a Secret, none was left.

**Cause.** Between hops, the record with the pod's name is the second twin. Whoever looks the pod up by that name, as the program itself does by its host name, gives objects to the twin.
An abort, a change to the pod or a preemption deletes that twin, and the garbage collector deletes what it owns.

| Option | Verdict |
|---|---|
| Have the webhook for owners put the living record in such a reference | Not built. The API server asks only about listed UIDs, and a twin's is known only once it exists, so an object that is made as it appears slips through. And a queue such as Kueue finds by the owner which pod's scheduling gate to lift, so the hop would wait for good. The lost fix had both faults, to judge by their names. |
| List the name, and not the UID | Closes the first gap, and not the second. |
| Delete the twin with `orphan` | Covers only the controller's own deletions, and the objects would outlast the pod. |
| Give the twin a finalizer as it is made, and hand its objects back before that goes | Chosen. No moment is uncovered, whoever deletes it, and a waiting twin owns what it is given. |

The withdrawn twin then counts as an earlier record of the pod. So the existing webhook passes on the kinds that the controller may not read, and whatever names that UID later.

**Limits.** A deletion of the twin in the foreground would take its objects at once, and [is now refused](foreground-deletion-of-a-twin.md). A first twin is not covered, since nothing knows the pod by its name, and what is made for it should go with it.

**Tests.** That script, `TestWhatIsGivenToASecondHopsTwinOutlivesItsTry` and `TestWhatIsGivenToAWaitingTwinStaysItsOwn`.

**Cost.** A withdrawn second twin stays one second longer, within the pause between tries.
