# Retries keep one rack's link full for good

**Found by** the project's own large runs, and then its model ([retry storms](../retry-storms.md)), whose last case stayed open.

**How it showed.** One rack is behind a link that is half full and queues for 400 ms or more. After a flood of 300 ms it never emptied: 9 of 9 runs of the model were full after 14 s.

**Cause.** The link carried 400 datagrams a second and was offered 1,500, of which 230 were the streams' own. With so many dropped, most pairs were silent for a second, and a host looks for a silent peer even when it has
backed off. A sender heard from such a peer too seldom to tell a queue from a fault. With no copies at all, the link emptied in 3 s.

**Fix** (`internal/agent/path/jam.go`). The host behind the link decides, since it hears from several peers, and its way out is free. It is jammed once packets from two hosts have come over 250 ms late, 500 ms apart, with no
prompt one between. Each of its packets then says so in one bit. It and its peers spend only one copy in 32 packets on each other, until a packet is prompt or none has been late for 4 s.

**Tests.** `TestRetriesDoNotKeepOneRacksBloatedLinkFull`, with its limits unchanged and five more seeds, and `TestOnlyALastingQueueThatTwoHostsMeetIsAJam`. 3,000 biased seeds of the simulation passed, with a longest wait of 1.19 s.

| Attempt, with a queue of 1 s | Seconds until the link was free |
|---|---|
| Each sender decides, by two late echoes of first sendings | 14, or never (2 seeds) |
| Late echoes of retries count too | 10 to 12 (3 seeds). A pair needs two signs, and gets about one a second. |
| And no direct twin for a relayed packet | No change |
| And lone echoes count | 9 to 11 |
| The receiver decides and tells, by first sendings that came straight | 7 to 11, and never for 2 seeds of 6 even with a shorter wait or a longer hold. Few such packets get through. |
| **Routed packets count too, and retries that are older than their origin keeps them** | 7 to 8 (6 seeds) |

**Cost.** One bit of a data packet, in a format that was not released, and 8 bytes for each peer. A fault that begins during a jam, or up to 4 s after its last late packet, is got round only at one copy in 32 packets.
A peer that has moved off a jammed host counts as jammed until it is heard from.

**Not shown.** Streams still stall while the link is full. The storm of 40,000 hosts on real machines was not played again, and a link that queues for under 250 ms has only the old backoff.
