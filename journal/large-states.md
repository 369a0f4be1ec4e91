# Large states take turns

## The problem

Every drain that had been measured carried 4 KiB a task, or 256 KiB behind freezes long enough to spread the copies out.
Looking for inputs that nothing was tuned to, we changed one thing at a time in a 480-host copy of `rack-drain.yaml`, on 16 cores:

| Change | Worst group's p99, ms |
|---|---|
| States of 64 KB | 4.9 |
| Freezes of 20 to 200 ms | 5.4 |
| 0.5 ms of delay | 8.2 |
| Messages of 32 KB | 4.2 |
| Caches of 200 entries | 2.1 |
| A Zipf exponent of 1.6 | 3.5 |
| Hosts reused at their last commit | 10.4 |
| Hints up to 400 ms late, and hosts killed at their last commit | 134 |
| **States of 4 KB to 2 MB** | **2,377, and the run exited 1** |

The last broke the 2 s promise in the main job. The store starts 2,500 moves a second whatever their size, which was 2.5 GB/s.
Each source froze every task as its target agreed, and sent all their states side by side. So each task stayed frozen for
as long as the whole backlog took. A rack behind one uplink would do the same on real machines.

## Options

The store cannot pace by bytes, because nobody knows a state's size until its task is frozen. So the source decides: it
keeps a task running until the last large copy has ended, and then rests for a multiple of that copy's time.

| Rest, as a multiple of the copy | Worst group's p99, ms | Drained in, s |
|---|---|---|
| No turns | 2,377 | |
| 0 | 223 | 2.0 |
| 3 | 55 | 2.7 |
| 8 | 17 to 44 | 3.1 |
| **16; chosen** | 10.4 and 11.6 | 4.5 |
| 32 | 12.7 and 19 | 7 |

Turns alone left 223 ms, since sixty sources still copied at once and took every core. The rest is what makes a rack back
off: a copy is slow when something shared is busy, so each source slows down without knowing of the others. It is capped
at 250 ms, so that states which take seconds to copy do not leave a link idle for minutes.

On fresh seeds at full size, a busy machine gave 2,544 and 3,411 ms without turns, and 17 and 25 with them. A quiet one was fast enough to do
without: 22 ms in one run, against 8 to 15.

## What had to stay

- **Slow checkpoints still overlap.** A turn that waited for each checkpoint would make fifty freezes of up to 5 s run in
  series. So a turn lasts as long as the last large one did, and the next task may then freeze. `long-freeze.yaml` at 480 hosts drained in
  6.37 s before and 6.39 s after.
- **Small states never wait for each other.** One that proves small ends its turn at once.
- **A dead target costs no freeze.** A move that has waited asks its target again before it freezes the task.
