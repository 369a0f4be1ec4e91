# Running beside only the last release

**Problem.** 0.6 ran beside 0.4 and 0.5, and moved programs whose supervisors were theirs. That took about 900 lines of audits, 61 tests of the cluster version and
49 scripts, and was the cause of 10 of the 78 open bugs. One of those, the first move of a program that 0.5 started, was a dozen ways to lose data that no agent can see from outside.

**Decision.** 0.7 runs beside 0.6 alone. Stored data of every release still opens.

## How a stopped store of an earlier release comes up

| Option | Outcome |
|---|---|
| Serve at the old version, until `perch upgrade finish` | Keeps every test of the version, which is the debt. |
| A leader that first proposes `RaiseVersion`, and does nothing until it commits | A third state of the leader, beside recovery and serving. |
| **The leader writes every entry in edition 4 or later** | Chosen. Applying an entry enters its edition, so the first one raises the version. 0.4 brought 0.3's stores up in the same way. An idle leader writes an empty entry. |

Raising `version.Oldest` alone was wrong in three places, because "the oldest release that runs beside us" had also stood for "the first edition that is written":

1. `RaiseVersion.apply` checked its argument against it, so a stored entry that raised the version to 0.5 was refused on replay, and the digests parted. A review had foreseen this one.
2. Outcomes are hashed in the layouts of the cluster version. Those must follow the log, and not the build.
3. So must the feed's version, which is in the snapshot.

There were recorded histories only for editions 1 and 2, and none of them raised the version. Histories of editions 3 and 4 were recorded first, by 9303c322 and 03d60170,
from the property test's random commands: four of 900 entries each, of which one passes through every raise. They do not draw the commands of keys, tenants or restores.

## How a running one is refused

A replica cannot tell from its disk whether its cluster is stopped. If its state is from before 0.6, or empty, it asks the other replicas for their status before it listens, for at most 1 s.
It exits if a *leader* names an older version. A follower's word would not do, since it may be catching up from an old disk. A healthy replica's start is unchanged.

Hosts matter more, since they no longer leave out what 0.5 cannot read. One that registers exits. One that carries on from saved state ignores orders of an older version, and logs why.
Exiting there was rejected: it would cut its tasks off, and on the word of one datagram.

Routers have no check. Without the special cases for 0.4 they are only more careful.

## A wrong guess

I expected no script of stored data to notice. One starts new replicas on 0.5's disks while 0.5's hosts run on, and compares every list. A paused drain then said that its host "does not answer",
which was untrue: the host answered, and was ignored for its release. A drain now names that cause, and after its own pause.

## Kept

- The router's ignored `--runtime-dir`. Settings that work under 0.6 must start 0.7.
- Giving containerd's snapshots back when an agent exits in a cold move. It was written for going back to 0.5, but it also lets the container's owner start it.

## 0.8 runs beside 0.7 alone

The same steps were taken again. Histories of edition 5 were recorded first, by cef49522's rules. A program whose supervisor is of 0.6 is now refused every move, so the three files that made up for that supervisor from outside are gone.
The scripts that mixed in 0.6 are aimed at 0.7.

These bugs ended so, **without a fix**. Each needs a running node or program of 0.6:

| Bug | What it was |
|---|---|
| `move-from-0-6-swells-forked-workers` | Forked workers that left such a host each got a copy of what they shared. |
| `move-with-0-6-keeps-its-losses` | A target copied a shared disk onto itself, and a source lost mapped writes and changed exit codes. |
| `read-only-bind-stays-writable` | A second read-only bind became writable on such a target. |
| `upgrade-restarts-pods` | Pods failed their liveness probes while a node of 0.6 pulled the new image. |
| `host-of-0-6-drops-a-programs-max-stall` | Such a host dropped the limit from a program's recipe. |
| `dry-run-in-mid-upgrade-ignores-max-stall` | Below cluster version 0.7, a dry run ignored a limit for which the drain was refused. |

The branches for a target of 0.6 went later, from twelve files of the movers and from the limit on freezes. A stream's entry without a checksum is now an error. Three tests of those branches went with them.
The dumping of shared pages, which one of those also played, keeps its rows in the tests of families.
