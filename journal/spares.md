# Sending an unanswered packet again

## The problem

Long runs of the [simulation](simulation.md) kept ending in about one stall in 100,000 seeds. Each had its own fix, and the next run found
another. The last was seed 7006664. A stream that had backed off to a second lost one retransmission in a router that was cut off from the
task's host, and the next in a host that had died. The third came 28 ms too late. Its host had learnt the right place within 6 ms
of each loss, and no longer had the packet.

So the fault was general: what a host learnt helped only the next packet, which might be a second away.

| Option | |
|---|---|
| Wake the stream when its route changes | Streams take no signal from the mapping layer, since they stand in for TCP. Not built. |
| One more special case beside the hedge | The hedge had already grown a challenge, a roll call with a list of its own, and a rule for stranded routers. Not built. |
| Keep a spare of a packet in doubt, and send it to each new place once | Chosen. It replaces the challenge, the list and the roll call's pings. The rules. |

## What failed on the way

The figures of the early runs were not kept, so most rows have none.

| Tried | What happened | Now |
|---|---|---|
| Take any router that is not yet silent | The slowest streams had sent a packet and its hedge to two dead routers that were already under watch. | One that has owed an answer for 5 ms comes second. |
| Leave a silent host until its next ping | Others of the slowest had waited for that ping. | An unanswered packet tries the host once. |
| Look at spares again when a silent node returns | No script or run needed it. | Removed. |
| Try silent routers on chance | It added to an overload. | Only a first hedge and the roll call do, or an unanswered packet beside a stranded router. |
| Count any later packet from the task as the answer | It could belong to another stream, and the one that had backed off waited for its timeout. | Only one within 5 ms counts. |
| Search all spares for each arriving packet | The relay benchmark lost a seventh of its rate. | Only the young ones are searched. |
| One list for all spares | Each answer walked the others. | A direct packet's spare hangs on its host's watch. |
| An empty router takes a detour through each host that packets have named | Each of those could be cut off from the store too. | Its caller hands the request to a second host. |
| A host passes on a detour from anyone | A review found that one at a former source's address sent it to itself for ever: 10,000 times in a test's second. | It passes none to itself. |
| Let the room for spares bound the hedges, as it had bounded the copies | See below. | 512 hedges a second. |

`double-move.yaml` has caches that are too small and hints that come up to 400 ms late, so a miss is usually hedged. Spares make room sooner
than the old copies did, which let more hedges through. Two guesses were wrong: resends, and how long a spare stays.

| Code | Runs | Thousands of packets through routers |
|---|---|---|
| Before spares | 4 | 288 to 295 |
| Spares | 4 | 322 to 338 |
| With no packet sent again by a new route | 1 | 328 |
| With spares kept longer when room is short | 1 | 324 |
| With 512 hedges a second | 3 | 275 to 277 |

No other limit than 512 was tried. Two of the four runs without it also had the worst stalls, of 900 and 1,066 ms, where no other passed 670 ms.

## What it costs

Old and new code ran alternately on 12 cores of a shared AMD EPYC virtual machine. The half drain is `rack-drain.yaml` with half the
hosts, tasks and streams. Only its last pair, and the last three of the relay's, had the limit on hedges.

| | Pairs | Before | After |
|---|---|---|---|
| `BenchmarkRelay`, % of a bare relay's rate, median and range | 7 | 84.7, 83.8 to 86.3 | 84.6, 76.8 to 86.6 |
| Half drain: packets through routers | 4 | 1,089 to 1,104 | 1,090 to 1,118 |
| Half drain: retransmissions | 4 | 0 | 0 |
| Half drain: hosts' CPU, s | 4 | 75, 63, 76, 41 | 77, 46, 67, 46 |
| Half drain: p99 stall, ms | 4 | 2.0, 1.5, 4.3, 0.48 | 3.4, 0.85, 2.1, 0.45 |
| `double-move.yaml`: thousands of packets through routers | 2 | 289, 287 | 276, 275 |
| `double-move.yaml`: retransmissions | 2 | 4,974, 5,264 | 4,766, 4,965 |
| `double-move.yaml`: hosts' CPU, s | 2 | 125, 123 | 129, 133 |
| `double-move.yaml`: routers' CPU, s | 2 | 22.5, 22.2 | 23.2, 23.6 |
| `double-move.yaml`: p99 stall, ms | 2 | 206, 206 | 208, 212 |

The drain shows no cost, but its CPU figures are too noisy to show a small one: the store's, whose code was the same, rose and fell with them.
In `double-move.yaml` hosts took 3 and 8% more CPU, and the store 0 and 7%. The other price is that a first packet to a new peer
arrives twice unless it is answered within 5 ms, which a UDP program sees.

## Does it work?

Seed 7006664 passes, with a longest wait of 546 ms. That shows little, since it takes another course on the new code.
`TestBackedOffStreamMeetsACutRouterAndThenADeadHost` scripts its faults. That and seven more of the nine scripts in
`harness/sim/resend_test.go` fail on the old code; the ninth guards what the challenge did. The [long runs](simulation.md#the-long-runs) have the seeds.

One gap is known. In seed 10026712 a packet reached a host that was starting again, and was lost. The host answered the ping 50 ms later, which
discarded the spare, and the stream waited 1.935 s in all. A pong does not say that its sender has restarted. That is not built.

Two stalls came after 498,000 seeds without one. Tests in `internal/agent` failed before each fix.

| Seed | Cause | Fix |
|---|---|---|
| 14002945 | One router was stranded and cut off from the task's host. The other could not finish catching up, so it ignored pings, and was never tried. | If the best router is stranded, a packet that stays unanswered goes on to silent ones. Doing so at the first hedge broke two scripts, which allow no packet to a dead router while the stranded one delivers. |
| 14008538 | The task's old host could not hear the sender, and kept repeating the requests of other moves to it. Each counted as a sign of reach. | A move's requests do not count. Its tasks' packets did [until they could be flagged](evidence-of-reach.md). |
