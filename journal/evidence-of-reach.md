# What shows that a packet can get through

**Problem.** Two of a million simulation seeds stalled a stream for just over 2 s. At that rate a search is slow, so a temporary edit made every seed
a siege, lost all bulletins in 95% of them, replayed dead nodes' last datagrams in 70%, and drew one or five routers more often. Lowering the limit
to 1.7 s then showed the near misses. That gave four more causes that were cured, and two that were not.

In most of them, a host took a sign that a node lives for a sign that packets get through it. Each cure has a test that
fails without it, all but the last in `harness/sim/resend_test.go`. The seeds themselves prove little, since any change of behaviour gives a seed another course.

| Seed | Cause | Cure |
|---|---|---|
| 40528889 | Four of five routers died. Their last pongs were replayed to a host that had just started, so they looked alive, and a miss gave up after two of them. | A packet that neither a router nor its task has confirmed goes on to further routers, whatever the verdict. |
| 40996499 | A move's source rebooted after the release, and reached no router. It told the sender to doubt, and the answer to the lookup named it again, which ended the doubt. | An answer comes with a lead for each open move. |
| 50002297, biased | The routers knew only the source, and could not reach it. The sender's cache had no room, so only a lead's twin got there, and the source dropped it. | A source that has released passes on any twin, not only a router's. That removed a condition. |
| 51470994, biased | An old host could not hear the sender. Its pings, and the packets that it sent directly on the chance, kept it from being found silent. | A ping that asks is no sign of reach. A packet to a host that its sender finds silent is flagged, and is none either. |
| 52135938, biased, 1.78 s | A source reached neither its target nor the store, and the only router that knew of the move could not reach the sender. Only a mend kept it under 2 s. | A source that finds its target silent gives the sender a lead. |
| 54633457, biased | A late packet from a task's earlier stay on a host was taken as its arrival in a later move there, which had aborted. With no bulletins, the sender used that host alone, for up to a minute. | An arrival counts only while the cache has the version that the packet carried. |

| Not cured | Cause | Why not |
|---|---|---|
| 54586871, biased | Unopened pongs of a dead old host were replayed for seconds, and no bulletin came. | It takes an echo in pings, or a lookup after every pong. A delayed acknowledgement often draws a ping, so those lookups would be many. |
| 54378884, biased | A host had wrongly been stated off, and the leader's clock jumped, so its next call was a minute away. The old copy kept answering a sender that got no bulletins. | Only the stream knows of the later epoch, and streams give the mapping layer no signal. |

## Two wrong guesses

**That the first needed a new wire format.** We had written that only a pong that echoes its ping could cure it. But an echo would still not show that
the router forwards, and a redirect does. Going by redirects also covers a router that answers pings and drops packets, which needs no replay at all.
The price is paid under overload, when routers shed redirects. So a host sends only 8 such copies a second, beside 512 hedges. At first they
shared the roll call for silent routers, and a review showed that this doubled the time to get past dead ones.

**That the fourth took pings between all busy peers.** The deaf side already knows, because it has found the other silent. It only has to say so, as
a BFD session does with its state field. Earlier releases ignore an unknown flag, so they interoperate and just keep the old weakness.

| Also weighed for the fourth, by reasoning only | Why not |
|---|---|
| Take two pings in a row as a complaint | Every late pong in an overloaded fleet would be one. |
| A new kind of ping | Earlier releases count it as malformed, and do not answer. |
| Look up every sparsely used entry | Idle streams are the common case, so routers would carry a lookup for most messages. |

## Figures

| Code | Biased seeds | Over 2 s | Over 1.7 s |
|---|---|---|---|
| `b30b41e`, before | 400,000 | 2 | at least 8 |
| `a304b32`, the first two cures | 1,200,000 | 2 | at least 11 |
| `88578e7`, the first four | 600,000 | 0 | 3 |
| `0650a40` and `a9b1870`, the first five | 1,100,000 | 3 | at least 8 |

Where the table says "at least", only each batch's longest wait was kept. The counts are too small to show that the rate has fallen.
The [guarantees](../docs/reference/guarantees.md#limits-of-the-2-s-bound) list where the margin can still run out.

## What it costs a drain

Nothing that could be told from noise, though the medians lean the wrong way. In two sets of ten alternating seeds, the worst group's p99 went from 2.7 to 3.0 ms
and from 4.4 to 5.4 ms, and the new build was the slower in 12 of the 20 pairs. CPU time was within 1%. The worst run of all, 96 ms, was the old build's.
