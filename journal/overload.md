# Failure detection must not feed on overload

## The problem

Three runs of `ten-racks.yaml` were still stalling for seconds 20 s after their drains had ended, with a fifth of
all packets going through routers. One `rack-crash.yaml` run did the same when the machine under it took most of its
CPU away: 39% of packets were routed. Each recovery mechanism is cheap when one node dies, and they multiply when
every node is merely slow:

| Mechanism | Cost when everything is slow |
|---|---|
| A host is silent after 100 ms | Two pings, two replies, a lookup and its answer, then every packet detours through a router and draws a redirect. |
| A miss is hedged after 5 ms | Every routed packet is routed twice. |
| A gap in bulletins is asked for every 100 ms | Up to 32 datagrams for each ask: 768,000 a second from 2,400 hosts. |
| A gap is given up after 1 s | The whole cache is doubted, so all traffic goes to the routers. |

## What was done

- A late answer to a ping stretches all of a host's waits, by up to 120 ms each, and the stretch halves every second.
  The cap keeps the verdict at 460 ms, ahead of a stream's second retransmission, so the 2 s promise is not spent.
- Asks for a gap back off, and a router has a budget for resending.
- Pings to a silent node back off to 800 ms, and the walk of the cache after a verdict happens at most every 10 s.
  These two came from `kestrel.yaml`, where the walk was 18% of the hosts' CPU.
- Drains share one pace; see [drain pace](drain-pace.md).

The first two and the last went in together, so their shares of the recovery were not measured apart.

## Not built

A fixed, longer timeout would also damp the loop, but would slow every real failure. Dropping the detour for silent
hosts would remove most of the cost, and would break the 2 s promise: see [the host agent](host-agent.md).

## A source that cannot hear

A source gave its target 500 ms by the clock. Under the race detector, on a quarter to a twelfth of a core, `TestStreamSurvivesMovesUnderLoad`
aborted a move in 3 of 4 runs. The guess had been that answers queue behind the flood. In two of the three it was simpler: the source's
first retry, due after 4 ms, ran over 500 ms late, so it gave up without having asked twice.

A longer limit was not built: it would freeze a task for longer whenever a target dies, and some load would still beat it. Instead a wait counts only
for its intended length, and only if a marker that the source sent to itself has come through its socket. A healthy source still gives up at
500 ms. The same test then passed 15 runs of 15, with no move asked for twice, and `TestFloodedHostIsDrained` plays the queue.
