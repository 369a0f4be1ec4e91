# `AI_ADDRCONFIG` puts an unreachable IPv4 address first (open)

**Found by** an independent test of the fix for `ipv4-client-finds-no-name-with-addrconfig`, which caused it.

**How it showed.** Behind a gateway for IPv6 alone, a client that tries only the first address of a name with both kinds gets ENETUNREACH (`addrconfig-client-picks-unreachable-ipv4` for `/etc/hosts`, and `lookup-puts-unreachable-ipv4-first` for DNS).

**Cause.** A task has default routes of both families, whatever gateways pass, and glibc prefers IPv4 to a global address that it would call from a unique local one.
In 0.5 the flag hid that, by hiding all IPv4.

**First attempt.** Make loopback's peer the task's alias, and deprecate it, so that glibc sorts IPv4 last. The order, in a namespace set up by hand like a task's:

| Loopback | Without the flag | With it |
|---|---|---|
| As in 0.5 | IPv4, IPv6 | IPv6 |
| With the peer 127.0.0.2, as now | IPv4, IPv6 | IPv4, IPv6 |
| With the alias as a deprecated peer | IPv6, IPv4 | IPv6, IPv4 |

That only moves the harm, to clients without the flag behind a gateway for IPv4 alone, which get the right address first in 0.5. It was not kept.

**Second attempt, undone.** A resolver sorts last an address to which there is no route. So before the agent handed over an answer, it gave each IPv4 address in it that no gateway passes a `throw` route, for a second.
That cured the script for DNS. An independent test of sockets and gateways then found it worse than the bug.

- A task whose firewall redirects outside addresses to its own proxy made 0 of 10 connections by name, since `connect` fails before the firewall sees it (`lookup-breaks-a-tasks-transparent-proxy`).
  Any cure by routes has that fault: the gateways do not tell what a task can reach.
- A move to another agent of the machine, and the first one's death, left the route for good (`move-then-crash-leaves-an-address-unreachable`).
- With 25 fresh addresses in each answer, the agent served 156 lookups a second where 0.5 served 481, for ten times the CPU. That was one run, on a busy machine.

Leaving such records out of the answer was not built. It would be a wrong answer, and would break that proxy too.
