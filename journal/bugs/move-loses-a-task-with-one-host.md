# A task is lost though one of its two hosts lives

**Found by** a review of the store and the handoff.

**Symptom.** The source dies after the target has restored the state, and before the release has reached anyone. The target then discards a whole copy
(`source-dies-before-its-release`). Or the target dies after it has said "restored", and the source, which has released, has nothing to thaw.
Either way the move and the task are reported as lost.

**What was cured.** A release that only the store has heard is passed on to the target (`TestATaskRunsThoughItsReleaseCannotReachTheTarget`). The simulation fails
whenever such a task is lost. The rest has no cure, by the argument below, and two attempts failed as it predicts.

## Why the rest has no cure

A copy may run only if no later state of the task has been seen by anyone. Otherwise messages that were acknowledged are undone, or delivered twice.
So the survivor must know that the dead host did not run the task after the checkpoint.

**The target dies.** Compare two runs. In one, the release is lost and the target dies. In the other, the release arrives, the task runs and writes to a disk
or answers a neighbour on its own host, and the target dies before any datagram has left it. The source and the store see the same in both. Thawing is right in
the first, and wrong in the second. Having the target ask someone before it runs only renames the last message, which can be lost in the same way.

**The source dies.** Compare two runs again. In one, the source dies with the task frozen. In the other, it is cut off from the target and the store, thaws the task
after 500 ms, serves its peers for an hour, and dies. The target and the store see the same in both.

That second run exists only because a source may thaw without asking. So there is one design that would cure this half:

- Once the last byte of state has left, the source thaws only when the target has refused, or the store has saved a cancellation.
- A target that has the whole state runs it if the source is gone and nothing was cancelled.

It gives up the promise that existing mappings keep forwarding without a majority. If the target dies while the store has none, a task on a sound
host would stay frozen until the majority returned. No design has both, by the two runs above: whatever lets that source thaw is unseen by the target.
It would also gain little. A source that dies just before its last byte has left still loses the task, as it loses every task that is not moving.
The loss would end one restore sooner, in a life of hours on that host.

**What is left** is that a task is lost when the host that may be running it dies. For the time that "restored" takes to reach the source, that is either host.

**Also considered.** Keeping the source's copy until the target confirms. Only a target that proves that the task never ran could send it back, and a `resume`
that has failed may have run it for a moment.

A note on the source's disk, written at the freeze and again at a thaw, could tell a rebooted source that it never thawed. A disk that has gone back in time would say the same, so the target could not act on it.

## Attempts

Each was built, and played on 1,500 seeds of the simulation. The unchanged code failed none, and lost 3,586 tasks, mostly with hosts that died while running them.

| Attempt | Tasks lost | Seeds that failed |
|---|---|---|
| A target runs its restored copy once the source is gone. | 3,543 | 6. In one, the target ran a state that the task had already left behind. In five, it ran the task while a source that was wrongly stated to be off still had it. |
| The same, and a source that has finished its checkpoint never thaws on the target's silence. | 3,539 | 9: the same six, and three in which a stream stalled for over 2 s. |

The first passes `source-dies-before-its-release`, so that script alone cannot judge a fix. The second closes only one of the ways in which a source thaws, and already breaks the 2 s.
The whole design would close the others too, and keep tasks frozen for longer still. Both were dropped. The half in which the target dies was not attempted.
