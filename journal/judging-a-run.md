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

## A lost commit that was not lost

`quorum-loss.yaml` with seed 707 once failed with one `commit_lost`: "a later move of the task was committed at no
higher version". Its history was not kept. A scenario of 16 hosts, with 60 single moves a second of the draining rack's
tasks across a majority outage, gave 13 with the same words in one of three runs on an overloaded machine. The first, in
seconds on the run's clock:

| move | id, version | frozen (host's journal) | saved by a majority (replicas' journals) | "asked" | answered |
|---|---|---|---|---|---|
| the drain's, host 4 to 2 | 3162, 3430 | 8.523 | 8.725 | 9.297 | 9.448 |
| a caller's, host 2 to 15 | 3531, 3631 | 8.759 | 8.806 | 2.252 | 9.292 |

All five replicas saved both, in that order, and the final table has version 3631. The store was right. A drain's move
is "asked" when the harness hears of it, and the judge corrects that to the freeze. But it looked only at freezes after
those of moves asked for earlier, and the caller had been waiting since the outage. So the drain's move kept its late
start and seemed to follow the caller's. Its stalls were measured from that late start too.

The comparison is unchanged; the start is now found. Such a move takes an earlier freeze only if the hosts saw the task
make that very trip, no other commit accounts for the trip, and a majority had saved the commit before the task's next
freeze. A check that needs no clock was added: no commit of a task may fall between another's begin and commit. Judged
again, the kept run has no violation. `TestADrainsMoveHeardOfLate` has two sound histories, which the old judge fails,
and ten broken ones, which both judges catch with the same counts.

Two simpler ways were not built. Leaving drain moves out of the comparison would miss a commit that one of them undid.
Ordering by the replicas' saves alone would too: a save names only the move's id, and a store that has gone back in time
uses ids again.

The first guess was that the client's back-off delayed the events by seconds. No sign of that was found: a change of leader ends the
wait, and in a traced run the drain was asked for again 2 ms after the first replica named the new leader. In the
small failing run the stream had been delivering since 8.171, and no event was as much as 1 s behind its commit. The store
holds news of a commit until the target and the routers have it, for up to 300 and 500 ms. A drain's events go out in
order, so one held commit holds all that follow, while a caller's answer waits only for its own. That is left as it is.

Events that are seconds late were traced afterwards, in three runs with a 5 s outage. The latest came 6.3 s after it was applied, and none of that
was lost after the outage: the first page reached the client 28 to 66 ms after the new leader led. Only a leader sends events, so those that commit
just before the majority dies wait for its return.

`quorum-loss.yaml` itself then showed the same fault, with seed 703 on a machine at a load of about 300: the old judge
finds 7 lost commits in that history and the new one none. There the drain's first commit was heard of 7.7 s after a
caller's, while the starved store went through seven leaders. The client was not traced in that run, so its share of
that delay is not known. The run fails on stalls under either judge.

## The judge passed a drain that killed its tasks

A bug was planted that made a drain move nothing and call every host safe. The harness killed the rack, and the judge
said that every promise held: a task on a killed host had "died", which excused its streams and its missing move. The
stall even improved, since the slow tasks gave no samples. Four things were wrong, and they share a cause. The judge
looked only at what moved or had a stream, and took any death for a fault.

- A strike by `then:` is now a kind of fault of its own, which excuses nothing.
- The whole table is read at the end and compared with where each task says that it runs (`task_lost`). Reading only the
  moved tasks was cheaper, but most tasks neither move nor have a stream.
- A drain that never ends and a `migrate` that commits nothing are `unfinished`. A host whose task a `kill` ended is
  excused, because the harness never states that it is off.
- Only the freeze of a move that commits, or that a fault aborts, is taken off. Five wasted freezes of 1 s had been
  reported as a stall of 13 ms. The judge cannot know why a move aborted, so it asks whether a fault touched its source,
  its target or the servers. Blaming any fault in force would let one dead follower excuse a whole run.

`falsely_safe` was added too. With `then: keep` nothing dies, so a false "safe" showed only if the task never left.

Bugs planted one at a time in a copy of 686155f, on 16 hosts and 800 tasks. Each scenario passes with no bug.

| Planted bug | Scenario | Before | Now |
|---|---|---|---|
| A drain moves nothing and calls every host safe | drain, `then: kill` | exit 0 | `task_lost` 200, `unfinished` 200, `falsely_safe` 4, `lost` 67,554 |
| The same | drain, `then: keep` | not run | `unfinished` 200, `falsely_safe` 4 |
| A drain leaves one task on each host | drain | exit 0 | `task_lost` 4, `unfinished` 4, `falsely_safe` 4, `lost` 2,965 |
| No host is ever called safe | drain | exit 0 | `unfinished` 1 |
| Every move loses its task | `migrate`, tasks without streams | exit 0 | `task_lost` 80, `unfinished` 1 |
| Every move is refused | the same | exit 0 | `unfinished` 1 |
| The log skips its sync | the store loses power | caught | `commit_lost` 187, `commit_without_majority` 187 |
| The cache takes older versions | `double-move.yaml` | caught | `version_regressed` 4,800 |
| Packets for a frozen task are dropped | drain | p99 204 ms | No promise breaks; the p99 goes from 8 to 154 ms. |
| Request ids are forgotten | moves and churn while the leader dies | by a side effect | Exit 0 at first, so `unasked_task` was added: 5. |
| Reads skip ReadIndex | drain | exit 0 | Exit 0. It makes no reads to check; the audit does. |
| `fdatasync` itself does nothing | the store loses power | exit 0 | Exit 0. Lost writes are modelled above that call. |
