# An old disk from a store of one serves alone

**Open.** Found by a reading of the documents, which admit it. The script is `lone-old-disk-serves-alone`.

**How it shows.** A store grew from one replica to three. The first machine then booted from an image of the time before, with that time's `cluster.yaml`, and reached no other node. It confirmed a write that the real store never had.

**Why it cannot be cured.** That machine has the same bytes, and hears the same silence, as a true store of one after a reboot, which must serve. It waits for a router if its disk lists any, and yields when it hears the others;
see [rival disks](../rival-disks.md#what-cannot-be-known).
