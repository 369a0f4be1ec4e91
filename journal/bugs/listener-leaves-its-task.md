# `Dial`, `Listen` and `Close` left tasks behind

**Found by** independent tests of the clients, in the release.

| How it showed | Cause |
|---|---|
| A second `Listener.Close` returned nil, and deleted nothing. | It returned early once the listener was closed locally. |
| Closing a listener and its agent together left 13 tasks in 20 runs. | The agent deleted all or none, and one had just gone. |
| 248 cancelled dials left 34 lost tasks. | The creation ended with the caller's context, in doubt. |
| A close during a drain left the task, and the drain never ended. | One deletion was tried, and met the drain's open move. The agent had stopped before it tried. |
| The first `Dial` gave up after 3 s, whatever its context. | It used the client's default patience. |
| 1,959 of 3,000 dialers were reset. | A queue of 1,024 for `Accept`. |

All but the last made one attempt on the caller's time, and drew a conclusion from it.

**Fix.** One goroutine sees each listener's task from its creation to its deletion (`host/lease.go`), for as long as the agent lives. Callers only wait for it.
It deletes only its own epoch, at the version that it knows. `Agent.Close` waits for these before it stops the loop. The queue now holds as many streams as a task may have.

**The first fix caused a bug,** which an independent test of the change found. Each deletion began with a read, and all shared 2 s, so closing 15,000 listeners left 14,280.
The read now comes only after a refusal, so deletions share batches, and the 2 s run from the last that ended. The same run then left none, in 1.2 s. No test in CI guards that.

**Tests.** Those in `host/listener_test.go`.

**Cost.** A deletion for each listener, where the agent made one for all. `Agent.Close` returns its first result at every call. If the store is away for all of its 2 s, it says what is left.
