# A restore can still close the rack of transient hosts

**Found by** an independent test of the [mend of its relative](restore-shuts-out-new-dialers.md). It is older than that, and open; no cure was built. The release does not have it.

**How it shows.** Every transient host that the census knows of was cordoned by name, and has since ended. Their rack is cordoned as `restored`, and new dialers are refused (`ended-dialers-cordon-shuts-out-new-ones`).

**Cause.** A cordoned host that is off counts as drained, and a rack of drained hosts is closed.

**Left to try.** Let only hosts that take work close a rack, under a new rule of the census.
