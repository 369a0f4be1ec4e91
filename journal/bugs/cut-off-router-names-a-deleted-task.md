# A router that is cut off gives a deleted task's address

**Found by** an independent test of sockets and gateways. It is **not fixed**.

**How it shows.** A router is cut off with one host. `db` is deleted and created again, and that router goes on giving the old address, which reaches nobody (`cut-off-router-names-a-deleted-task`).

**Cause.** Only a name that leaves a living task waits for every router's notice.

**Why no fix keeps every promise.** That router hears just what it would if the rest of the cluster were off, when it must keep answering. The store hears just what it would if that router were off, when deleting and
creating must need no router. So if both keep their promises, the old address is given. One must go:

| Give up | Then |
|---|---|
| Answers without the store | DNS ends a few seconds into any outage of the store. |
| Creating without every router | While any one router is down, no task that has ended can be started again under its name. |

Neither was built. The same holds for a running router that an operator removes with `--stopped`.
