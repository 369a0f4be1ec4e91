# --allow-cold lifted the default stall of a task that forbids cold moves

**Found by** an independent test of drains.

**How it showed.** A container that forbids cold moves was frozen for over 2 s by a drain that allowed them for other tasks: `allow-cold-lifts-the-default-stall-of-a-task-that-forbids-it`.

**Cause.** Such a drain asked for no limit at all, so that no task would lose its memory for the default's sake. Only the source knows which tasks can go cold, and it could not tell that from `--max-stall none`.

**Fix.** From edition 6 the drain asks for `wire.NoMaxStallIfCold`, which the source and the dry run read as the default for a task that cannot go cold. A deadline still lifts the default for every task, which would otherwise end with its host.

**Cost.** Such a task now keeps its host on until somebody sets `--max-stall`, as it does without the flag.

**Tests.** The script, and `TestADrainThatAllowsColdMovesLiftsTheDefaultOnlyForTasksThatCanGoCold`.
