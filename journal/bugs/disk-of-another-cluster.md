# A disk of another cluster replaced the store

**Found by** an independent test of the third release.

**How it showed.** A machine that had run a trial cluster was started with `--join` on its old directory. All three real replicas
took its snapshot and deleted their logs. A staging volume at a real replica's address did the same after a power cut.

**Cause.** A replica's files did not name their cluster, and logs were ranked by era, which is a clock. Letting a majority overrule
another origin ([rival disks](../rival-disks.md)) had cured both reports, but two foreign disks of three still won, and a foreign
store of one served under the real keys.

**Fix.** The log's first frame names the cluster. A replica whose log names another starts as an empty one, so it counts as one
visibly bad disk. A log of the third release names none. It is judged by its [history](histories-ranked-by-the-clock.md), and gains the name only when its
replica serves, which takes a majority with the same digest.

| Option | Verdict |
|---|---|
| Refuse to start | Not built. After a power cut the store waits for every replica, so one wrong volume would keep it down. |
| Set the files aside at the start | Not built. Wrong keys on all replicas would then cost a recovery by hand. |
| Touch nothing until other replicas offer a log | Built. With the right keys again, the replicas are even still proven. |

A read error (EIO) at the start takes the same path. It used to fail every start, so after a power cut the others waited for good.

**Tests.** `TestNoDisksOfAnotherClusterChangeTheStore`, `TestTheWrongKeysLeaveTheDisksAsTheyAre`, `TestADiskIsNotNamedUntilAMajorityBearsItOut`,
`TestAReadErrorOnOneDiskKeepsNobodyWaiting`, and twin disks in `TestSimulationWithRivalDisks`.

**Cost.** One field in version 2 of the log, and one rewrite of the log after an upgrade.

**Left.** Disks of the third release cannot be told apart until they have served under this one, so a majority of foreign ones wins [unless the real one has](upgraded-clusters-share-an-id.md).
The loser is set aside, not deleted.
