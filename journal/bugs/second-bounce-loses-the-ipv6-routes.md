# Two quick link bounces lost a task's default routes

**Found by** an independent test of the fixes to files and links.

**How it showed.** Within 20 tries, 6 or 7 tasks of 10 lacked a default route (`second-bounce-loses-the-ipv6-routes`).

**Cause.** The second bounce fell in the middle of [the first one's mending](routes-after-a-link-bounce.md). It dropped the earlier routes, the later ones were added, and the device then passed for routed.

**Fix.** The mending repeats until a pass adds nothing. Stopping at `ENETDOWN` would not do, since a whole bounce fits between two routes.

**Cost.** One more pass after a bounce.
