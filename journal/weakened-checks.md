# Checks that had grown weaker

A review of 0.5's records named eighteen tests that failed by chance, or asked less than they once had. Each verdict here is by a developer who had not made that change.

## Made strict again

| Check | What was wrong | Now |
|---|---|---|
| The audit's files | The check had been removed "for later". | Each program under CRIU again keeps an open log and a file that it renames, and compares them with its memory every 50 ms. |
| A move's extra memory | The limits had risen from 48 and 176 MiB to 64 and 192. | They are 48 and 176. Four runs took 37 to 40 MiB at the source, and 48 to 52 at the target. |
| The record checker | No step of CI ran it. | CI runs a round under the store's faults, with the exact judge, which excuses no restore. |
| Scripts of open bugs | None was in CI, and one that could not set itself up was skipped. | The quick ones are in `guards.txt`, and a failed set-up fails. |
| Scripts of fixed bugs | Half were in no list. | `guards.txt` adds the quick ones. The rest are played by hand; see below. |
| `routers-away-stalls-open-streams` | It needs 28 cores, and was given four. | The runner gives a script the cores that its header asks for. |
| A deadline on a slow link | The script had been changed to avoid its failure. | [The product was fixed](bugs/deadline-assumed-a-fast-link.md), and has `deadline-allows-for-a-slow-link`. |
| The test of long freezes | It could meet a socket that crawls. | It did so in CI, and [one more cause is fixed](bugs/restored-socket-measures-the-freeze.md). |
| A paused stream in the checker | It called the last messages before an error stray, though the manual promises them. | They pass only if the error comes before the task's next tick. |

## As strict as before

| Check | Why |
|---|---|
| An inconclusive audit passes | Only lateness can be doubted. `TestEachCheckCanFail` now judges each lost, repeated, damaged and misdelivered message again with the whole run starved, and each is still broken. |
| The audit calls an overload broken | That is right: the stalls are the product's. The judge stays, and CI gives each audit cores of its own. |
| Rehearsals get new keys | The manual's rehearsal does. The old trigger is `rehearsal-with-the-fleets-keys`, which failed in 0.5 and now holds. |
| Cordons after a restore | The old scripts expected the routers to bring a cordon back. They now do so through their continuous backup, which the scripts restore. Where the routers are lost too, no task is placed until the operator reopens the store, and that is checked. |
| A missed host's task may be `unknown` | The store has not heard from the host, so that is the true answer. `lost` and "not found" still fail. |
| Five deleted scripts of old releases | Each ran a node of 0.3 beside a later one, which the manual rules out. Stored data of 0.3 is still tested. |

## Still weak

| Check | Why |
|---|---|
| DNS in the audit | It accepts a deleted task's address from a router that is cut off. That is the open bug `cut-off-router-names-a-deleted-task`, whose script has no such excuse. A refused handover gives no wrong name, so that pass is sound. |
| The default user | `TestAProgramIsNobodyUnlessItsUserIsNamed` runs it. Moving it live needs `CAP_SYS_RESOURCE`, which the test machines lack. |
| Common set-ups | The test machine has cgroup v1, no running systemd and no SELinux. The manual says that these have not been run. The pods' soak has still not reached its checks for leaks. |
| A CNI ADD on crowded cores | It failed only while other work held its cores, and never in CI. Its limit stays. |

## What playing every script found

The scripts outside CI were played on aa3f1ed0, four at a time on cores that others were using.

| Script | Cause |
|---|---|
| `backup-without-hard-links` | [A bug of the product's](bugs/backup-fails-on-a-bucket.md). |
| `ipv4-datagrams-are-spliced-after-a-loss` | Its verdict was empty. Python's unbuffered `print` is several writes, and the rig read half a line. It now reads only whole ones. |
| Those that restore a backup of 0.3 | Their set-up lacked `--store-id`, which 0.5 made necessary. One also repeated an undated request for ever, which is unknown for ten minutes after a restore. |
| `holds-random-files-and-memory` | It still left out nine operations for bugs that were fixed. |

The record checker had not been run since 0.5. Seed 7 found that a repeated move could name another checkpoint's host, which is fixed.
It also called a drain's plan wrong, since it did not know that [a step stays](bugs/drain-dropped-a-step-too-soon.md) while its task is on the drain's hosts.
Planting errors is not in CI: in one of twelve records `group_overrun` went unnoticed, probably because an update replaced the planted limit before any move.

With seed 8 the checker once reported live peers that were called gone. Each had been deleted, restarted under a backup from before the deletion, and then ended under a later backup that has the deletion.
The store's answer was that of its history, so its judge of restores excuses that order of events, and no other.

**Failed on crowded cores, with no cause proved.** At a load of over 200, `double-move-drops-tcp-bytes`, `excluded-racks-stall-the-store`, `full-window-cannot-be-restored`, `slow-catch-up` and `killed-dump-kills-the-task` ran out of time.
`given-up-host-that-missed-new-keys-runs-on` and `tcp-through-moves` failed to set up. `quiet-watch-after-burst` and `slow-target-holds-up-other-moves` failed, and `mixed-kinds-stall-the-store` saw elections, as it did under 0.5.
Each held when it was played again on freer cores. This kernel has no Multipath TCP, so one script could not be played.
