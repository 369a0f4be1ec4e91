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

## Moves that take over 20 s

The API server gives a webhook 30 s, so a slow move was answered 429, and the descheduler took another pod (`slow-move-counts-as-a-failed-eviction`).
We had taken the descheduler for an evictor that never repeats. Its own code does not, but its client does. This is from the sources of client-go 0.37, and of kubectl and the descheduler in December 2026:

| Answer | API server | `kubectl drain` | Descheduler |
|---|---|---|---|
| Allow, before the move has ended | Deletes the pod | | |
| Allow, changed into a dry run | Says "success" | Waits for the pod to go, for good if the move fails | Counts it |
| 404 | Passes it on | Takes the pod for gone, so the node may be switched off under it | Takes another pod |
| 429 | Passes it on | Repeats after 5 s | Takes another pod |
| 429 with `details.retryAfterSeconds` | Adds `Retry-After` | client-go repeats it ten times first | Likewise |
| Any other refusal, or none in 30 s | Passes it on, or says 500 | Gives up | Takes another pod |

So "is moving" now asks for a repeat after 1 s, and one call of an evictor's lasts for up to eleven waits, which is 230 s. A move can end between two of them, so any eviction of the old record within 8 s of a slow move's end succeeds.
Two evictors may then both count one move, which keeps each within its limit. The price is that kubectl looks at its `--timeout` only between calls.

## Why a bound remains

An evictor's call ends after a bounded time. Take a move that is still open then, and may yet commit or abort.

- If the answer is "success" and the move aborts, the pod has not left, and kubectl waits for good. Killing the pod to make the answer true loses its memory.
- If it is a failure and the move commits, the evictor has taken a pod that it did not count.
- If it is a failure and Perch cancels the move, no pod that needs so long can ever be moved by that evictor. Nor can the webhook tell a call's last repeat from the others, or the descheduler from kubectl, which asks again.

A longer `Retry-After` would stretch the bound, to about 40 minutes if it doubled. But every drain of slow pods would then end up to twice as late, and the old record, which a second hop waits for, would have to linger as long.
Refusing an evictor's other pods while its slow one moves was weighed too, and not built. The first answer stays wrong, and an evictor that is still at work when that move ends takes one pod more all the same. Those that repeat, such as autoscalers, are service accounts too, and would empty a node one slow pod at a time.
So `slow-move-counts-as-a-failed-eviction` stays open, for moves of over 230 s and for clients that ignore `Retry-After`, such as `kubectl create --raw`. The descheduler's `EvictionsInBackground` has no such bound.

**Tests.** `TestTheEvictionThatMovesAPodSucceedsWhereThatIsSafe`, `TestOneCallEvictsAPodWhoseMoveIsSlow`, `holds-one-call-evicts-a-slow-pod`, `TestAnEvictionWithAPolicyOfItsOwnSparesWhatThePodOwns` and `TestASlowMoveIsDeferredInTheDeschedulersWords`.
