# The whole rack, at 0.8

## The questions

[At cef49522](where-the-time-goes.md) all four runs broke the promise of 2 s, three of them because a client's agent collapsed. That is mended on one machine, with one client. Only the full size can answer these.

1. Does the promise of 2 s hold now, when each client reaches 1,100 containers and some machines lose half their time?
2. Is every value of every container right, now that the benchmark checks those with unanswered writes too?
3. What binds the drain before the work on speed, and what after it?

The smallest cluster for that is the same as before: 135 machines and 588 cores. Six machines played `two-sources` first, to try the scripts.
