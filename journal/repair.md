# Repairing loss in the agent

**Problem.** One lost packet cost TCP and Go tasks' streams 200 ms, so at 1% loss a drain's p99 stall was 230 to 420 ms. After an outage, TCP beyond a gateway slept for as
long again. Echoes could not help: few packets ask for one, and it names only the highest number.

## The design

The origin keeps a packet until a receipt names it (`path/repair.go`). A packet is lost once a later one has a receipt, and silence draws one probe, as in RACK-TLP.

| Question | Options | |
|---|---|---|
| A receipt's form | A list of numbers | A prototype. It needs a slice in every packet that a router copies. |
| | One block of 64 bits | Chosen. Numbers now leap to a multiple of 64, so one receipt covers a burst. |
| Who repairs a reply | Its own sender | For Go tasks that is a fourth packet for each three, since acknowledgements wait 40 ms. Kept for TCP, whose replies must outlast an outage. |
| | The requester asks again, and the reply that carried its receipt is repeated | Chosen for streams. It costs no packet, and repairs acknowledgements too. Receipts must then not be cumulative, or a later one would hide the loss. |
| Which of TCP's segments | Those with PSH | A timeout's retransmission may lack it, and is the one that ends a sleep. Not built. |
| | The last segment of each piece that the kernel hands over | Chosen. Its acknowledgement shows the kernel any hole before it. |
| After an outage | The same numbers | The peer's window may have passed them, and the gateway may have changed. |
| | Sent afresh after 500 ms | Chosen. TCP does not mind a second copy. |

## Results

| p99, ms | Before | After |
|---|---|---|
| `lossy-tcp.yaml`, stall: all groups; the worst. One run on 28 cores. | 300, the worst, on six | 19; 31, of 5 samples. No other passed 25. |
| A fifth of `lossy-streams.yaml` on three busy cores, stall | 210 | 45 to 96 |
| The same, streams that never move | 207 | 23 to 56 |
| The simulation at 1% loss, through a drain: 200 bytes; 8 KB | | 10; 13 to 17 |

The whole of `lossy-streams.yaml` ran once, while the hypervisor took about a third of the CPU. It gave 159 ms, which says nothing of speed.

An outside client resumed 0.8 s after an outage of 7 s. After a pause of 5 s on a lossy path, the worst of 200 outside clients waited 1.3 s.

## What failed

Repairs fed congestion. The cells are the seconds until the [model's](retry-storms.md) link was free, for eight seeds.

| | A link that drops at 10 ms | One rack's, with a queue of 1 s |
|---|---|---|
| No repairs | 2 to 4.5 | 6.5 to 8 |
| Paid from the retries' budget | 3 to 8 | 6.5 to 12.5 |
| One for 16 packets, but repeated replies free | 3 to 8.5 | 6.5 to 12.5 |
| Those paid for too | **Never, in five** | 6.5 to 8 |
| And no prompt echo ends a backoff while that share is spent | 2 to 4.5 | 6.5 to 8 |
| And repairs go on under any overload short of a jam | 2 to 3 | 6.5 to 8 |

We had thought repeated replies harmless, since each answers a copy that was paid for. Repairs then came to 200 a second, beside a full link that carried 400. And a repair that got through looked like a prompt echo, which hid the congestion.

## What it does not replace

`tcpstate` still resends for sockets. It alone knows what a peer's kernel has acknowledged, so it covers losses beyond a gateway, a move's, and a cluster whose version is still 0.4.

What a task sends while its agent is down reaches no agent, so after a pause and a restart TCP still sleeps. A forged selective acknowledgement would make Linux resend after half of its smoothed round trip, which
is seconds by then. It was not built.
