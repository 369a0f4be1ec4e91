# One measure of overload

**Problem.** Backoff, jam and starvation were three states, each added for one collapse. A dozen places asked for different mixes of them, and repairs would have added more.

| Option | |
|---|---|
| One type with a flag for each state | The same rules under one roof. Not built. |
| Ordered levels | Starvation cut the budget and backoff did not, while backoff had patience and starvation none. No order fitted. |
| One number: the delay that is known | Chosen (`path/delay.go`). |

The three patiences turned out to be one rule. Sixteen times the delay gives 256 ms for late timers, 1 s for a late packet, and 4 s or more for a jam.

| | Three states | One measure |
|---|---|---|
| The [model's](retry-storms.md) six links, seconds until free, eight seeds each | 2 to 8 | 2 to 8 |
| 3,000 biased seeds: the longest wait; seeds that waited 0.5 s | 1.11 s; 812 | 1.02 s; 838 |

**One rule did not survive the merge.** A relayed packet's direct copy had been withheld under starvation, and so now was under any delay. One seed then waited 1.94 s on a dead router. It is withheld only in a jam.

**Overload also sent healthy pairs through routers.** A backed-off host retries only through them, and such a copy came over 125 ms after its original. The receiver concluded that the direct way was cut. Now only a packet that is news counts.

## A hot task's storm

It is not cured. We guessed that needless retransmissions filled the task's thread. But they about equal the packets that its host dropped, so the thread is simply full, and each dropped acknowledgement costs it a second reply.

`hot-task-storm-outlasts-its-moves.yaml` ran four times at once, on six cores each. That machine was slower than the scenario assumes: alone on a faster one, the earlier code stalled for 5 s.

| | Longest stall, s | Retransmissions, thousands |
|---|---|---|
| As it is | 16 to 18 | 310 to 462 |
| A. Streams add six times a known delay to their timer | 15 to 18 | 270 to 292 |
| B. A needless timeout lengthens the next | 15 to 16 | 314 to 347 |
| A, and C: a host's tasks share what they know of a peer | 13 to 16 | 249 to 321 |
| A, C, and a mailbox of 32 MiB | 14 to 16 | 204 to 215 |
| All four | 13 to 14 | 195 to 208 |

None comes near 2 s, and A and B slow the recovery from real losses, so all were dropped. They are in the commit "Try four cures for a hot task's storm". One task is served by one thread, and that is the limit.
[Later counts](bugs/hot-task-storm-outlasts-its-moves.md) showed that the thread is not full, but waits for its core.
