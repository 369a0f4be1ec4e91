# A crash left half a volume that another container names

**Found by** a reading of [the fix for aborts](claims-of-arriving-volumes.md).

**How it showed.** A target's supervisor died while a Podman volume arrived. Another container had been created with that volume's name, so Podman kept it, with the files that had come.

**Cause.** Only the supervisor's memory knew what it had put in a volume.

**Fix.** A volume's files are journalled, hidden and sealed as a bind mount's are, and one undo serves both. They stay if all had come and the outcome is unknown.
At first they were not checked for changes between rounds, which [lost data](move-commits-a-volume-that-the-target-changed.md).

**Cost.** A volume's first round now costs [what a bind mount's does](recovery-deletes-what-looks-unfinished.md), and its freeze one or two syncs of the journal.

**Tests.** `TestARecoveryEmptiesAVolume`, and `TestARecoveryDeletesOnlyWhatTheArrivalMade` for a power cut.
