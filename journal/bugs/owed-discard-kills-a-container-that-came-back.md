# An owed `discard` can end the container of a task that has come back

**Found by** an independent test of the [fix that saves an owed discard](owed-discard-is-forgotten.md). It is older than that fix, and open; no cure was built.

**How it shows.** A task moves away while its mover is down, and is attached on that machine again before the mover returns. The old `discard` then ends the new container, and the task stays listed as running.

**Cause.** A later copy is known only by a higher epoch or another task, and a task that comes back keeps both.

**Left to try.** Have ADD also wait for a note of the same epoch that says "moved". That mark would have to be saved after a DEL in the checkpoint too.

**A cost of the same fixes.** While a resident mover is down, each owed `discard` reads all the machine's records every second. With 150 owed and 150 attached, an idle agent used 54% of a core, against 1% (`owed-discards-keep-an-agent-busy`).
