# Moves while no router is in reach

**Problem.** The [audit](audit.md), on separate machines, cut all routers from the store for 6 s while moves went
on. The routers still heard hosts and each other, so they served a frozen table, and one stream stalled for 3.4 s.
No host was cut off, so that broke the 2 s promise. The starting design answers a move once "the routers in reach"
have it, which with none in reach is at once. The worst form is a drain: the old hosts are declared safe and switched
off, and nobody that a sender can ask knows where the tasks went.

| Option | |
|---|---|
| Hosts tell routers of commits | Routers would hold mappings from outside the feed, with no revision to order them by. Not built. |
| Hosts ask the store when routers are stale | This is the stampede that routers exist to prevent. Not built. |
| Hold the commit until one router in reach has the move's begin | Chosen. |

The begin is enough: a router that has it sends each packet to the target too, and the other routers catch up from
that one. The task already runs on the target, so the wait costs streams nothing.

**The price.** With every router dead, moves do not finish, and a drain waits. That is the right way round: a fleet
with no router should not be switching racks off.
