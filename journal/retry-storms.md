# Retries that keep a link full

## The problem

Three large runs broke the 2 s promise in the same way ([evacuation](evacuation.md#measured)). Something filled a link for a moment, and hosts' retries kept it full
for as long as the run lasted: once 6.9 million retries and 17 million copies through routers, for 15 million packets.

The budget allows a host 256 copies a second, and a host of these fleets sends four packets. One packet that meets a queue of 200 ms is retried five times, through all 16 routers, each of which forwards it and sends a
redirect. That is 37 datagrams. A link that is half full has room for one more for each packet, so about 97% of packets must draw no retry. Charging up to 32 times for a copy while echoes were late left a
host 8 copies a second, and most echoes were of retries, which gave no sample.

## The model

The storm came in one run of eight, and a run takes 96 cores for two minutes. So `internal/agent/congestion_test.go` has 400 real agents in virtual time, with streams that ask a question each second and time out as TCP does.
Some hosts are behind one link, and 16 routers are behind another. Other traffic floods the first for 60 or 300 ms.

**The old rule recovered in one case of ten, and not even from 60 ms on a link that was 30% full.** With no copies at all, the streams' own retransmissions keep a half-full link full for 2.3 s after the longer flood, which is the floor.

Each cell is the seconds until the link was free, and then the questions that waited over 2 s, after the flood of 300 ms. "Never" is still full when the run ended, after 10 s. There is one seed for each.

| | Drops at 10 ms | Queues 200 ms | The same, one stream a host | Queues 1 s, 30% full | One rack's, 200 ms |
|---|---|---|---|---|---|
| No copies at all | 0; 0 | 2.3; 0 | 2.3; 0 | 0; 0 | 0.6; 0 |
| The old rule | never; 284 | never; 534 | never; 137 | never; 2,028 | never; 95 |
| **The new rule** | 1.3; 0 | 2.5; 2 | 3.5; 3 | 3.0; 0 | 7.0; 48 |
| Without late packets as a sign | 1.3; 0 | 3.8; 17 | 8.3; 16 | 6.0; 83 | 6.5; 35 |
| Without needless timeouts as a sign | 3.8; 1 | 2.5; 2 | 3.5; 3 | 3.0; 0 | never; 29 |
| Without a backoff for each peer | 2.0; 3 | 2.5; 2 | 3.5; 3 | 3.0; 0 | never; 42 |
| Without one for the host | 1.6; 0 | 5.5; 60 | 5.0; 8 | 5.8; 148 | never; 46 |
| With replies that still ask for echoes | 1.6; 0 | 6.0; 55 | 8.6; 14 | 7.5; 0 | never; 25 |
| With a direct copy at every try | 1.3; 0 | 5.5; 88 | 5.0; 21 | never; 1,142 | never; 85 |
| With quick tries once patience ends | 1.3; 0 | never; 44 | never; 11 | 3.0; 0 | never; 39 |

Unless a column says otherwise, each host has two streams, and ordinary traffic takes half of the link. The last column is close to the edge: four seeds and both floods took 3.3 to 10.6 s.

## The rule

[The design](../docs/reference/protocols.md#routes) has it. It is Karn's: a timeout that proves wrong lengthens the next packet's, until a clean sample comes. It replaces the dearer copies.

| Design that lost | Why |
|---|---|
| Refill the budget more slowly while echoes are late | It changed nothing on real machines. A quiet host's savings alone are 64 s of its traffic. |
| Widen the search through routers later, or multiply the waits by four | Alone, neither let a half-full link recover. Both slow the search for the last live router. |
| No copies at all for 1.25 s after a sign | It was the best on the model, and stalled one biased seed in 3,000, twice over. The end of any pause or cut is a sign, and so is a replay to a restarted host, and a real fault may follow at once. Hence a silent peer is always looked for in the end. |
| Look for it after 800 ms, at the usual speed | That is the storm again, from the pairs that lost two packets: never, with 112 stalls where the rule has 2. |
| Look for it after 1.2 s | Fewer stalls on the model, but a wait of 1.62 s in 3,000 biased seeds leaves no margin for a million. |
| Let every sign hold for 1.5 s | A host with one stream forgets between two signs, and its link took 9.3 s to empty. |
| Let every sign hold for 2 s | It passed 240,000 biased seeds, but two waited 1.6 and 1.7 s by luck alone. An outage ended, one stream of a pair drew the echo, and another, which sent once a second, then met a fault and a second of patience. So a first sign holds for 1.4 s, and later ones for up to 2. |
| Have no patience after a silence of 1 s | It closes the same gap, but those are the pairs that lose most: never, with 102 stalls. |
| Let replies ask unless the host has backed off | A host that only answers sees no sign. With a first sign of 1.4 s, one rack's link stayed full in six runs of eight. |
| Levels of strain that double a ban's length, a count of signs for each peer, the routers' own lag, and a quicker estimate of round trips | Each was added for one case of the model, and together they were 200 lines more. They were not taken further. |
| Stamp each copy with its own time of sending | It makes every datagram a sample, and gained little over first sendings alone, for a change of the format. |

One wrong guess cost a round of trials. A packet echoes the last one that came the other way, however long ago, so "an echo came with no timeout" is no clean sample, and it ended each backoff as it began. The echoed number itself must be recent.

**Not cured.** The first second is still expensive, since a quiet host must send a packet to learn anything. One rack's link with a queue of 1 s never recovers: its senders' flights are over before any echo comes, and their other peers are prompt. ([It was cured later](bugs/retries-keep-a-link-full.md).)
A host that has backed off takes 1 s, and not 16 ms, to get round a fault, unless it is busy enough to have a share.

## On real machines

The twelve machines were quieter this time, and no scenario filled their tunnels by itself. So 40,000 hosts were given 60,000 streams of one message a second, and 40,000 more that send ten a second for 400 ms. That is about
seven times the ordinary traffic. Each build ran once, for 20 s, with the same seed.

| | Retries | Lone echoes | Copies through routers | Streams' retransmissions | Median delay, ms | Stalled messages, of 1.36 million |
|---|---|---|---|---|---|---|
| Before | 6.9 million | 2.6 million | 8.5 million | 1.6 million | 307 | 229,530 |
| 07e2adb | 0.9 million | 1.0 million | 2.8 million | 0.76 million | 14 | 99,322 |

**Most of the fleet now recovers, but some streams stalled until the traffic ended, so this storm is only reduced.** The model was too kind. The likely cause is its last case, one link with a long queue, though which tunnels stayed full was not
recorded. Each retry went through about three routers, so what is left is mostly the search of pairs that have been silent for a second. A search that asks routers, and does not have them forward, would spare the full link. It is not built.

## What a million seeds found

| Finding | Cure |
|---|---|
| A host that had been silent was sent its order for a move, lost it, and was not asked again for 800 ms. The source gave up after 500. | The wait is cut when the move opens. |
| Three biased seeds stalled on a router that had restarted empty and cut off from the store. Its only caller was cut off too, and knew no other host. The guarantees excused that, and the simulation did not. | Replicas [seek a silent router](../internal/router/doc.go) through hosts, which needs no new message. |

Neither had to do with the backoff. The longest wait that is left, 1.98 s, is the [known one](one-rule-for-routes.md): a router died, and a packet that followed an echo closely was not kept.

## The trigger

Each piece of news about a hot task wakes every host, and two hops are four pieces. Each came after a lull, so each went out as fast as routers could send. Those turns now share the budget that unsubscribed hosts had,
which saves up for one lap. The first piece goes at once, and the rest share the next lap.

`kestrel.yaml` with no drain and three rounds of hops, on the twelve machines, once each with one seed. The second run has the backoff too.

| | Worst group's p99 stall, ms | Longest stall | Longest commit |
|---|---|---|---|
| Before | 49 | 124 | 93 |
| Paced | 34 | 68 | 363 |

So a hot task's second move waits out the 300 ms that a commit allows for bulletins. The task already runs on its target by then. Putting such news in the drains' queue was not built: the commit would then not wait for it at all.
