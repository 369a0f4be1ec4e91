# A pod that moved with its owner was orphaned, or deleted

**Found by** an independent test of the fixes to the Kubernetes connector (`pods-that-move-together-lose-their-owner`). A driver moved while its worker was between hops, and the worker ended with no owner. Once, in a new cluster, it was deleted. `drain-deletes-a-drivers-workers` then lost one of four workers in its first run on that code.

**Cause.** A PodMove saved its pod's owners, and gave them to the last record. An owner that is a pod had another UID by then. If the garbage collector had orphaned the PodMove, the reference was dropped. If not, it was given back, and the collector deleted the worker for it.

**Fix.** A reference to a pod is never saved. The twin gets it before the old record loses it, and that second write fails if the owner's move has changed it meanwhile. So every list of the pods shows it on a record that the owner's move can mend. That move lists again if such a record has gone.

Mending the PodMoves too was rejected on paper: the worker's move could still write what it had read just before.

**Tests.** That script, `drain-deletes-a-drivers-workers`, `TestAPodFollowsAnOwnerThatMovesAtAnyPointOfItsOwnMove` and `TestAPodThatHopsWhileItIsHandedOverFollowsItsOwner`.

**Cost.** A worker whose driver is deleted within the few writes of the worker's own handover may outlast it.
