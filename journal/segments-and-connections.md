# Who may send a TCP segment again

## The problem

The path kept each TCP segment until its receipt, for up to 2 minutes, and knew nothing of its connection. An independent test showed what followed:
[finished requests that came again](bugs/finished-request-arrives-twice.md), [a hang when a way narrowed](bugs/narrowed-way-hangs-tcp.md),
and [pools that resumed slowly](bugs/pool-resumes-slowly-after-a-cut.md).

## The options

Only the last was built. The reasons against the others are arguments, and not measurements.

| Option | Why not |
|---|---|
| The path keeps a segment only for quick repairs, and `tcpstate` owns the rest | A quick repair can follow a finished connection too, since a whole exchange takes under 8 ms. And the path would stop absorbing repeats for a paused host, which is what [ended a collapse](one-owner.md). |
| The path notes acknowledgements, and still renumbers | A socket that times out sends no reset, so its request would arrive up to 2 minutes later. The path cannot cut a segment, or give it a present clock. |
| A repeat that leaves replaces its kept copy | Once acknowledgements are noted, it adds nothing for tasks. At a gateway it misses the repeat that took another gateway. |
| The receiver drops a gateway's copy that has no socket | It needs a lookup on the lane for each copy, and a mark that a client without timestamps lacks. |
| **The path notes acknowledgements and resets, and hands old or long segments to `tcpstate`** | Chosen. |

## The design

- The path has a record for each connection of which it keeps a segment. An acknowledgement moves one number in it, so it costs one lookup however much is in flight.
- Where the path used to renumber, it offers the segment to its task's `Resender`. `tcpstate` looks the socket up, and resends under the present header.
- In silence the path hands back one connection a second, and the resend is the probe. If none comes, that connection has ended, and the path hands back all.
  Otherwise 500 dead connections would keep a live one waiting for 500 probes.
- `tcpstate` clocks its resends by their acknowledgements (`pace.go`).
- A gateway has no sockets. It gives up the one segment that could open a connection again, and renumbers the rest.

## What it gained

Each cell is one run, on four crowded cores. The figures for 0.7 are the independent test's.

| | 0.7 | Now |
|---|---|---|
| Requests that came twice after a cut | Up to 147 of 500 | 0 of 3,000 |
| Stall when a way narrows | 120 s | 0.6 to 0.7 s |
| 6,000 connections resume after a cut | 3.5 s | 0.8 s |
| 1,500, at a round trip of 120 ms | 6 to 9 s | 1.0 s |

## What it cost

A server with 1,000 connections was moved by CRIU seven times in each run, in turn with 0.7, on crowded cores. The newer build also had the outlet.
A standby's stall and the rate of busy services were not measured.

| The client's longest wait in a move, ms | 0.7 | Now |
|---|---|---|
| Median of each run | 154; 153; 170 | 159; 175; 162 |
| Worst of each run | 180; 242; 188 | 169; 659; 179 |

The one wait of 659 ms is unexplained.

## Wrong guesses

- Credit was first capped at one round's batch. A distant peer's answers come together, so growth stopped at 1,024 a round trip.
- `tcp-stays-collapsed-after-the-load-falls` failed in three runs of three while 0.7 held in two, and the hand-back seemed to be the cause. On a machine with a load of over 100,
  0.7 then failed twice too, as did builds without the hand-back, so those runs showed nothing. An agent that is congested now leaves a handed-back
  segment to its next round all the same, and starts no round for each.
