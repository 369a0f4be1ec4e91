# Moves that fail, and drains that cannot finish

**Problem.** The store knew only that a move had aborted. So it blamed the target for 2 s, whatever the cause, and retried for ever.
Two empty hosts whose restores failed after 3 s got all ten tries, since each was forgiven while the other failed. A task that could not
be checkpointed was frozen every few seconds. A hung source left 64 moves open, which kept their targets from ever being safe.

**Causes come from the hosts.** With them, a task's setbacks are kept in the drain's replicated state, so a change of leader does not start the
freezes again.

| Option for bad targets | Verdict |
|---|---|
| Shun for longer | Not enough alone: any fixed time loses to a slower failure, and an unrestorable task gets sound hosts shunned. It now doubles, and one commit clears it. |
| Each task avoids the hosts that failed it | Built. But with 30 bad hosts it is frozen 30 times. |
| After two failures, prefer a host that has tasks | Built. Bad hosts are chosen because they are empty, and are empty because they are bad. With 30 of them the third try succeeds. |

Silence and cancellation count against no task. If they did, a partition would leave a healed cluster with tasks that need an operator.

**Cancelling with a silent source.** Only a word closes a move, and the source gives none. The target's "no" meant two things. If it has
never said *restored*, the source cannot have released, and the move is safely aborted. If it has, only the source knows, and calling that
"aborted" was how a lost task came to be reported as running. They are now `Refused` and `Discarded`.

The first version cancelled every move off a host that was silent for 1 s. The simulation's flooded host, which reads its socket 1.5 s late,
then had its moves aborted though it could finish them. So 1 s only takes such moves out of the drain's count. They are cancelled at once
only if they hold up another task, and otherwise after 10 s.

**No router.** A moved task has an empty cache on its new host. With the routers dead, a drain began 965 more moves and stalled 121 working
streams. Holding back starts is not enough, since a source has up to 64 moves open and freezes them in turn, so those are cancelled too.
