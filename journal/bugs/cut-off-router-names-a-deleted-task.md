# A router that is cut off gives a deleted task's address

**Found by** an independent test of sockets and gateways. It is **not fixed**, and no fix keeps every promise.

**How it shows.** A router is cut off with one host. `db` is deleted and created again, and that router goes on giving the old address, which reaches nobody (`cut-off-router-names-a-deleted-task`).
If an operator removes such a router with `--stopped` while it runs, it gives a living task's old name too (`router-removed-as-stopped-gives-old-names`).

**Cause.** Only a name that leaves a living task waits for every router's notice, and `--stopped` waives that.

**Proof.** The manual promises two things. (A) A router that has caught up and reaches a host keeps giving names without the store, for any length of time. (B) Deleting and creating need no router.
Take a router R and a host H, of which nobody else hears after some moment, and three runs that are equal until then:

1. Every other node is switched off. By A, R gives the old `db` for ever.
2. R and H are switched off. By B, deleting and creating `db` commit, at some time T.
3. The network parts R and H from the rest, and the same requests are made.

R and H receive in run 3 exactly what they do in run 1, and the rest exactly what they do in run 2. So in run 3 the creation commits at T, and R gives the old address after T. Clocks and leases do not help, since A has no end.
A vote among routers does not either, since A holds for the last one. For `--stopped`, put that command and the handover in the place of B.

| Give up | Then |
|---|---|
| A | DNS ends a few seconds into any outage of the store. |
| B | While any one router is down, no task that has ended can be started again under its name. |

Neither was built. A second reading found the proof sound. Each would turn a single ordinary failure into an outage, to withhold an address that is never another task's.
It also weighed having a router without the store ask the task's host before it answers. That would pass both scripts, but not with the old `db` on H, where the three runs are still alike. It was not built either.

**Routers that all restart while the store is down** give no names until it is back. That is no bug. Such a router has only its disk, which is the same whether or not it was removed, and a name handed over, while it was stopped.
So it must catch up before it answers (`TestRestartedRoutersGiveNoNamesFromTheirDisks`).
