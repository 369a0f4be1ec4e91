# How many tasks to freeze

## The problem

The release had fixed rules, which [large states](large-states.md) describes. They failed in both directions:

| Work | What the rules did |
|---|---|
| 250 TCP tasks with 4 KiB each | Small states never waited, so each host froze all its tasks at once: a p99 of 1,081 ms, against 117 with five at a time. |
| 40 checkpoints that each need 1 s of one disk | Slow checkpoints overlapped on purpose. None moved in 65 s, and 80 aborted. |
| `bulk-rack`: 256 KiB states on busy hosts | Each copy earned a rest of 16 times its length, and the drain went from 0.7 s to 6. |

The rules knew only about bytes. Freezes are also slowed by cores, disks and locks that the agent cannot see.

## The options

- **Count the cores, or read the kernel's pressure figures.** That misses a remote disk, a mover's lock and the target.
- **Compare each freeze with the quickest, as Vegas does.** Not built. `long-freeze` sleeps for 50 ms to 5 s at random, so an
  ordinary freeze looks fifty times slowed, and fifty of them in series take two minutes.
- **Regress length on the number open.** Not built. While the number rises, long jobs see more company and short ones finish
  first, so independent jobs look contended.
- **Fit a model; chosen.** With room for c jobs, each of n runs at c/n. For 17 values of c, `internal/base/pace` works out what each
  recent job would have taken alone, and scores how alike those times are. Jobs that are still open count as censored, which
  removes the bias above. The limit doubles until some c is clearly likelier than no limit.

## Tuning, on a model

`go test ./internal/base/pace -v` plays queues of jobs against a shared resource. Each cell is the median seed, and then the
98th percentile. Disks give how much slower than alone the mean job was; sleeps give seconds for all fifty.

| Evidence needed; growth; waits while nothing ends | Disk, 1 s each | 0.5 to 1.5 s | 0.05 to 2 s | 10 s each | Sleeps of 0.05 to 5 s | Their worst of 1,500 |
|---|---|---|---|---|---|---|
| 2; twice; doubling (first try) | 1.6, 1.6 | 3.3, 10 | 13, 25 | 11, 11 | 8.6 | 22 in 100 |
| 3; twice; quadrupling | 1.3, 1.3 | 2.6, 6.3 | 11, 19 | 4.1, 5.5 | 10.2, 14.8 | 33 |
| **4; twice; quadrupling** | 1.3, 1.3 | 2.7, 7.2 | 13, 19 | 4.1, 6.3 | 10.1, 14.0 | 21 |
| 4; 2.5 times; quadrupling | 1.6, 1.6 | 3.6, 12 | 19, 23 | 6.0, 6.6 | 8.7, 12.2 | 15 |
| 4; slower growth as evidence gathers | 1.3, 1.3 | 2.0, 5.0 | 7.1, 17 | 3.9, 5.1 | 10.7, 17.6 | 36 |

Nothing won everywhere, and nothing can: until jobs end, a sleep and a wait for a shared disk look the same, and when lengths
vary forty-fold, a few samples cannot tell them apart. The worst seed decided it, since a rack has sixty sources and a false
limit on long freezes takes long to unlearn. The price is that `long-freeze` drains in about twice the release's 6.4 s.

A state's size is a second witness. Scoring time per byte too took the third column from 13 to 2.0 in the median seed.

## What the model does not cover

- **The link.** Its backlog can be seen directly, so nothing freezes while a state waits for it. That was not enough: two tasks
  were let in before either had a state, and each froze twice as long. Freezes now start as far apart as states took to send.
- **Other sources.** We first dropped the rests, and guessed that cheaper copies would make up for it. `large-state` then
  drained in 3.8 s with a p99 of 1,200 to 2,566 ms, where the release took 7 to 10 s with 19 to 62 ms. A source gains nothing
  by freezing fewer than one, so it cannot measure its share of the harm. It now rests when a state goes at under half the best
  rate that it has seen, and for at most 125 ms a megabyte, which leaves `bulk-rack` alone.
- **Preparations.** Unpaced, fifty namespaces for each source took every core for the first half second of a drain. They have a
  limiter of their own.

## On real processes

| Work, on a machine shared with other jobs | Result |
|---|---|
| The 40 checkpoints on one disk | All moved in 45 and 53 s, with no abort and a mean freeze of 1 s. |
| `long-freeze` at a quarter of its size | Drained in 12.8 s. |
| 50 redis servers by CRIU | Drained in 3.3 to 3.8 s, with a p99 of 285 to 441 ms. |

In a traced run of the last, a freeze took 170 to 210 ms even alone, so that machine could not show 100 ms. But the rests, and
not the limit of up to 8, set the drain's length: a core that is busy slows a transfer, and a source takes that for a crowd. Telling
its own dumps from other sources' would shorten that drain.
