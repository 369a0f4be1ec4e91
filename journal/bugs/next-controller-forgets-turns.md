# After a controller's crash, two pods of one budget moved at once

**Found by** an independent test of the Kubernetes connector, in the release (`next-controller-moves-a-budgets-pods-at-once`).

**Cause.** Turns were kept in memory, and the next controller waited for an open move without taking one.

**Fix.** A turn also waits for each pod of its node or budgets that is marked as moving, has no turn, and is moving by the store's word.

**Tests.** That script, and `TestATurnWaitsForTheLastControllersMove`.

**Cost.** A node starts no further move until those that it inherited have ended.
