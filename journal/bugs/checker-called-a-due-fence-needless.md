# The record checker called a due fence needless

**Found by** an independent check of clients' records, with seeds 910002 and 910020. Those records were not kept, so that they had this cause is the finder's word.

**Cause.** A restarted host sometimes takes its other port, and registers there. Saved state is kept by address, so if it later returns to the first port, it carries on as an incarnation that has been replaced.
It is fenced, as the guarantees say of a host whose name was registered elsewhere. The checker knew of that only while both processes ran.
With `perch host`, killing an agent, starting and killing one at another port, and starting one at the first gave that fence. With the directory emptied it ran on.

**Fix.** `superseded()` in `fleet.py` accepts a fence if the host saves state, its last run at that address came up and was not fenced, a later run came up at another, and it has not rebooted since. Reboots are now recorded.

**Test.** Of seven made-up histories, that one was accepted, and six near misses were reported. The plant `fenced_for_nothing` is still caught.

**Cost.** None to the product.
