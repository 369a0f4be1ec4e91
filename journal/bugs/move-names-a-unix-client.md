# A move gave a Unix client a name

**Found by** an independent test of live moves, before any release.

**How it showed.** After a move, `getpeername` gave an abstract name for a client that had none.

**Cause.** To restore `SO_PEERCRED`, the target makes the connection again through a listener of its own. It took either end for the accepted one, which inherits that listener's name.

**Fix.** The source says which end had a name. An older target ignores that.

The accepted end then had that abstract name, until it was [given its real listener's](unix-connection-loses-its-listeners-name.md).

**Test.** `move-names-a-unix-client`. **Cost.** One call for each Unix socket in the freeze.
