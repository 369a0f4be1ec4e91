# `AI_ADDRCONFIG` puts an unreachable IPv4 address first (open for `/etc/hosts`)

**Found by** an independent test of the fix for `ipv4-client-finds-no-name-with-addrconfig`, which caused it.

**How it showed.** Behind a gateway for IPv6 alone, a client that tries only the first address of a name with both kinds gets ENETUNREACH (`addrconfig-client-picks-unreachable-ipv4`).

**Cause.** A task has default routes of both families, whatever gateways pass, and glibc prefers IPv4 to a global address that it would call from a unique local one.
In 0.5 the flag hid that, by hiding all IPv4.

**Attempt.** Make loopback's peer the task's alias, and deprecate it, so that glibc sorts IPv4 last. The order, in a namespace set up by hand like a task's:

| Loopback | Without the flag | With it |
|---|---|---|
| As in 0.5 | IPv4, IPv6 | IPv6 |
| With the peer 127.0.0.2, as now | IPv4, IPv6 | IPv4, IPv6 |
| With the alias as a deprecated peer | IPv6, IPv4 | IPv6, IPv4 |

That only moves the harm, to clients without the flag behind a gateway for IPv4 alone, which get the right address first in 0.5. It was not kept.

**Fix, for DNS.** A resolver sorts last an address to which there is no route. So before the agent hands over an answer, it gives each IPv4 address in it that no gateway passes a `throw` route, for a second.
No move copies those, and the next agent clears any that are left. Addresses that go by another interface are left alone.

Two other designs were not built. Routes that always follow the gateways would make every idle host ask the routers. Leaving such records out of the answer would be a wrong answer.

**Tests.** `lookup-puts-unreachable-ipv4-first`, which failed before, `TestAGatewayForIPv6LeavesIPv4Unserved`, `TestADeadEndDoesNotLast` and `TestTheAgentsDeadEndsAreNotCopied`.

**Cost.** On an idle host such a lookup waits for the routers to name the gateways, for 0.2 s at most, as the first packet did before. A new gateway may go unused for those addresses for 1.25 s.

**What is left.** The agent does not see a name from `/etc/hosts` or another resolver, so the first script still fails.
