# A second restore put a drained host back in service

**Found by** an independent test of the operator's tools, in a random run of procedures.

**Symptom.** A host was off during a restore, and came back cordoned as `restored`. It was drained and called safe to switch
off. After a second restore, from a backup older than the first, it was active and took the next task, though every router
had run throughout. A drained host that had changed its address since the backup lost its cordon in the same way.

**Cause.** A census keeps from the routers the cordon of a host that is merely off, so that the next one does not take it for
a sign of a drained rack. Nothing told them later: only a host's first cordon was announced as one.

**Fix.** A cordon that the routers lack is announced when its host registers, is cordoned again or is drained. A drain does so
as it starts, so its wait for the routers covers the announcement. That takes a revision, so the leader marks such a command
as amended, and older logs replay as they ran. A store that was restored before the fix is mended by the host's next drain.

**Not chosen.** Announcing the cordon in place of the change that calls a host safe would need no revision, but the caller
would have its answer before the routers had the cordon. This was only argued.

**Left.** A host that a census missed, and that turns up under an off record of its address, is not announced until one of
those three happens. It is never called safe before then. This too is only argued.

**Tests.** `TestASecondRestoreKeepsTheCordonOfAHostThatWasOffInTheFirst`, `TestOlderLogsTellRoutersOfNoMoreCordons`, and the
script `second-restore-reopens-a-drained-host`.

**Cost.** Watchers get one `host_cordoned` event for a host that was cordoned already. The same goes for a cordon from the first
edition, which routers also lack. Older builds cannot read a marked command.
