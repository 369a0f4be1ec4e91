# One replica is dead, and another reboots

**State: designed and model-checked in part. None of it is built.**

**The problem.** A replica that has rebooted may have an old disk, so it has no vote until it has caught up. With one of three dead, nobody is left to let it back in, and moves stop until an operator vouches.
[The reason](returning-replicas.md) is a run in which B and C commit without A, C dies, and B returns with an old disk. A cannot tell that from a plain reboot of B.

## Options

| Option | Covers | Verdict |
|---|---|---|
| A replica that shuts down hands its log and its vote to one other, for the sole purpose of admitting its successor | Orderly reboots | It needs no witness, but covers no crash, pause or jump of the clock. Not modelled. |
| B promises A, by a lease, to make no majority with C | Reboots shorter than the lease | A reboot takes minutes. If B dies and C returns, the store waits that long, where today it goes on. Safety would rest on clocks. |
| A pin that only all of its members can end | All but the power cut | Safe without witnesses, but if B then dies and C returns, two good replicas wait for ever. |
| **A pin that witnesses can see broken** | The same | Chosen. |
| Every commit waits for all three, or for a witness | The power cut too | A healthy commit costs more. |

## The design

1. When only a bare majority has been present for a while, it commits a **pin**, which names it and some routers, each by its present run.
2. While a log has a pin in any phase, its quorums must have all of the pin's members. So each member's disk has every commit, and at most `f` of those `f + 1` are bad.
3. The phases are *proposed*, *sealed* and *ending*. Each is an entry, added once the one before has been committed. Only a sealed pin may be used.
4. **Use.** The pin's members, rebooted or not, found an era from their best log, if a majority of its witnesses say that it is not broken. They ask once they have given up their ids.
5. **Break.** A majority of replicas that lacks a member, and has not rebooted, first has a majority of the witnesses record that the pin is broken.
6. A witness keeps that in memory alone. One that has restarted is another witness, so none can forget.

The first sketch had a pin of one entry, and a compare-and-set at the witnesses. One entry is wrong at both ends, as the table shows. A plain write and read do, since a majority that could break the pin has a member that has given up its id.

## The model

`tests/models/check tests/models/pin.pml -DTERMS=N -DNAME`, with spin. It has three replicas, two pins, one old or empty disk at a time, any partition, and witnesses that restart. `TERMS` bounds the entries and elections.

| Variant | Terms | Result | States |
|---|---|---|---|
| The design | 4 | No loss, in a whole search | 10 million |
| The design | 6 | No loss, but **the search ran out of its 8 GB** | 65 million |
| `USED`: a pin is never used after a write | 6 | False, as it should be | 2.3 million |
| `UNSEALED`: a proposed pin is used | 6 | Loses a commit | 1.5 million |
| `QUICK_END`: one entry ends a pin | 6 | Loses a commit | 2.3 million |
| `NO_WITNESS` | 6 | Loses a commit | 2.1 million |
| `FORGETFUL`: a restarted witness answers | 6 | Loses a commit | 1.3 million |
| `REVERTED`: a witness goes back with its memory | 6 | Loses a commit | 4.5 million |
| `ANY_MAJORITY` founds an era | 2 | Loses a commit | 22,000 |

**So the design is not yet proved at the depth at which its planted faults show.** The first model spent two terms on each entry, and at five terms it passed even without witnesses. Finish the search at six terms, or more, before building.
The model also lacks five replicas, changes of members, a replica that is reverted with its memory, and an election or a founding that other steps interrupt.

A reverted witness loses a commit only together with an old disk. Quorums of witnesses that meet in two would bear one.

## What no pin can do

**A power cut that one of three does not survive, when all were well.** B and C commit a write, the power fails, C is gone, and B's disk is old. A and B then see just what they would have seen without that write, and no witness was told of it.
So either a healthy commit waits for a third party, or this case waits for an operator (`ANY_MAJORITY`). Five replicas are no cure either: it holds whenever the absent and the bad disks could make a majority.
A death and a reboot that both come before the pin is sealed are the same run.
