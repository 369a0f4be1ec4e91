# A second restore can prefer a given-up host's copy to the restarted one

**Found by** an independent test of the mends to restores. It is open (`second-restore-prefers-a-given-up-copy`), and is the price of [refusing a rehearsal's copies](earlier-rehearsals-host-takes-a-live-task.md).

**How it shows.** A restore gives a host up, and its task is restarted on a new one. The same backup is restored again, with no router's table, and both answer. The restarted copy is stopped.

**Cause.** No older node remembers the first restore, so the accounts are just those of a live host and a rehearsal's spare.

**Tried.** [Believing a majority of hosts](second-restore-gives-a-name-to-a-given-up-host.md) mends it only where the new hosts are one. By argument, nothing in the accounts can decide the rest. A backup after every restore prevents it.
