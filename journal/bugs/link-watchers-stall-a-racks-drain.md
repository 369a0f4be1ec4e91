# A socket for each task stalled a rack's drain

**Found by** running `real-rack` on the code with the second group of fixes. No test had run it since 0.5, and none in CI has thousands of namespaces. The fix for [link bounces](routes-after-a-link-bounce.md) caused it.

**How it showed.** On an idle machine 557 of 3,000 tasks had moved after 35 s, where 0.5 moved all in 18 s. Making the namespaces took 77 s, and not 10.

**Cause.** Each task had a netlink socket that was subscribed to its links. Linux keeps one list of such sockets for the whole machine, and walks it for every notice of any namespace, under the lock of all routing.
A profile had `netlink_broadcast_filtered` on one core, and the rest waiting for that lock.

**Fix.** An agent has one socket, in a namespace of its own, with `NETLINK_LISTEN_ALL_NSID`. It hears from the namespaces that it has given an id there.

| Tried | Result |
|---|---|
| One socket, subscribed to `RTMGRP_LINK` | Linux searches each listener's ids for each such notice, and a device's making sends many. With 180 agents on one machine, 210 samples of 800 were in that search. |
| The same with `RTMGRP_IPV6_IFINFO`, which tells only of a link that comes up | 95 samples. Kept. |
| Looking twice a second, as a gateway does | Not built. A look cannot tell a bounce from an address's removal, and a task would lack its routes meanwhile. |

The machine was too busy for the drains' times in those runs to mean anything: 0.5 took 15 s once, and did not finish in 32 s the next time.

**Test.** `TestNoTaskCostsASubscribedNetlinkSocket`.

**Cost.** The agent needs `CAP_NET_BROADCAST`, which root has. And 180 agents on one machine still have 180 sockets, where a real host has one.
These are `real-rack`'s drains on idle machines of 32 cores, in turn with 0.5. Every promise held in each.

| Code | Seed | Drain, s | 0.5's, s |
|---|---|---|---|
| With the fix | 7302 | 32.4, 30.6, 33.1 | 23.3, 24.6, 22.6 |
| With no listening at all | 7303 | 18.1, 19.2, 22.3 | 16.3, 21.6, 20.0 |

So listening is all that the fixes cost this scenario, and it leaves little room before the scenario ends.
