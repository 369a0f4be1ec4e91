# An agent whose name and address both changed left its old programs running

**Found by** an independent test of the change that has a fresh agent end given-up copies. The release has it too.

**How it showed.** The agent started. After `perch host off` of the old name and `perch task restart`, two copies ran, and `status` said Healthy.

**Cause.** With neither its name nor its address, it cannot be told from a second agent on the machine, which must be able to start while the first is down. Given-up copies were looked for only at a fresh start, and these are given up later.

**Fix.** `Newcomer.Settle` returns the strays: the copies that it spared and that no agent serves. `Newcomer.Watch` asks the store about them every 2 s, and ends one by the same rule as the start does: its task is deleted or has a higher epoch,
and its device is not open. It drops a stray for good on seeing an agent serve it. The list is saved, so that it lasts through restarts.

The rule had a flaw that a long watch would have made likely. A container that waits for a move's next try kept the aborted arrival's epoch on its device, so an agent without its record took it for an old copy. `Unbind` now removes that name.

**Rejected.** Having every agent look at every copy again and again. That would act on each restart of a neighbour, and scan `/proc` on every host for ever.

**Tests.** `TestFreshAgentEndsTheCopiesThatAreGivenUpLater` and `TestFreshAgentSparesANamespaceThatWaitsAfterAnAbort`, which each failed without its part of the fix. The script `renamed-and-readdressed-agent-leaves-programs` holds.

**Cost.** Only while there are strays: one read of the store for each, and one scan of `/proc`, every 2 s. A new note, `strays`, which earlier builds ignore.

**Left.** A stray is ended as another host's copy is at a start, so no mover is called. A runtime's container is cut off, and not stopped. A copy with no epoch on its device and no record is left alone.
