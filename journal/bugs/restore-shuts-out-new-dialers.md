# A restore closed the rack of transient hosts

**Found by** an independent test of the mends to restores. It was never released.

**How it showed.** The only transient host was cordoned by name. After a restore, every new `perch stream` was refused an address.

**Cause.** [Inferring a rack's cordon](restore-drops-a-racks-cordon.md) from hosts with tasks made no exception for hosts that run only their own program.

**Fix.** Such a host with a task says nothing of its rack.

**Test.** `TestARestoreDoesNotCloseTheRackOfABusyTransientHost` failed before. The script holds.

**Cost.** A cordon of that rack since the backup is lost, as it was before that inference.
