# A move gave a Unix client a name

**Found by** an independent test of live moves, before any release.

**How it showed.** After a move, `getpeername` gave an abstract name for a client that had none.

**Cause.** To restore `SO_PEERCRED`, the target makes the connection again through a listener of its own. It took either end for the accepted one, which inherits that listener's name.

**Fix.** The source says which end had a name. An older target ignores that.

**Still open:** the accepted end has that abstract name, and not its real listener's (`move-renames-a-unix-connection`).

**Test.** `move-names-a-unix-client`. **Cost.** One call for each Unix socket in the freeze.
