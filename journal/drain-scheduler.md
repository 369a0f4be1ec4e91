# A scheduler for drains

## The problem

A move passed five limiters in the store, spread over the driver's largest types, and nobody could say which one bound. Four constants set the pace: Go tasks started over 750 ms, and
namespaces over 8 s, which was nearly all of a real rack's 8.3 s. The log chose targets by load alone, so every source picked the same empty or slow host.

## The design

Package `schedule` has one kind of thing, a gate. A start waits at the first that is shut, and the time under each is counted. The source's own turns stay in the agent, which alone sees its freezes.
They show as the limit `source`.

| Question | Chosen | Not chosen |
|---|---|---|
| How long does a source rest? | 16 times the measured cost of its kind of move, up to 20 ms, and 1 s in all. A namespace reaches those bounds, so they set a real rack's time. | A rest for each source, which was only reasoned. Either it breaks a plan's order across hosts, or an ordered plan runs one host at a time. |
| Who chooses the target? | The leader, which knows what each has yet to receive. | A rule in the log. It sees only open moves, and those stay open for a lap after their tasks have arrived, so an empty host would get too few. |
| What of a busy target? | It is chosen last. | Waiting for it. Sixty sources with one target would go at the pace of one. |

## What each change gave

`rack-drain`, cut to 6 s, on 32 virtual EPYC cores with fresh seeds. A stall is the worst group's p99. Each figure is one run, and runs that lost over 7 s to the hypervisor are left out, which was most of the second sitting.
The floor was 6.3 ms once. So the differences in stall are weak evidence.

| Step | Drain, s | Stall, ms | What bound |
|---|---|---|---|
| Before | 1.21, 1.17, 1.16 | 9.1, 10.1, 7.5 | |
| Rests by cost; 64 in flight; groups of 4 ms | 1.09, 0.89* | 11.7, 10.6* | `network` |
| Groups of 2 ms | 0.97, 0.81* | 15.2, 10.0* | `network` |
| And starts spaced over a flight, with a window that doubles at first | 0.90 | 9.0 | `network` |
| And runs of four tasks to one target | 0.79, 0.76† | 9.2, 9.9† | `network` |
| Groups of 2 ms, and at least 16 in flight, with none of those | 1.14 | 4.0 | `network` |

\* With twice or half the rests, which did not bind. † Without the rest for queues between hosts, which made no difference here.

In the driver's rig, `BenchmarkFleet` evacuates 100,000 tasks. Runs that share a target took its datagrams of orders from about 2.5 a move to 0.74. Keeping the feed's open moves in a map, and not a sorted slice,
took the leader from 34 to 29 µs a move, in one pair on a busy machine. Its profile then has no peak.

Two of `real-rack`'s sources, with a real host's traffic and idle cores, drained in 1.25 s at 8.9 ms, bound by `rest`. At the old pace for so small a drain they took 0.68 s, at 13.2 ms.

## Wrong guesses

- **That rests would pace Go tasks.** Their freeze is hardly longer than a round trip, so their measured cost is near zero. The counts showed at once that `network` bound, and not by capacity: its window never grew past 64, since groups refilled it late.
- **That a wide least window is harmless.** The way's idle time is measured with it. Sixty-four moves that start together already queue, so that queue passed for distance, and the same burst came round with every flight.
- **That the window should double at first,** as in "Space a drain's starts, double its window at first, and send light tasks in runs". A twentieth of `evacuate` on three overloaded cores stalled for 130, 92 and 218 ms with it,
  and for 105, 123 and 89 without, in 0.5 s more. The stall comes first, so it now doubles only while no flight has waited at all.
- **That 16 in flight would always do.** On that rig flights take tens of milliseconds, and a narrow window took 5.2 s against 2.7. The least window now widens to 64 if the starts would take over 1 s.
- **That a source should earn its credit from one move up.** That broke a plan's order in the first milliseconds.
- **That making namespaces is the cost of their moves.** In a profile of 300, it was 0.7 of 11 CPU seconds. The store took 3, since so slow a drain gives each start a round of the log.

## What is left

A drain ends no sooner than two laps of bulletins and 200 ms of quiet after its last start, which is 0.27 s for `rack-drain` and about 0.65 s at 40,000 hosts. The quiet cannot overlap the laps, because
a source cannot tell a packet that has a twin from one that needs it. A mark for that would save a lap. It was not built, since the header has no free bit.

On one machine the cores bind next: a drain of `rack-drain` cost about 14 CPU seconds, and 21 cores were idle.

## Two bugs of scale

**An agent with 50,000 tasks drained in quadratic time,** because it saved them all at each step. It now saves those that have changed, and the whole list when they pass its square root. It moved 13,815 tasks in 5 s, against under 100.
A log of appended records would be linear, but needs room reserved as it grows, and a rule for a torn tail. Two files that exchange names need neither.

**200 lists at once deposed the leader,** which answered all waiting reads in one turn. Pages now take turns, and get at most half of its thread.

## The whole of `real-rack` on one machine

In turn with release 0.4, on three fresh seeds, with at most 3% stolen. The p99 stall was 148, 103 and 130 ms, against 105, 95 and 85. The drain took 19.7, 17.9 and 29.5 s, against 15.0, 15.5 and 31.9.
So where 180 hosts share a kernel, this build stalls longer and is no faster. Which change costs that is not known.
