# Judging a run

A benchmark that its own authors wrote can flatter them in three ways: by leaving out messages, by starting a clock
late, and by excusing too much. The judge was shaped against each.

## Record first, from the schedule

Tasks append fixed 40-byte records to a shared memory mapping, so a record costs no system call and outlives SIGKILL.
The judge derives the whole schedule from the seed and looks for each message in the journals. A message that a task
never sent, because its stream was full or the task was stuck, is therefore a loss and not an absence.

Histograms kept in the tasks were not built. A stall belongs to a move and an excuse to a fault, and a task knows of
neither. Judging afterwards also lets a kept run be judged again when the judge is corrected, which was needed on the
first run with faults. The cost is small: 18 million records take 5 s and 0.6 GB on top of the records, on one core
(`go test ./harness/judge -bench Judge`).

## Where a definition left a choice

| question | chosen | why |
|---|---|---|
| When does a later stream of a group with a lifetime open? | When its first message is due. | Opened at the boundary, it would be ready before the first message, and a lost opening would not show. |
| When is a move committed? | When the last of a majority has synced it. | The answer comes later: by 1 ms in `smoke.yaml`, and by 500 ms for some moves of `ten-racks.yaml` on a busy machine. Resume would not count that time. |
| What ends a resume? | The echo, not the delivery. | It is the later of the two. |
| Is the scenario's freeze taken off a resume? | Yes. | This is the one lenient reading. If the other end is frozen for 5 s by the scenario, no system could resume in 2 s. |
| What does a wholly excused message count as? | No sample. | A zero would pull the percentiles down. |
| Whom does a cut between two named sides excuse? | Only streams with a host on each side. | Otherwise cutting one host from `hosts:all` would excuse the fleet. |
| Had the sender a current entry? | The task records the entry's version with each message. | Working it out from the warm-up cannot see evictions, and excusing every stream while routers are down would hide that warm ones must carry on. |

A task cannot see its own release. A frozen task that never ran again therefore counts as dead if its whole state had
reached a target that was killed. That is wider than "released" by the round trip between the restore and the release.
An entry evicted after its message left is not seen either, which errs the other way.

## Bugs found

| bug | how it was found |
|---|---|
| With all routers dead, a receiver with no entry cannot acknowledge. The messages queued behind its echo were counted as stalled (18 in one run), since the excuse began only at a message's own delivery. | A run with every kind of fault; the journals of four of the streams showed the same sequence. |
| In a drain the harness can hear of a move after the task is frozen, so a stall could have ended before the move's "start". The start is now no later than the freeze. | Reasoning about the order of a drain's events. Real runs confirm it: many stalls show `frozen +0.00`. |
| A single move off a draining host is reported by its caller and by the drain, and read as two commits at one version. | `quorum-loss.yaml` failed with 22 `commit_lost`. |
| A record's checksum skipped the top byte of the identifier. | A test that flips a bit in every byte. |
| The YAML library names the line before a syntax error, or none, and `reboot: null` read as false. The line is now that of the shortest start of the file that fails in the same way. | A table of mistakes with their lines. |

The first run of `hot-task.yaml` had a group called bystanders as its worst, because the hot task happened to start in
the rack that the group sent to. The group now sends anywhere and has a name that promises nothing.
