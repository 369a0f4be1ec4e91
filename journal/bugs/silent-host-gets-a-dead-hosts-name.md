# A silent host was taken for the last one at its address

**Found by** an independent test of the operator's tools.

**How it showed.** After the backup a host died, and a new machine took its address. That machine was silent during the restore, and was listed under the dead host's name. When the real owner of the name registered elsewhere, the newcomer was switched off and its program killed.

**Cause.** A router knows a host only by its address, and the census took the backup's name for it.

**Fix.** Routers keep the store's number and the incarnation of the host at each address. A silent host gets the name that the backup has under that number, and the backup's rack only if the incarnation is the same. Otherwise it goes by its address
until it answers, and then takes the cordons of its name.

**Tests.** `TestASilentHostIsNotTakenForTheLastAtItsAddress`, `TestASilentHostKeepsItsNameAndRackThoughAllItsTasksAreNew` and `TestAHostThatTurnsUpTakesTheCordonsOfItsName`. The scripts `silent-host-gets-a-dead-hosts-name` and `cordon-of-a-silent-host-is-dropped`.

**Cost.** A format of the feed's snapshot and of a router's account, and one map entry for each host in every replica and router.

**What went wrong.** The first fix kept the name only if one of the host's tasks dated from the backup. An independent test of it showed that this is often not so. The host was then listed as off while it ran, a cordon on it vanished, and `host off` for it did nothing.

The second trusted the numbers too far. A census numbers new hosts afresh, so after two restores silent hosts got each other's names (`second-restore-swaps-silent-hosts-names`). A number now counts only if the router's revision has not leapt since the backup
(`TestHostsNumbersFromAnotherCensusNameNobody`).

With their racks unknown, rebooted hosts also left a drained rack without its cordon (`restore-reopens-a-rack-that-is-powered-off`). The backup's rack now counts for that alone (`TestADrainedRackStaysCordonedThoughItsSilentHostsHaveRebooted`).
