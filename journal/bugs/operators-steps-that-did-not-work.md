# Steps in the operator's pages that did not work as written

**Found by** an independent test of the operator's tools, which followed each page to the letter.

Each test below fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `keys retire` was refused for the datagram key, but had retired the old authority. | The two were checked and changed in turn. | `cluster.Rotate` checks the key before it touches the authority. | `TestARefusedStageChangesNothing` |
| `dpkg -i` over the release stopped at a question on every host and router. | Comments had changed in files to which every installation adds. | They are again byte for byte the release's. | `TestPackagedFilesStayAsTheyWereReleased` |
| `status --servers` exited 1 while a census waited for one host, so a rolling restart never went on. | Any census counted against the servers. | One that lets the store serve counts as the hosts' problem. | `TestOnlyServersDecideWhetherServersAreWell` |
| `status` said that the certificate of a replica of the release ends in 1970. | It sends no date, and 0 was read as one. | 0 is no date. | `TestAReplicaThatGivesNoCertificatesEndHasNone` |
| After a restore, `uncordon` exited 0 and left the host cordoned. | A census gives a lost cordon the reason `restored`. | It exits 1 and names the flag. Lifting it unasked was rejected, since it may stand for someone else's. | `TestField15RestoreFindsTasksWhereTheyRun` |
| A host that was drained after the backup had only the backup's stale reason, and lifting that put it back in service. | `restored` was added only to hosts with no cordon. | Every empty host that may have been drained gets it. | `TestAReasonFromTheBackupDoesNotStandForALaterDrain` |
| After a replica had been replaced, a restore was refused on the newcomer, with advice to `--join`, and the others waited for the old one. | Members come from each machine's `cluster.yaml`. | The refusal says so, a restore prints whom the store will wait for, and the page has the step. | `TestABadBackupRestoresNothing` |
| `trace` called a task deleted that had only not been found since a restore. | The table reports both as deleted. | The epoch tells them apart. | `TestEachDisagreementIsNamed` |

**Only the pages changed for these.** A `perch stream` session holds up a rotation. New commands on a host go by its own `cluster.yaml` after a restore onto other machines.
A `perch run` that the release started cannot delete its task under a new authority, and no later code runs in it.
A store that is restored from a backup of the release with no router to ask begins another history, so it halts for that cluster's later backups.

**Cost.** After a restore or a vouch, an empty host that was cordoned needs `restored` lifted as well as its own reason. The packaged `host.yaml` keeps an outdated comment, that two hosts with one name replace each other. A backup still does not record the replicas, so a restore cannot notice an old list by itself.
