# A restore left a new host out of its rack's cordon

**Found by** an independent test of the core.

**Symptom.** A backup had a rack cordoned for a reason. A host that joined the rack after the backup came out of the restore
cordoned only as `restored`. Once the operator had lifted that, it took tasks, while the rack and its other hosts stayed cordoned.

**Cause.** A registration and a late account put a host under its new rack's cordons. The census itself did not.

**Fix.** It now does, for each host that it finds in another rack than the backup has, if any. It leaves out a host that current
routers know to be in service, or restoring a backup from the middle of a rack's repair would close all its new machines.
Findings carry the rule `NewcomersJoin`, so older logs replay as they ran.

**Not chosen.** The report proposed to go by `formerRacks`. That lists only silent hosts which have registered since the backup,
so it would have cordoned again every host that was uncordoned by name before the backup. This was only argued.

**Tests.** `TestARestoreKeepsARacksCordonOnHostsThatJoinedSinceTheBackup`, the fixture `replica-5`, and the script
`restore-leaves-a-new-host-out-of-its-racks-cordon`.

**Cost.** If the rack's cordon was lifted since the backup, and the host is cordoned for something else or the routers are in
doubt, the host gets the stale reason, as the rack's other hosts do. Older builds cannot read findings with the new rule.
