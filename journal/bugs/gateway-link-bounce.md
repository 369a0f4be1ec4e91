# A gateway whose device went down and up passed nothing, and said that it was ready

**Found by** an independent test of the clients and connectors (`gateway-link-bounce`).

**Cause.** Linux removes a device's routes and IPv6 addresses when it goes down. The gateway added them once. [Tasks' devices](link-bounce-loses-the-address.md) had the same mistake.

**Fix.** Twice a second the gateway adds what is missing. It leaves a device that is down alone, and is not ready meanwhile. A subscription to links would have missed a route that was flushed.

**Test.** `TestGatewayRoutesAgainAfterALinkBounce` fails without the fix.

**The fix caused a bug,** which an independent test of it found (`gateway-mends-another-namespace`). It opened `--netns` again each time, so it gave its route to whatever namespace had that path by then.
The gateway now keeps the namespace open, and the test removes the path.

**Cost.** Two or three netlink requests each time.
