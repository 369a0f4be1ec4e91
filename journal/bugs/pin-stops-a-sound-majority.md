# A pin stops a sound majority (open)

**Found by** an independent test of the store's [pins](../pinned-majority.md), in 0.7.

**How it showed.** One replica was away for 2 s, so the others pinned themselves. One of those then died as the routers restarted, or had a full disk after a power cut. The two sound replicas waited for a vouch, where 0.6 had served.

**Cause.** To go on without a member, half of the witnesses must record that the pin is broken. A witness is one process, and its successor did not count.

## A cure that was undone

5da62e46 has it. The record's only purpose is that the witness never again calls the pin whole. A process that has ended cannot do so either. So another process at a witness's address now counts towards a break, though never towards the pin's use.
Its answer must be to a question that was sent once the replica had the pin, or it could be a late one from the witness's predecessor. So the nonce changes with each pin.

The counts are as before, for any number of replicas: those that break a pin and those that allow its use still have witnesses in common, and an ended one allows nothing.
A router that is reverted to its ended process is one that [forgets](reverted-witness-loses-a-commit.md).

| Check | Result |
|---|---|
| The model with this rule, four terms, a whole search | No loss, in 10 million states |
| The same at six terms, in a partial search (`-DBITSTATE`) | No loss, in 35 million states. `NO_WITNESS` loses a commit after 2 million. |
| `TestSimulationWithPins`, with three to five replicas | No loss, in 800 seeds |

**Cost.** None, and no format changes. A replica of 0.7 keeps its own rule.

**Why it was undone.** An independent test lost a confirmed task by it (`replaced-router-returns-and-revives-a-broken-pin`). Another process at a witness's address proves that the witness has ended only if both are on one machine.
A spare had been given a cut-off router's address, and the first router later came back. The model made the same assumption, so it could not find that.

**Left to try.** Count a successor only if it shows the witness's own boot, or names it from the data directory whose lock it holds. A clone of that directory must not pass.

**Its tests** were `returning-replica-waits-for-a-dead-ones-router`, `power-cut-with-a-pin-waits-for-a-full-disk`, `TestRestartedWitnessesStopNoSoundMajority` and `TestLateAnswersOfEarlierRoutersBreakNoPin`.
Two older tests had restarted the routers in order to leave a pin unbroken. That commit had them cut off instead.

## What has no safe cure

**Most of the pin's routers are silent too,** or have come back at other addresses. A and B are pinned, B falls silent with the routers, and C returns. Suppose that A and C commit.
B and the routers may only have been cut off. If A then reboots with its disk from before that, and reaches B and the routers but not C, all that they have is as if A had merely rebooted.
That is the case for which the pin exists, so they found an era, without the commit. One of the two must wait.

**A clock jumps as the third dies,** before there is a pin (`one-dead-and-one-clock-that-jumps`). The pin has no part in that. The other replica seems to have lost time, just as if it had been [reverted](../reverted-replicas.md),
so this is [one dead and one rebooted](one-dead-and-one-rebooted.md). On a slow machine the pin is sealed first, and the script holds.
