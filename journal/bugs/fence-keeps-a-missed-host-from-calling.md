# A fence can keep a missed host from ever turning up

**Found by** an independent test of the fixes to restores. It is older than those, and open; no cure was built.

**How it shows.** A census misses a host whose registration was the very next change after all that it saw, at an address where the backup has a host. That host runs on, listed as off, and its tasks are not found (`fence-keeps-a-missed-host-from-calling`).

**Cause.** The store fences the old host every 10 s with orders for the last revision seen plus one, which is just the live incarnation. The host takes that for the roll call, and so never sends the hello by which it would be found.

**Left to try.** Send no such fence if that incarnation may be a missed host's, or let its report find it.
