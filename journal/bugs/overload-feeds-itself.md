# Short of CPU, a fleet did not recover

**Found by** an independent review, which played the project's scenarios on four cores. The script is `short-of-cpu-stalls`. **Partly fixed:** see what is left.

**How it showed.** `rack-crash` has 960 host processes and about 43,000 messages a second, several times what four cores carry. After only 5 s of that traffic the run had not ended 90 s later.
`busy-rack` has two hosts with 200,000 messages a second each. With no drain, half of its messages or more had not been echoed when the run gave up, 35 s after the traffic. With one, 7 to 27 of 100 moves committed.

## Causes

Counters printed from single hosts during the collapse showed them. Profiles alone did not, since retries and useful work run the same code.

1. **A stream's timeout never passed 1 s,** and round trips were several. One busy host had sent 6,439 packets, of which 5,428 were retransmissions, and read 25 a second. The answers were in its own socket.
2. **A quiet host searched at its full budget.** With six silent peers it made 42 retries a second, each through several routers. Those were too starved to answer, so no search ended early.
3. **The [rule for jams](retries-keep-a-link-full.md) ignored packets over 2 s late,** as possible replays, and so missed the worst queues.
4. **A relayed pair sent each packet twice,** outside the budget, whenever it asked for an echo. Under overload every packet asks, and a router's copy can win by chance.
5. **Tasks filled their send buffers,** so the last to leave a host had states of several MB.
6. **The source froze few tasks at once,** since freezes seemed to slow each other. Its transfers' windows could also shrink on round trips that were only waits for a core.
7. **The drain took its moves back** whenever five looks in a row found no router serving. Starved routers falter all the time, and the moves of five tasks were cancelled three times over.
8. **The benchmark's coordinator** ran at nice 0 among nodes at -20, and asked for one drain 42 s late.

## Fix

- A host whose timers usually fire over 16 ms late is **starved** (`path/starved.go`). Its budget then earns only one copy in 32 packets, its tries are 200 ms apart, and it believes any late packet. A pause is one late timer, and does not count.
- Streams ask the path about congestion (`stream/overload.go`). Behind a queue of 250 ms, their timeout starts from the delay that has been seen and doubles up to 16 s. They look again each second.
- A congested stream is full early, and sends nothing new while its peer has four segments unread.
- A starved source with a lasting queue freezes up to 64 Go tasks at once, and its transfers shrink only for losses (`handoff/overrun.go`).
- Routers that are still heard get 2 s to serve again before a drain takes its moves back.
- The coordinator has its nodes' priority, and its children do not inherit it.

All runs were on four cores of a busy machine, so single figures are rough.

| `busy-rack`, each step added to the last | Moves committed in the 12 s that it allows |
|---|---|
| The coordinator's priority | 27 |
| Starved hosts, longer timeouts, no free second copy | 65 |
| 16 freezes at once, and streams full early | 66, with 65 taken back |
| 64 at once | 91; 94 |
| Faltering routers get 2 s | 100; 100 |
| Turns that start at 8, within 64 MiB, for safety | 94 |
| A window of four segments behind a long queue | 100; 100, with under 1.1 s to spare |
| Full early under any congestion | 99; 100; 100 |
| Transfers ignore delay | 100; 100; 100, in 8.1 to 10.8 s |
| **That window only while the peer has a backlog** | 100; 100, in 9.8 s |
| With neither | 99; 100 |
| **All that is kept,** on three new seeds | 100; 100; 100, in 5.6 to 7.3 s |

Every message was echoed in each, and retransmissions were about 3 to 4% of packets. `rack-crash` cut to 5 s now echoes everything within 35 s, and the whole of it in about a minute.

## What did not work, or was not built

- **Being full early, alone,** moves the backlog. An echo task pauses when it is full, and then takes a whole window unread. Hence the sender's own limit, since a receiver cannot take its window back.
- **A window of four segments** behind any queue of 250 ms was landed first. With 150 of `bulk-rack`'s 400 bulk streams, stalls through a drain were then 4.2 to 5.8 s in three runs, where the old code's alternate runs had 0.6 to 1.4 s.
  Such a stream needs 54 segments for each message.
- **Backing off whenever a host is starved** was landed first, and an independent test of the change broke it. A task that set its timer in the past made an idle host look starved, and its neighbour's stream
  resumed 12 s after a partition. A timer now counts from when it was set (`TestATimerThatIsSetInThePastDoesNotMakeItsLaneLookLate`), and backing off takes a real queue. The shortened `rack-crash` then recovered in 17 s, on a quieter machine.
- **Being full early only behind a long queue** let tasks dump their whole backlog in any moment when the queue was not yet, or no longer, seen.
- **Refusing messages early** was built first. It would break programs that rely on the stated 2 MiB, so `Full` is only advice until then.
- **Rounds of 100 ms on starved hosts** might leave the store some CPU on a crowded machine. Not built: a host starved by other programs would pay that on each hop, and gain nothing.

## What is left

**A load that nearly fills the cores does not always keep the 2 s through a drain,** which costs CPU too. With 150 bulk streams, which took 80% of four cores and held with no drain, the old code failed in 2 runs of 6.
With 110, the old code and the new held in three alternate runs each, with longest stalls of 0.2 to 1.4 s and 0.3 to 1.0 s. The whole of `bulk-rack` is more than four cores carry with no drain. Its drain ends, and nothing is lost. 
Pacing a drain by its source's spare CPU was tried: a source whose timers were late, and that was not yet overrun, left 100 to 200 ms between freezes. With 150 bulk streams on four cores of a busy machine, three alternate runs had longest stalls of 0.5, 0.4 and 0.2 s,
against 1.0, 0.2 and 0.5 s without. All six held, and the paced drains were no slower, so the rule may seldom have applied. That shows no gain, and it was dropped.

On four cores `rack-crash` loses nothing and recovers, but its drain commits only 100 to 200 of 3,000 moves in the 20 s allowed. The store and routers share those cores equally with 450 runnable threads, and get about 2% of one each.
They keep electing and catching up. The script still fails for that, and because it counts a late resumption against a run that is four times overloaded.

**Tests.** `overload_test.go` in `internal/gotask/stream` and `internal/agent`, `TestADrainKeepsItsMovesWhileARouterOnlyFalters`, and congestion as a step of `TestMessagesArriveOnceAndInOrder`.
The second copy's rule and the transfers' have no exact test.

**Cost.** On a starved host, and for 4 s after, a fault is got round more slowly. Behind a long queue, a stream that has lost several packets may wait up to 16 s for its next try.
An overrun source's freezes are longer: up to 6 s in `busy-rack`, whose streams were already waiting for longer than that.

## A paused rack under a drain (open)

An independent rerun of that scenario on 32 cores had new streams wait over 6 s. At about a tenth of its size on four cores (`paused-rack-under-a-drain`) they waited 1 s at most, and only one stream broke the bound:
a bulk sender of the paused rack took 3.2 and 4.3 s to send the 5 MB that had fallen due. With no limit on a backed-up task's timers it took 3.0 s, so that limit is not the cause. With no bulk sender in that rack, every promise held.

A [hot task's storm](../one-measure-of-overload.md#a-hot-tasks-storm) was played at two thirds of its size on those cores. It stalled for 12 s even with no move, so nothing could be learnt there.
