# No test met two dead routers in a row whose last words came late

**Found by** a review of the tests that had changed ([audit](../audit.md#a-fourth-reading)).

**Cause.** A wrong script with two dead routers was replaced by one with a single one. Its successor has three routers again, but the two have been dead for a second. It passed with a planted bug that
makes a host give up after two routers. Other tests caught that bug, with the routers' last words before the packet.

**Fix and test.** `TestMissGetsPastTwoRoutersInARowWhoseLastWordsCameAfterIt` kills two of three as the packet leaves, for each survivor. It fails with the planted bug. The product needed no change.
