# Sizing a fleet

[The manual](../docs/reference/deployment.md#sizing) gives the advice. This entry says where its numbers come from, and where the design ends.

A host needs about 25 MiB for its agent, and one core for each 80,000 to 100,000 packets a second that its tasks take in and answer, among 1,000 other hosts. It uses up to
16 cores, but one task's own work gets only one. Long runs of packets between namespaces go several times faster.

## Replicas

Three replicas survive the loss of one, and five the loss of two. More add no speed: one leader takes every call, and
hosts never read the store.

| need | how much |
|---|---|
| Memory | About 50 bytes a task, plus 100 MiB. A name adds its length and 25 bytes, here and in each router. Add 130 bytes for each request of the last ten minutes, up to 1 GiB, and half as much again for the collector. 10,000 hosts that start at once take up to 130 MiB more. |
| Cores | Under one in steady work. The rest are for [hosts that start together](third-release-at-scale.md#cold-hosts), which get about a third of them: on 3 cores, 10,000 register in 4 s. |
| Disk | One that honours fsync. A snapshot takes 15 bytes a task, plus the remembered requests; allow three times that, and at least 64 MiB. |
| Writes | 11,000 requests a second without end, and five times that in bursts. Create and delete in bulk where you can. |

## Routers

Each router holds the whole table, at about 30 bytes a task plus 90 MiB with 2,500 hosts. Take the largest of these counts, and add
one for a failure:

| limit | routers |
|---|---|
| Telling every host of a hot task's move in about 100 ms, and subscribing them all again in about 30 s | hosts ÷ 2,500 |
| Packets that miss the cache | the peak a second ÷ (60,000 × cores, up to 8), which allows for a redirect for each |

Too few routers slow drains and the news of hot tasks. A router keeps subscriptions for 8,192 hosts, and sends any others
every move. No promise depends on the count.

## Drains

The pace follows whichever part gives out first. A rack of 3,000 tasks takes at least 1 s. These rates are for 40,000 hosts on 16 routers, with
5,000 of 2 million tasks cached on each. The [runs](evacuation.md#measured) had twelve virtual machines of 8 EPYC cores.

| part | gives out at, in moves a second | known from |
|---|---|---|
| The leader's thread | About 11,000, of which a drain takes 7,000 to 10,000 | its 85 µs for each move; `evacuate.yaml` |
| The leader's orders | 57,000 in a large drain, and otherwise 32,000 | its limit of 128 datagrams a millisecond |
| Hosts and links | 9,000 when all hosts share eight links of about 75,000 packets a second | `ten-racks.yaml` |
| A router, with every host subscribed | 26,000 with a lap of 800 ms. Finding a move's hosts takes 7 µs. | its room; `BenchmarkDrainedMove` |
| A router with one host in ten unsubscribed | 650 to 2,600 | its room |
| A router with none subscribed | 70 to 270 | its room |
| A quarter of the routers | 125, since a fifth of their hosts cannot subscribe | `kestrel.yaml` |

The slowest router sets the pace for all. Losing one pauses a large drain for about 3 s. One that has just started slows it for about 30 s, until its hosts have subscribed, so do not restart routers during an evacuation.

## Links

Keep ordinary traffic under half of each link, queues under 200 ms, and latency between hosts under 60 ms. Hosts back off once a link fills, and on a
[model](retry-storms.md) it then empties in 1 to 4 s, or up to 11 s if it is one rack's. Meanwhile it loses packets, so streams may stall for over 2 s.

A link can still stay full. One rack's does on the model if it queues for a second. On virtual machines, after a burst of seven times the ordinary traffic, most streams recovered and 7% of messages stalled.

## Where the design ends

The largest fleet that has [run](third-release-at-scale.md#on-busy-machines) is 100,000 hosts and 10 million tasks, with streams and a drain.
A host hears only of the tasks that it has cached, so its share of the news does not grow with the fleet. What grows is the
table, which every replica and router holds, and the work after a fault that ends many subscriptions.

The rest of this page is arithmetic, not measurement. It keeps 50 tasks a host, 5,000 cached addresses, and one move for each task in 100 hours.

| | 40,000 hosts | 320,000 | 1,000,000 |
|---|---|---|---|
| Tasks | 2 million | 16 million | 50 million |
| Moves a second, with no drain | 6 | 44 | 139 |
| Routers; a cluster can have 128 | 16 | 128 | 128 |
| Hosts for each router | 2,500 | 2,500 | 7,800 |
| Bulletins a second from each router, for those moves | 75 | 70 | 220 |
| News for a host that has not subscribed, at 24 bytes a move | 0.13 KB/s | 1.1 KB/s | 3.3 KB/s |
| Subscribing again after all routers restart | 30 s | 30 s | 100 s |
| Statuses that each router hears from the others | 600 a second | 5,100 | 5,100 |
| A replica; a router | 0.2; 0.15 GiB | 0.9; 0.55 GiB | 2.5; 1.6 GiB |
| A new router serves after | 0.3 s | 2.4 s | 7.5 s |
| Registering every host, at 2,500 a second | 16 s | 2 minutes | 7 minutes |

So the advice above holds up to 320,000 hosts, where a cluster runs out of routers. It ends at 1,048,576, which is the most that the
store takes and that 128 routers can subscribe. A million hosts would fit on paper, with no slack, and would need these, none of which is built:

- **Routers that watch a few peers**, and not all of them, so that there can be 400.
- **A table in shards** beyond 150 million tasks, where a snapshot reaches its limit of 2 GiB.
