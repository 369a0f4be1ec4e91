# A move unshared the loader's pages, and its task was killed

**Found by** an independent test of the changes to moves.

**How it showed.** A server with 150 modules and 50 forked workers grew from 3 to 33 MiB. Its standby was declined for that, CRIU committed the move, and the container was killed at an allocation that it survives unmoved (`move-unshares-the-loaders-pages-and-kills-its-task`).

**Cause.** The [cure for `dlopen`](move-makes-dlopen-give-another-library.md) wrote each library's numbers into each process, which copies a shared page. Under CRIU the copy's size had been compared before those writes.

| Option | Verdict |
|---|---|
| Only compare last | It ends the loss, but such a server could no longer move. |
| Write once, before the copy forks | It would cost no memory. But the pages arrive in rounds and pools, long before the target has the files' numbers, so both engines would need a new step. Not built. |
| Write only the numbers that could collide | Any process would then load a library twice if it asks by another path, even where there is plenty of room. |
| **Write all that there is room for, and always those that could collide** | Chosen. |

**Fix.** Both engines end with `finishMemory`, which compares the sizes after every other write, and hands the room that is left to `fileids.Translate`. That counts the shared pages that it would copy before it writes any.
If they take over half of the room, it writes the numbers whose old device is one from which the process can load, and then whole lists, parents first, up to that half. If the first kind alone exceeds the room, the move aborts.

**What it costs.** The script's server grows from 3 to 7 MiB, and moves by standby. Each stale entry costs one read of `pagemap` in the freeze.
A worker that keeps harmless stale numbers may load a library twice, as after a move by 0.7. A server as tight as the script's aborts its move if its libraries' old device number is also in use in the task at the target (`forked-server-on-a-like-device-cannot-move`, which is open).

**Tests.** `TestSharedListsAreCopiedOnlyWithinTheRoom`, and the script under both engines.
