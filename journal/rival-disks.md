# One bad disk against a majority

**Problem.** Eras were ordered by their number, which is a clock. A review showed two ways for one disk to get the highest
number without descending from the store's history, and the others then deleted their logs to follow it:

- A store grows from one replica to three, and the first returns with its old disk. It is a majority of the roster on that
  disk, so it founds an era by itself.
- A store is restored under a slow clock, and one disk from before turns up.

## Options

| Option | Verdict |
|---|---|
| Follow only an era that lists me | Built, but not enough. It saves the two good logs, and leaves the bad replica serving, and the store down after a power cut. It does nothing for a restore, where the old disk lists everyone. |
| Put the era in the backup, and start above it | Not built. The old store may have founded eras after the backup, and backups that exist have no era. |
| Count restores in the era's high bits | Not built. An older backup then ranks below a store that was restored twice, under right clocks. |
| Let any majority overrule a later era | Rejected on paper. Two old copies and one good disk recover today with no loss, and would have lost the good one. `TestOneGoodDiskOutranksTwoOldCopiesOfItsOwnHistory` holds that. |
| Keep a chain of ancestors in each snapshot | Not built. It needs a bound, and disks that exist have none. |
| Mark each era with its origin, and let a majority overrule another origin, or a minority of its own members | Built. |

The origin is 20 random bits at the low end of the era's number, so no stored layout changed.

Overruling destroys nothing, but it does turn a disk into an empty one, so it must not fire on late reports. Each report names the
highest era that its sender has heard of. One that does not name the rival may be from before its sender agreed to it, and does
not count. For the same reason no plan is made until every member has heard of the best log.

## What cannot be known

A replica whose disk and configuration both say "alone", after a reboot, is in the same state as a true store of one. Only
another machine can tell them apart. Always waiting for an operator would cost every store of one a vouch at each reboot, and was not built. Instead
it waits for a router, if its disk lists any, and routers say how many replicas they last heard of. A disk that lists no router, or reaches only
routers that have forgotten, has nobody left to ask. Besides, a roster that is no majority of its
`cluster.yaml` founds nothing until all of those are heard. Hearing a majority of them was not enough: spares that had never joined made one up. That costs a store that shrank from three to one an edit of that file.

## What went wrong

The first version took a restored disk that had not yet entered an era for a stranger to those that had. The simulation with
rival disks found it in 1 of 400 runs: one founder, one replica that had only promised, and one old disk made no majority. A
replica's origin is now that of its last promise.

A lone disk that a router stopped from founding had already applied its whole log, and could then never run Raft in that era again. It
said "catching up" for ever. The whole-cluster simulation found it in 1 of 100 runs that change members. It now reloads its snapshot.

A disk from before a restore came back with its snapshot damaged, and its replica rejoined as an empty one but kept the old promise. That later counted as
agreement with a second such disk, and the restore was undone. It showed in 1 of about 3,000 runs with rival disks. A promise now ends with its history.
