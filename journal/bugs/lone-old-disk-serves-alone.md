# An old disk from a store of one serves alone

**Open.** Found by a reading of the documents, which admit it. `lone-old-disk-serves-alone` now holds, since a store whose list has a host waits for one to answer. `old-disk-without-hosts-serves-alone` shows what is left.

**How it shows.** A store grew from one replica to three. The first machine then booted from an image of the time before, with that time's `cluster.yaml`, and reached no other node. It confirmed a write that the real store never had.

**Why it cannot be cured.** That machine has the same bytes, and hears the same silence, as a true store of one after a reboot, which must serve. It waits for a router if its disk lists any, and yields when it hears the others;
see [rival disks](../rival-disks.md#what-cannot-be-known).

**The same holds for most disks at once** (`disks-go-back-in-time`). If every disk is from one earlier moment and no running node remembers a later commit, the cluster has just the bytes that a power cut at that moment would have left.
Only the clocks differ, and as they would after a longer cut. The store must serve after a power cut, so it serves here. A cure needs a record that no rollback reaches, and the cluster has none.
