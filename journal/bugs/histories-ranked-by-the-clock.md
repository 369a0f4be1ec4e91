# Logs of unrelated histories were ranked by the clock

**Found by** a review of the store, and by independent tests of the operator's tools and of reports from the field, on the third release.

**How it showed.** A store that had been restored elsewhere dropped its logs when the old machines were given the new `cluster.yaml`. A
backup that was restored on one replica of three stopped the store at the next reboot, and the vouch that it asked for replaced both good disks.

**Cause.** The best log was the one with the highest era, and an era is its founder's clock. The first repair ([rival disks](../rival-disks.md)) let a majority overrule a
later era of another origin, but otherwise still compared the two. Tests showed three ways in that were left:

- A restored disk that had founded nothing could not be overruled.
- If the old and the restored store shared an address, the replica there could follow the old one.
- One foreign disk and one empty one replaced a good one, with no vouch.

**Fix.** Histories have no order (`histories.go`). A survey holds only the replica's own, and the others count as absent. A replica gives its log up only to a history that has
a majority, lists it, and sits in a majority of the seats of its own log, so that its own could never gather one. Two exceptions lose nothing
that is its to keep: a log that has changed nothing, and a disk from another address. A replica without data chooses by vouch, then by majority. `replica add`
refuses a disk of another history. What is overruled is set aside, restored disks included.

**What went wrong.** An empty replica first went with the side that was vouched for only while the vouch showed in reports. That ends when the era is
founded, so it changed sides before it had fetched the snapshot. It now also stays with the history that it has promised to.

**Tests.** `TestARestoreTakesAMajority`, `TestAStoreThatWasReplacedHasNoSayInTheRestoredOne`, `TestAReplicaOfAnotherHistoryIsNotAdded`,
`TestWithoutAMajorityOnEitherSideTheOperatorChooses`, and stray restores in `TestSimulationWithRivalDisks`. The first replaces `TestRestoreOutranksOldDisks`, which demanded
the outage: it required that nothing commit beside one restored disk. It now requires that the two good disks commit, with all their history.

**Cost.** Restoring replicas one at a time beside a running majority restores nothing, and each says so in its log. Reports list the eras that their sender hears.
A lone replica that was initialised again, and has committed something, stays a store of its own until its directory is emptied.
