# One replica is dead, and another reboots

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
| The design | 6 | No loss, in a whole search that kept only a hash of each state (`-DHC4`, 17 GB, an hour) | 346 million |
| `USED`: a pin is never used after a write | 6 | False, as it should be | 2.3 million |
| `UNSEALED`: a proposed pin is used | 6 | Loses a commit | 1.5 million |
| `QUICK_END`: one entry ends a pin | 6 | Loses a commit | 2.3 million |
| `NO_WITNESS` | 6 | Loses a commit | 2.1 million |
| `FORGETFUL`: a restarted witness answers | 6 | Loses a commit | 1.3 million |
| `REVERTED`: a witness goes back with its memory | 6 | Loses a commit | 4.5 million |
| `ANY_MAJORITY` founds an era | 2 | Loses a commit | 22,000 |

A search that keeps hashes can miss a state, though rarely. One that kept the states ran out of its 8 GB at six terms. The first model spent two terms on each entry, and at five terms it passed even without witnesses. 
The model also lacks five replicas, changes of members, a replica that is reverted with its memory, and an election or a founding that other steps interrupt.

A reverted witness loses a commit only together with an old disk. Quorums of witnesses that meet in two bear one, and [now do](bugs/reverted-witness-loses-a-commit.md) where there are three or more.

## How it was built

| Way to make quorums have all of the members | Verdict |
|---|---|
| Give the absent seats to ids that nobody has, by Raft's own changes of members | It needs no new entry, and is the same for five. But breaking it is then a new era, and a replica that was only cut off must rejoin. On paper only. |
| Every holder ignores outsiders, as first designed | A member that lags would ignore a rightful leader. On paper only. |
| **Only whoever counts applies the rule** | Chosen. Raft elects nobody who lacks a committed pin, so voters need no rule. It is one test on each answer, and can only lose messages, so it cannot harm Raft's own safety. |

We tried again to do without witnesses, by letting one member alone break a pin. That member then is the witness: it covers the other's reboot and death, and neither of its own. So half of the cases get better, and half worse.

Half of the witnesses can break a pin, and over half must answer for its use. With two routers, the store so keeps going wherever it did before as long as one runs.
A router that shares a machine with a member reboots with it. So others are preferred, and a cluster that has only such routers gains nothing. Hosts could be witnesses there; that is not built.

A witness keeps one number, the highest broken pin, so it needs no list. A pin that ends by its entries is broken at the witnesses too, which also covers a second old disk.

### What went wrong

| Mistake | What showed it |
|---|---|
| A leader ended the pin as soon as a member came back under a fresh id, since those in reach no longer matched it. The entry never committed, but the pin was no longer sealed, just when it was needed. | The first scripted test, in 5 cases of 12 |
| A leader that had just started took itself for unsure who ran, and so ended the pin, and made another half a second later. | Real processes that rebooted twice in that time, in 1 run of 52 |
| The simulation caught no planted bug in 160 seeds. | Its routers remembered revisions, which hid the losses, and chance rarely brought back the right majority with the right disk. It now goes back to earlier moments on purpose. |

### Planted bugs

| Rule removed | Seeds that lost a commit, of about 300 | Scripted test |
|---|---|---|
| Only members' answers count | 2 | `TestABrokenPinIsNeverUsed` |
| A break waits for the witnesses | 2 | The same |
| A restarted witness is another | 3 | The same |
| Two entries end a pin | 1 | The same |
| All of the members must be present | 1 | `TestAPinIsUsedOnlyByAllOfItsMembers` |
| Only a sealed pin is used | None | `TestAProposedPinIsNeverUsed` |
| Answers must be later than the stop | None | `TestAnswersFromBeforeABreakFoundNoEra` |
| An outsider counts nobody | None | `TestAReplicaOutsideAPinLeadsNobody` |
| A snapshot has the pin | None | `TestASnapshotKeepsThePin` |

So a seed is a weak test of these rules, and the scripted tests are the guard. The design itself passed 5,000 seeds, and 2,000 before its last fix.

### What it gains and costs

On real processes and three busy cores, with one replica dead, a task was created this long after the last start. Before, each case waited for an operator.

| Fault | 9 runs |
|---|---|
| One reboots | 0.7 to 1.2 s |
| One's uptime jumps by 2 s | 0.5 to 0.9 s |
| Both reboot, one with an old disk | 0.4 to 0.9 s |

A healthy store sends nothing more. There is one new wait: a member dies, an outsider returns, and over half of the witnesses are gone too. A vouch ends that, and loses nothing unless they were only cut off, and a member later has an old disk.

`one-dead-and-one-rebooted` and `one-dead-and-one-clock-that-jumps` still fail, since their second fault follows the first within half a second, before there is a pin.

## When every router has died

Moves are refused, since they would stall connections. One fresh router at a new address is enough for them to go on, with no other step (`holds-moves-resume-with-one-fresh-router`). Nothing had to be built.

## What no pin can do

**A power cut that one of three does not survive, when all were well.** B and C commit a write, the power fails, C is gone, and B's disk is old. A and B then see just what they would have seen without that write, and no witness was told of it.
So either a healthy commit waits for a third party, or this case waits for an operator (`ANY_MAJORITY`). Five replicas are no cure either: it holds whenever the absent and the bad disks could make a majority.
A death and a reboot that both come before the pin is sealed are the same run.
