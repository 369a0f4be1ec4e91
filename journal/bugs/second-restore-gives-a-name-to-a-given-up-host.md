# A second restore fenced a live host in favour of one that was given up

**Found by** an independent test of the mends to restores. It was never released.

**How it showed.** A restore gave a host up, and a new machine took its name. The same backup was restored again, with no router's table, and both answered. The new machine lost all its tasks. Under its own name (`HOW=task`), it lost the task that had been restarted there.

**Cause.** No host that registered after the first restore counted as a witness, however many there were, so all were [strangers](earlier-rehearsals-host-takes-a-live-task.md). A stranger that yielded its name was fenced.

**Fix.** If no router is current, two or more hosts that outnumber the rest of the fleet, silent ones included, are witnesses. A stranger that yields its name stays, under its address, so it keeps the tasks that its rival lacks, whichever is real.
Its agent still reports the name, so a later census keeps both if its latest view had both.

**Tests.** `TestMostOfAFleetAreNoStrangers` and `TestAStrangerThatYieldsItsNameKeepsItsTasks` failed before. The script holds both ways, as do `earlier-rehearsals-host-takes-a-live-task` and `rehearsals-host-answers-the-census`.

**Cost,** by argument. A rehearsal's spares win if they answer a census with no current router and outnumber the fleet's known hosts. A host that goes by its address cannot register again under its name until the rival is stated off.

**What is left.** [New hosts that are no majority](second-restore-prefers-a-given-up-copy.md). By argument, a later census with no view that has both namesakes can still fence one.
