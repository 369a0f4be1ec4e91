# Orphaning a pod between hops, just after installing Perch, kills it

**Found by** a reading of the fixes for a pod's owners, and then run (`orphaning-just-after-installing-kills-a-pod`).

**How it showed.** A StatefulSet is deleted with `--cascade=orphan` while its pod is between hops. The pod is deleted too.

**Cause.** The controller learns that a pod was orphaned when the garbage collector orphans its PodMove. The collector looks for new kinds only every 30 s, and until then passes PodMoves over. So the controller gives the pod its owner back, and both are collected.

**Fix.** The collector [may no longer take an owner off such a pod](owner-removed-between-hops-comes-back.md). It tries again until it knows the PodMove, and the owner stays meanwhile.
A twin gets the owners before the old record loses them, so that this holds in a handover too.
Making a first hop wait until the collector has deleted a trial PodMove was rejected on paper, since it delays drains that orphan nothing.

**Tests.** That script, and `TestSomeRecordNamesAPodsOwnerAtEveryPointOfItsMove`. The script now checks that the collector is still unaware as the deletion begins, since it no longer ends before.

**Cost.** Such a deletion takes up to a minute.
