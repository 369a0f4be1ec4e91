# A deadline restarted a task whose targets were slow but sound

**Found by** an independent test of the fix that [leaves a hung target](cold-move-waits-for-a-hung-target-past-its-deadline.md), which brought it.

**How it showed.** Both targets took 9 s to create a container, and a deadline left 15 s for a live move. The leader took the first move back after 5 s, the second was too late, and the task lost its memory: `deadline-restarts-a-task-whose-targets-are-slow-but-sound`.

**Cause.** A slow target looks like a hung one, and the leader left either as soon as the source named it.

**Fix.** It leaves only at the last moment at which a quick host could still have the task: the time for the host's copies at the deadline's rate, and 2 s. A target that went on only then could hardly finish in time either.
A source also stops naming a move as soon as its stream goes on, and not a second later.

**Not chosen.** To try two targets at once. A task has one open move, and all of the protocol rests on that.

**Cost.** A task whose first target does hang waits longer, and its second try has a third as long as the first had, or 2 s, before it goes cold.

**What is left.** The deadline's rate is 50 MiB/s. On a much quicker link, a slow target of a large task is left though it might have finished.

**Tests.** The script, and `TestADeadlineLeavesATargetThatHoldsAMoveUp`.
