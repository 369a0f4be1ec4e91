# A deadline never took back a scheduler's move

**Found by** an independent test that checked its record of clients against the promises. Release 0.7 has it.

**How it showed.** A `perch move` was copying over a slow link when its host got a deadline of 25 s. The container was still there after 40 s.

**Cause.** The deadline cancelled only its own drain's moves.

**Fix.** It takes back any move off its hosts, for want of time or for a hung target, if the drain could then move the task itself (`mayReplace`). So it spares pods, tasks that its plan or a group holds back, and tasks for which it has no target with room.

**A wrong guess.** The tester saw the same with a move that a plain drain had begun. There the store had refused the second drain as a conflict, and said to change the first, so the script no longer has that case.

**Cost.** The caller's move aborts as `deadline_near`, and the task goes where the drain chooses.

**Tests.** The script of this name, `TestADeadlineTakesBackASchedulersMoveOnlyIfItCanReplaceIt`, and `TestADeadlineFindsItsWayAmongBadTargets` in the simulation.

**That fix at first took back too much,** as an independent test found (`deadline-takes-back-a-move-that-it-cannot-replace`). A drain whose only target did not answer the source took back 37 moves by hand. A target that is out of reach no longer counts.
A move that is open before the drain has tried its target is still taken back once, since nothing yet speaks against that target.
