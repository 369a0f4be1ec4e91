# With one router dead and the other unheard by the store, no move began

**Found by** an independent test of the [fix for one-way loss](cut-off-routers-stop-drains.md).

**How it showed.** The only live router heard the store and reached every host, but its datagrams to the replicas were lost. Every move was refused with "no router serves", and a drain moved 0 of 20 tasks (`last-unheard-router-stops-drains`).

**Cause.** Its status did arrive by way of hosts, but said that it was not ready, since no replica or router had answered a probe for 2 s. With a second router alive, the two answered each other.

**Fix.** A reply by way of a host also shows that the router's datagrams pass. The store's offer of the first changes does not count, since it comes unasked and would make a mute router ready.

**Tests.** `TestMovesCommitWhileTheLastRoutersWordsToTheStoreAreLost` fails without the fix. The script failed before and holds after.

**Cost.** None known.
