# One tenant's flood

The aim: a tenant that floods takes under 10% of a neighbour's rate. `tests/namespaces/tenant-speed.sh` measures it, with redis and iperf3 between two hosts while another tenant sends
datagrams as fast as one core can.

## Equal turns were not enough

Tasks already took equal turns, and I expected that to do. On 32 idle cores, three runs each:

| Flood | Neighbour's GET/s |
|---|---|
| None | 23,100 to 30,300 |
| Denied, from a third host | 5,600 to 6,200 |
| Denied, from the client's host | 4,400 to 8,900 |
| Within its own tenant, from a third host | 4,500 to 24,900 |
| Within its own tenant, from the client's host | 3,100 to 11,000 |

Bulk TCP kept 2.6 to 4.1 Gbit/s throughout. Turns share bytes fairly, but a request waits behind a full batch at each agent, and a flood keeps every batch full.

## Options

| Option | Verdict |
|---|---|
| A socket and a queue for each tenant | It needs a steering program in the kernel, and a core for each busy tenant. The flood still crosses the network. |
| Smaller batches | Everyone pays for them, all the time. |
| A rate for each tenant that the operator sets | No default is right, and it caps TCP, which slows by itself. |
| **Hold back unanswered packets at their source, while they harm someone** | No setting. A cluster with one tenant never meets it. |

The sender's agent stops reading the task's device for a while, so the excess costs the agent nothing. It learns of harm from a denial, from another tenant's traffic on its own host, or from a notice
that the receiving host sends at most every 50 ms. The price is that a one-way stream of UDP gets 5,000 packets a second on shared hosts. A flood that is answered is not held back.

## Result

With the flooder on a core of its own, and all three agents and the neighbour's programs sharing two more, on a busy machine. Medians of 15 runs, with their ranges:

| Flood | Gbit/s | GET/s |
|---|---|---|
| None | 4.8 (3.5 to 6.7) | 33,100 (24,100 to 42,600) |
| Denied, from a third host | 4.6 (2.0 to 6.5) | 31,400 (14,000 to 42,600) |
| Denied, from the client's host | 4.2 (1.8 to 6.7) | 31,100 (14,800 to 45,100) |
| Within its own tenant, from a third host | 4.0 (2.6 to 6.7) | 27,600 (18,000 to 41,700) |
| Within its own tenant, from the client's host | 3.6 (2.4 to 6.4) | 28,200 (16,900 to 43,400) |

So where cores are short, a flood still takes 4 to 24%, and the aim is missed.
