# A cold move left a containerd record without its snapshot

**Found by** an independent test of the runtimes. [An earlier fix](client-deletes-a-container-in-a-cold-move.md) caused most of it.

**How it showed.** A container could not be started with its files after its cold move was cut short: if the agent went back to 0.5, or the operator deleted the note before the agent was back.
With a restart policy, an abort lost the task, and a commit left containerd's task on the source.

**Cause.** For the whole copy the record named no snapshot, and only an agent of this release that still had the note gave it back.
And containerd's restart monitor took the move's stop for an exit, and raced with whatever ended the move.

**Fix.** The wrapper holds up every delete while the move lasts, so the record can keep its snapshot until just before an abort lets those go on.
That alone [lost files](client-deletes-a-snapshot-past-the-wrappers-hold.md), so the lease covers the whole move again, and an agent that is stopped gives the snapshot back as it exits.
The stop suspends the restart policy, as an arrival does. The agent gives both back even if the note has gone.

**Still open.** If the agent dies in a cold move, or exits while the containers are stopping, restarting or being deleted, and goes back to 0.5, the task is lost. Upgrading again gives the snapshot back, but the failed start has left a bundle in `/run`, which keeps the id taken.
containerd removes a snapshot that a client names whatever leases it has, so no way was found to keep the name in the record. `going-back-in-a-cold-abort-hides-a-containers-files` shows it.

**Tests.** `going-back-in-a-cold-move-loses-a-containers-files`, `deleted-note-leaves-a-container-without-its-files`, `restart-policy-loses-a-container-whose-cold-move-aborts`,
`restart-policy-leaves-a-moved-containers-task-behind` and `holds-deleted-note-frees-a-snapshot-and-a-policy`.

**Cost.** The lease's calls now come in an abort, and not before each stop. Not timed.
