# A second move took a container that a cold move had yet to restart

**Found by** an independent test of the latest fixes. The loss came with [the fix that finishes a dead agent's stop](agent-killed-in-a-cold-moves-stop-ends-the-container.md).

**How it showed.** The source's agent was killed in a 30 s stop, and the task was moved again once that move had aborted. The container's files were then on neither disk.

**Cause.** An abort leaves a long stop to the sweep, so the task is free to move before it is undone. The new move replaced the note of the old, while the container's record still lacked its snapshot.

**Fix.** A check and a move's first step refuse a task whose note says that it is restarting. The abort of a refused step leaves that note alone.

**Cost.** Each reads the note once more. The task cannot move until its stop has ended. A drain may use up its tries meanwhile, and then waits to be resumed, as it did with a stop of 12 s.

**Tests.** `TestNoMoveBeginsUntilAColdOneIsUndone`, and the scripts `holds-cold-move-is-retried-during-a-restart`, `second-cold-move-leaves-a-containers-files-in-run` and `live-move-takes-a-container-that-a-cold-move-is-stopping`.

**The script was too weak.** After the refusal it asked at once, so the answer came from the process that was still stopping, and it passed while the container's record had no snapshot at all.
It now counts the container's starts, and waits for the next. It then wants the snapshot, one copy of the file on the right host, and nothing left on the other, and all that again after a further move.
