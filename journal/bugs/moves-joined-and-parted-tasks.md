# Moves joined tasks in one directory, and parted those that shared one

**Found by** an independent test of volumes.

**How it showed.** A drained redis arrived in another's empty volume, and the other's next save overwrote its snapshot. A producer and its consumer ended on two hosts. A container's volume was deleted under a program.

**Cause.** Ownership was guessed from the regular files that existed, once in each move. An empty or absent directory was nobody's. Programs and containers did not see each other, a mount at its own path was ignored, and so was whoever came later.

**Fix.** One check of paths, both ways and for both kinds of task, at both ends and in every round before the freeze: see [the decision](../who-owns-a-path.md).
A file of the machine's is replaced only if nobody has it open, and a leftover only if nobody has locked it. A stopped container of Podman's counts for the directories below its mounts too.

**Tests.** `TestAnArrivalClaimsItsPathBothWays`, `TestAProgramsVolumeIsItsOwnThoughEmpty`, `TestAContainerWithTheSamePathIsSeenWheneverItStarts`, `TestWhichMountsReachAPath` and `TestAFileThatAnotherHoldsIsNotReplaced`.
The scripts are `drain-joins-two-programs-volumes`, `drain-joins-two-containers-directories`, `same-path-mount-joins-two-containers`, `move-joins-a-program-and-a-container`, `move-puts-a-volume-inside-anothers`,
`move-fills-a-stopped-containers-parent-mount`, `move-deletes-a-volume-that-a-program-uses`, `drain-parts-two-programs-that-share-a-volume`, `same-path-mount-parts-two-containers`, `move-parts-a-program-from-a-container`,
`move-parts-a-task-from-one-that-joined-it-meanwhile` and `move-replaces-a-locked-file`.

**Cost.** Those moves are refused. So are those of two programs that declare one volume and have only read it so far, which `TestCRIUKeepsNeighboursFilesApart` used to part and join again. A target looks at every process once for each arrival that has a directory, and both ends at the new ones in each round. A container with a volume now needs an answer from each program's supervisor on both machines.
