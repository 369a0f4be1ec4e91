# A restore forgot a rack's cordon

**Found by** an independent test of the operator's tools (`restore-drops-a-racks-cordon`).

**How it showed.** A rack with tasks was cordoned after the backup. After the restore its hosts were cordoned, but a host that joined it was active.

**Cause.** The census recovers cordons from routers, whose feed has only those of hosts. It inferred a rack's only from hosts that were all cordoned and empty.

**Fix.** A host with tasks counts too, if a router that got further than the backup saw it cordoned. Findings name the new rule, so older ones replay as they ran.

**Test.** `TestARestoreKeepsTheCordonOfARackThatHasTasks`, three of whose cases failed before. The script holds.

**Cost.** A rack whose hosts were all cordoned by name, or whose only host was, is now cordoned as `restored` too. That errs on the safe side, and the `uncordon` that opens its hosts opens it.

**What is left,** by argument. If some of the rack's hosts were uncordoned by name, or all were retired, the routers hold just what they would had the rack never been cordoned. Recovering that needs racks in the feed, and so a new edition of the log, which was not built.
