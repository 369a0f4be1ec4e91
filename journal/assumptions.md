# Two faults that no design can bear

**The problem.** `disks-go-back-in-time` and `full-link-stalls-a-stream` stood on the list of open bugs through a whole release. A list of bugs should hold only what a fix could remove.

**Disks that go back.** Take two runs. In the first, a commit is made, and then every disk and every memory that knew of it is put back to the moment before. In the second, the commit is never made.
Every node that is left has the same state in both runs, so it must act the same in both. In the second it must serve, or no store could ever restart. So it serves in the first, and the commit is lost.

- *More witnesses* only make the set that must be rolled back larger. Routers and hosts already halt a store that is behind what they remember.
- *A hardware counter* is one more disk, which is assumed not to go back. Virtual machines, where rollbacks happen, usually emulate it in the same snapshot.

**A full link.** A first-in, first-out queue that others keep full drops a share of whatever is sent, and that share is not ours to choose. Sending more copies takes the link from its other users, and invites them to do the same.
Only the link's owner can reserve a share.

**The decision.** Both are assumptions in the guarantees. Their scripts stay, under `beyond_assumptions`, to show what happens. This is an argument, and nothing was measured for it. Since 0.8 they are on the list of open bugs instead, because a weaker promise is no fix.

Retries that feed an overload, and TCP's timer, look similar but are Perch's own doing. They stay on the list.
