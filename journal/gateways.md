# Joining tasks to an ordinary network

Nothing could get in or out, which was the first thing to block an operator.

## What a gateway is

| Option | Verdict |
|---|---|
| A new role with its own forwarding | It would need its own cache, news, echoes and windows. Not built. |
| A host with one task | One task has one lane, half of the retry budget, and 256 kept packets. |
| A host with a task for each queue of a multi-queue TUN device | Chosen. The kernel spreads flows over the queues, and the path is unchanged. Eight streams reach 20 to 25 Gbit/s, and one 4 to 5. |

The tasks cost one commit, so a gateway needs a majority to start. They first had owners, so that a restarted gateway could delete
its predecessor's. That left litter if it never came back, so the store now deletes pinned tasks with their incarnation.

## The payload

The first byte had no free bit. Protocol 255, which is reserved, marks the longer header instead, and packets between tasks are as they were.
A flag alone would not do: an outsider could address one gateway's task through another, and have the packet sent back out. So the header
names its way. Only a gateway's code writes "inward", and a gateway takes only "outward". No agent need know who the gateways are to trust it.

There was room for an MTU of 1,286. With 1,280 no link beyond can be narrower, so a task never depends on a "packet too big" from a router
that is outside the prefixes. It costs 0.5%. An error from outside passes only if it quotes a packet for an outside address.

## Finding one, and leaving it

Routers keep gateways as soft state, and a host asks only while its tasks send outside. In the store and the bulletins, gateways would
have needed a majority to change, and woken 40,000 hosts that mostly never send outside. The cost is that a first packet waits for an
answer: the first ping took 2.1 ms, and the next 0.7.

A peer's echo is trusted for 125 ms, and a request lost in that time waits for TCP. So packets for a gateway always ask. A host leaves
after the second miss, not the first, since a retry through a router mends a bad path without moving the flow.

Every namespace has the default route, even with no gateway, because a host does not know of them beforehand. A dial outside then fails by ICMP,
with the same error as before. That limit of one error a millisecond became a bucket of 64, or parallel dials would have waited a second. A
container's other default route took the answers to outside clients, so there is a second route for the task's own source address.

## Stalls

`go test ./tests/namespaces -run OutsideConnections -v`, at 173a0ea: the longest pause of one echoed block, in ms. Three runs, on 24 cores of a shared AMD EPYC
virtual machine.

| Event | Task to task | Outside to task | Task to outside |
|---|---|---|---|
| The server changes machine six times, by `examples/tcprepair` | 96, 92, 98 | 95, 92, 98 | Not moved |
| The client changes host six times, on one machine | 3.5, 2.9, 3.0 | Not moved | 3.1, 2.3, 3.1 |
| One of two gateways is killed, nine times | Under 2.4 | 33 three times, 205 to 213 six | 34 once, 205 to 212 eight |

The design aimed at tens of milliseconds for a loss, and mostly misses. 33 ms is the host's failover. About 207 ms is Linux's least timeout, which fits
a packet that was on its way in: nothing of Perch's keeps that one. A lost SYN costs 1 s, which was the slowest request in every run of the web site's test.

On five machines of two cores, at a2e926d, BIRD spread the prefix over two gateways by BGP, across VXLAN. `curl` fetched by name through nginx, an application and
redis, which CRIU drained twice while each gateway was killed once. None of 1,999 requests failed. One took 1.05 s, in its connect, and the next slowest 0.33 s, in a drain.

## Speed

`tests/namespaces/gateway-speed.sh`, on the same 24 cores while the rest were busy. The builds alternate.

| | Round trip, µs | One stream, Gbit/s | Eight |
|---|---|---|---|
| Task to task, before 7e50181 | 49, 46, 54 | 5.1, 5.0, 4.5 | 28, 25, 22 |
| Task to task, 173a0ea | 49, 53, 61 | 5.1, 4.7, 5.2 | 28, 25, 26 |
| Outside to task | 59, 54, 57 | 5.0, 4.0, 5.1 | 23, 20, 25 |
| Task to outside | | 6.1, 5.3, 5.2 | 22, 23, 24 |

Two earlier pairs gave round trips of 46 and 43 before, and 37 and 44 after, so that difference is noise.

Inbound first made only 2.5 and 2.7 Gbit/s, and 14 and 13 with eight, while outbound made 6.4 and 6.8. The device had a task's limit of 47 segments. A task's TCP
heeds that limit, but a forwarded packet of 54 is cut into single segments, at a read each. Lifting it was the only change.

## Left

- Nothing is measured of a scan, beyond the test of the bucket. A scan from many addresses fills all 16 classes, and delays first contacts.
- A gateway that stops in good order withdraws its route no sooner than one that is killed.
- A connection from a task's address that a more specific route takes through another interface is taken for one through the gateway. A move with one is untested.

## A second reader

Gateways, names and the machine's address were read by someone who had not written them. Each fault was shown by a failing test before its fix.

| Fault | Now |
|---|---|
| One router's word made "no route" final. A router that was new, or cut off from a gateway, failed the connects of any host that had been idle for 5 s. | It takes two answers in a row, and the second comes from the next router. With one of two routers dead, a true "no route" is about 16 ms later. |
| A gateway led outsiders to a machine's own address, and so round its firewall. | That task takes nothing inward. |
| Where `nsswitch.conf` named systemd-resolved, `perch run` replaced the whole line, and dropped `myhostname`. | Only that word is replaced. |
| `perch down` left programs running, since devices outlive agents. | It removes the devices. |

No way was found for an outsider to send as a task through a gateway, or the reverse. But a machine that has an address and forwards IPv6 would forward a packet
that is forged with that address. Linux has no reverse-path check for IPv6, and the device cannot tell the packet from one that the machine masquerades. A test then sent one from a neighbour, and the task got it.

Two routing rules now pass that source to tasks only if the machine made the packet. Routing comes before masquerading, so a masqueraded ping still passed under the same rules, in plain
namespaces; Kubernetes was not run again. A filter on the device sees packets too late to tell, and one in nftables would need another library. The rules are removed with the device. If an agent has lost its
records, the old address's pair stays until the reboot, and matches nothing in use.

A trace to an outside address went by the host's list of gateways, which an idle host never renews, and so blamed a stopped gateway while another served. The host now marks a choice from an old list, and the
tracer asks again for up to a second. Refusing to answer would have reported no way whenever the routers are down, though packets then still follow the old list.

The two default routes take 0.10 ms of the 3.1 ms in which a namespace is made and attached: medians of 200, twice, on eight busy cores.

### Changed tests

Twenty bugs were planted, one at a time.

| Test | The bugs that it caught |
|---|---|
| `TestAPacketForNoTaskIsAnswered`, `TestDroppedPacketsAreExplained` | No answer; link-local taken for outside; an unchecked source. A wrong ICMP code passes both, which check only the type, and `TestGatewayPassesOnlyItsPrefixes` catches it. |
| `FuzzPacket` | A lost hop limit; swapped addresses |
| The gateway's tests, which take the cases that `FuzzPacket` now skips | Protocol 255 allowed; an inward payload that names a task |
| The luggage's | Silence ignored; peers misread; a connecting socket's peer lost |
| `TestLayouts` | A prefix's length lost; its address lost |
| The feed's and the store's | A later snapshot format accepted; a deletion that keeps the name |

So the changed tests are as strict as before. The other changes to tests only add cases or follow a type, and were read.
Five bugs in new code passed their package's tests, and have tests now: a task that takes outward packets, a gateway that takes inward ones, or sends beyond its prefixes,
two outsiders' packets joined as one's, and an outsider's unaccepted connection left behind by a move.
