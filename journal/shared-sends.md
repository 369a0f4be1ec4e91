# Quiet pairs share sends, and acknowledgements ride on them

## The problem

In `whole-rack`, each client's agent used a whole core for about 12,500 requests a second. It received 13,300 datagrams a second and sent 24,000:
the requests, 9,000 bare acknowledgements of TCP's, and 3,800 bare receipts. IP packets were steered by their task, so hardly any two shared a datagram.
A profile of such a caller had 37% in sends, 14% in its device, and under 15% in the path's own logic. The far end pays a wake-up for each datagram too.

**The limit** is one datagram for each request, or fewer if requests for one host fall into one round. Acknowledgements and receipts need none of their own, since nobody waits for them.

## The design

- **A shared channel to each host** (`path/sharing.go`). It is the socket and source port of the first task that was called there, so a server still answers a lone client by that client's own socket.
  A receiver takes any task's packet from any socket, so the format is unchanged.
- **A pair that sends 64 packets in 16 ms is busy** for 10 s. The quiet pairs move away from its channel, and at its next pause it returns to its own.
- **A pair changes its channel only after a pause of 16 ms,** so its segments stay in order unless its peer's host is that far behind. A new pair starts on its own channel, and one that sends anything but TCP stays there.
  [Pooling without that rule](outlet.md#pooling-by-host-was-not-taken) was rejected earlier.
- **A search tries the task's own socket, and the way that it finds becomes the shared channel.** So quiet pairs leave a socket that another task has filled. If the others did not follow, each spurious retry would take one more pair out of it for good.
- **Riders** (`path/riders.go`). On a lane whose packets change peer 1,000 times a second, an acknowledgement of one segment waits up to 4 ms, as a receipt does.
  Both leave with the next packet for their host. An acknowledgement of a SYN or of two segments, or one with SACK, never waits. One that data on its connection overtakes is left out.

## What it gained

A caller of 110 servers on 6 hosts sent 1,440 requests a second, which is the rack's rate for each connection and each host. The builds ran in turn.
A third of the CPU was stolen, in pauses of up to 0.3 s, so delays showed nothing and CPU times are about three times the usual.

| For each request | Before | After |
|---|---|---|
| Datagrams from the caller | 1.87; 1.83 | 0.92; 0.87 |
| Datagrams to it | 0.87; 0.91 | 0.64; 0.57 |
| The caller's agent, µs | 371; 286 | 255; 253 |
| The servers' agents, µs | 594; 518 | 440; 403 |
| Requests a second on half a core, with 55 waiting | 4,581; 4,245 | 4,305; 5,103 |

The table is of the first version, in which a new pair joined at once.

## What went wrong

At first a pair left the shared channel as soon as it became busy, and UDP shared too. An independent test saw 16 of 40 bursts of datagrams reordered at their 64th (`burst-after-a-pause-is-reordered`), against none before.
`TestABurstKeepsToOneChannel` and `TestDatagramsNeverTakeASharedChannel` now hold that. The price is that a pair which turns busy without a pause stays on another task's socket.

## What it costs

A sender that waits for the acknowledgement of one small segment, as Nagle's algorithm does, can wait 4 ms longer at a peer that talks to many others.
The quiet pairs between two hosts take one of the network's paths and one of the receiver's queues.
