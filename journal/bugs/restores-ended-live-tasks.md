# A restore or a vouch ended live tasks

**Found by** an independent test of the operator's tools, in the release. The vouch was reported after the release.

**Cause.** In several places the store took a lack of knowledge for a fact.

| Script or test | How it showed | Fix |
|---|---|---|
| `restore-stops-waiting-for-a-reused-address`, `TestAnAddressThatWentToAnotherHostStaysAwaited` | A host's record went off for its name's sake, and with it the only wait for an address that another host had by then. | Routers' outlines say who is at each address. One that has changed hands is awaited as a nameless host when the record goes. |
| `unknown-hosts-task-is-called-lost`, `TestWithNoListOfHostsAnUnclaimedTaskIsLostOnlyOnAnOperatorsWord` | With the routers' tables gone, a task on a host that the backup lacked was called lost, and its streams ended. | Unclaimed tasks then stay unknown until `reopen --lose-unclaimed`. |
| `second-restore-ends-a-restarted-task`, `TestARestartOutranksAnEarlierTimelinesDeletion` | A backup's deletion ended a life that a later timeline had begun. | A copy whose epoch is above the deletion's is found again. |
| `rehearsal-with-the-fleets-keys`, `TestAStrangerDisplacesNothingUntilTheFleetsHostIsOff` | A rehearsal's copy had the higher epoch, and replaced the live task. | A host that registered beyond all that the fleet has seen cannot rejoin while it would take a name or a task from one of the fleet that answers. |
| `TestAVouchEndsNoTaskThatAnEarlierRestoreLeftUnknown` | A vouch undid uncertain deletions and restarts, but not those of identifiers that an earlier restore had left missing. | It goes through those too. |
| `restore-deletes-a-rebooted-sources-container`, `TestABackupsWordForATaskIsUnconfirmedUntilItsHostRejoins` | A host removed the only whole copy, since the backup had the task running elsewhere. | Other hosts are told `unknown` until that one has claimed it. |
| `restore-in-mid-move-deletes-a-pod`, `TestATaskIsUnconfirmedWhileItsHostIsAwaited` | The controller believed the backup's source, and deleted the twin in which the program ran. | Such a task is `unconfirmed`, and the controller waits. |
| `if-empty-passes-a-rack-that-a-restore-awaits`, `TestNoRackIsEmptyWhileANamelessHostIsAwaited` | A rack passed as empty while a nameless host ran a task in it. | `--if-empty` and `retire` have the drain's guard. |
| `repeated-reopen-counts-none-lost` | A second `reopen` counted no lost task. | It counts them. |

| Rejected on paper | Why |
|---|---|
| Have `reconcile` outwait an unknown host's first call | A paused host calls at any time. |
| Find unknown hosts in other hosts' caches | A task that nobody talks to is in no cache. |
| Drop a stranger's copy | If the routers missed a real timeline, that copy is a confirmed restart. |

The first attempt also held a stranger back for a host that had never answered. `answering-host-is-called-silent` then failed: that host was dead, and the stranger's copy
was the real restart. The store cannot tell that from a rehearsal beside a paused host, so there [the task now waits](rehearsals-copy-beats-a-paused-host.md).

**Cost.** These are rules of the log, so they begin with [cluster version 0.6](../edition-4.md). A restore with no router's table takes one more command.
A router's outline grows by two numbers for each host.
