# An eviction that moved its pod was answered as a failure

**Found by** an independent test with the real descheduler: limited to one eviction, it moved all six pods of a node. `eviction-that-moves-a-pod-counts-as-failed` moved four of four.

**Cause.** The webhook answered 404, which kubectl takes for "done", and which the descheduler counts as a failure before it tries the next pod.

| Option | Verdict |
|---|---|
| Refuse with a code of success | The API server raises a refusal's code to 400. |
| The descheduler's words for a deferred eviction | It hears them only with a feature gate and an annotation on the pod. Built for slow moves, but no fix. |
| Turn the eviction into a dry run, and allow it at once | It would say "success" for a move that then fails, and kubectl would wait for good. |
| Allow the eviction once the pod has moved | Chosen. The API server finds the old record terminating, asks no budget, and changes nothing. |

That needed three things.

- The record must still be there. Every old record now lingers for 3 s, as one with a token did for a minute.
- A pod that keeps its name gets it back in a second hop. An eviction by name that the API server was slow to carry out would then delete the living pod. A mutating webhook ties such an eviction to the UID. Without that mark the answer is 404, as before.
- An evictor's own propagation policy would take the `orphan` finalizer off the record, and so delete its Secrets. While that finalizer is there, such an eviction gets 404.

**What it would have cost.** After a success, `kubectl drain` waits until the record has gone, which for a pod with a token is a minute. My first idea was to keep 404 on cordoned nodes, but a limited evictor works on those too, as the script's does.
So 404 stays only where no limit can be at stake: the caller is no service account, the node is cordoned, and every pod on it has been asked to leave. Other drains wait that minute once, and a second hop without a token waits 3 s.

**What remains.** A move that takes over 20 s is answered 429, and an evictor that never repeats takes another pod (`slow-move-counts-as-a-failed-eviction`). The API server gives a webhook 30 s, and no true answer but "not yet" exists by then.
Cancelling a move whose evictor has not come back would leave such pods unmovable for that evictor.

**Tests.** `TestTheEvictionThatMovesAPodSucceedsWhereThatIsSafe`, `TestAnEvictionWithAPolicyOfItsOwnSparesWhatThePodOwns` and `TestASlowMoveIsDeferredInTheDeschedulersWords`.
