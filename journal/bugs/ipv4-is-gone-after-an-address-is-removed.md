# A task lost IPv4 with an address of its own

**Found by** an independent test of the fix for [link bounces](routes-after-a-link-bounce.md).

**How it showed.** A container added an IPv4 address to its interface and removed it. Its server on 0.0.0.0 was then never reached (`ipv4-is-gone-after-an-address-is-removed`).

**Cause.** Linux drops all of a device's IPv4 routes with its last IPv4 address. A task's alias is only a route, and the agent watched only the link.

**Fix.** It watches addresses too, and gives back the IPv4 routes if none is left. IPv6 routes that the task has deleted stay deleted.

**Tests.** That script, and `TestIPv4RoutesComeBackAfterAnAddressIsRemoved`.

**Cost.** None to a move. An IPv4 default route that was deleted on purpose returns with the rest, as after a bounce.
