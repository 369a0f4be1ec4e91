# Orphaning a pod between hops, just after installing Perch, kills it

**Found by** a reading of the fixes for a pod's owners, and then run (`orphaning-just-after-installing-kills-a-pod`). It is open.

**How it shows.** A StatefulSet is deleted with `--cascade=orphan` while its pod is between hops. The pod is deleted too.

**Cause.** The controller learns that a pod was orphaned when the garbage collector orphans its PodMove. The collector looks for new kinds only every 30 s, and until then passes PodMoves over. So the controller gives the pod its owner back, and both are collected.

**Not tried.** A first hop could wait until the collector has deleted a PodMove made for that purpose. That would delay the first drain after an installation by up to 30 s.
