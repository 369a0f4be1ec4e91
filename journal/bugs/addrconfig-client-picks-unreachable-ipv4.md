# `AI_ADDRCONFIG` puts an unreachable IPv4 address first (open)

**Found by** an independent test of the fix for `ipv4-client-finds-no-name-with-addrconfig`, which caused it.

**How it shows.** Behind a gateway for IPv6 alone, a client that tries only the first address of a name with both kinds gets ENETUNREACH (`addrconfig-client-picks-unreachable-ipv4`).

**Cause.** A task has default routes of both families, whatever gateways pass, and glibc prefers IPv4 to a global address that it would call from a unique local one.
In 0.5 the flag hid that, by hiding all IPv4.

**Attempt.** Make loopback's peer the task's alias, and deprecate it, so that glibc sorts IPv4 last. The order, in a namespace set up by hand like a task's:

| Loopback | Without the flag | With it |
|---|---|---|
| As in 0.5 | IPv4, IPv6 | IPv6 |
| With the peer 127.0.0.2, as now | IPv4, IPv6 | IPv4, IPv6 |
| With the alias as a deprecated peer | IPv6, IPv4 | IPv6, IPv4 |

That only moves the harm, to clients without the flag behind a gateway for IPv4 alone, which get the right address first in 0.5. It was not kept.

**Choice.** The earlier fix stays, because its bug was worse. An IPv4 client with the flag found no name at all, in any cluster. This one needs a gateway without IPv4 and a client that
tries one address, and without the flag that client gets IPv4 first in 0.5 too.

**Not tried.** Make a task's routes follow the gateways' prefixes. glibc sorts an address with no route last.
