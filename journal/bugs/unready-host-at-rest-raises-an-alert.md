# An unready host at rest raises an alert (open)

**Found by** an independent test of the operator's tools.

**How it showed.** A host that was drained until safe rebooted while cut off, and was still scraped. `PerchHostsDown` fired.

**Cause.** The rule counts every unready host, so that [off hosts that are not scraped](drained-host-raises-an-alert.md) hide none.

No fix was tried. Subtracting the resting hosts there would bring that bug back, since no label says which target is which host.

**Tests.** `unready-host-at-rest-raises-an-alert` is expected to fail.
