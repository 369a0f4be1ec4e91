# What the interfaces add to a move

**The question.** How much longer does a move, a dry run or a drain take through the command, the API or `kubectl drain` than the move itself?

All was measured on four shared cores of a machine that lost a quarter of its time, under a load of up to 300. Only the least of each row says much. Nothing was changed as a result.

## The command and the API

A local cluster of two hosts (`perch up --namespaces`), with cc1590cf and then 0.7. The API was called by `curl`, with a new TLS connection each time. Times are in ms, three runs each.

| | An echo task | The same, 0.7 | A program | The same, 0.7 |
|---|---|---|---|---|
| A move, by the API | 29, 35, 16 | 21, 16, 39 | 33, 90, 25 | 213, 109, 106 |
| By the command | 80, 170, 40 | 43, 64, 365 | 138, 73, 78 | 65, 368, 343 |
| A dry run, by the API | 19, 13, 56 | 13, 13, 12 | 281, 73, 18 | 17, 18, 16 |
| By the command | 32, 47, 38 | 31, 31, 45 | 70, 365, 436 | 100, 50, 63 |
| A drain, by the API | 311, 402, 517 | 409, 257, 421 | 1,117, 883, 1,020 | 251, 649, 696 |
| By the command | 910, 448, 458 | 404, 396, 490 | 986, 1,350, 1,362 | 463, 458, 405 |

These hosts have no mover, so a program stays in place and only its network moves. One of 512 MiB took no longer. **Moves that copy memory were not timed through these two interfaces.**

- The command adds about 20 ms, which is its process's start and a new connection. No poll or back-off showed.
- A drain ends 200 to 290 ms after its last move, in both releases, when the host is [safe](../docs/reference/protocols.md#safe-to-switch-off).
- **A drain of programs now starts its first move after 505 to 580 ms, where 0.7 took under 10.** The driver waits for the source's `wire.Room`, and a host whose mover checks no tasks never sends one, so it waits out `roomTimeout` (`driver/briefing.go`). By the code, a host that does check its tasks answers at once. The cure is for a host's report to say that no Room will follow, which changes a sent format.

## `kubectl drain`

`tests/kubernetes/run timing` drains one Redis, chosen by `--pod-selector`, on cc1590cf. Times are in seconds. 0.7 was not run, and both runs reached their time limit before the drain of ten pods ended.

| | Empty | 512 MiB |
|---|---|---|
| `--dry-run=server` | 0.9, 0.6, 1.0 | 1.0, 0.7, 0.7 |
| A drain that does not wait for the old record | 8.2, 6.4 | 12.4 |
| One that waits for the old record | **67.4** | **70.5** |
| With `--skip-wait-for-delete-timeout 1`, under far more load | 29, 18, 25 | 42, 28, 9.3 |

The second and third rows were told apart by their times and the controller's rule. Its logs were lost with the runs, so the 6 s of an empty pod's drain are not explained.

**The worst gap is that minute.** A moved pod's old record stays for a minute, so that its token works. kubectl waits for that record after an eviction that succeeds. The controller answers 404 instead only when a person drains every pod of a cordoned node. A drain with a selector waits, and so does one by a service account.

| Option | Verdict |
|---|---|
| Answer 404 on any cordoned node | An evictor with a limit would not count the move, and would take another pod. That is [a wrong answer that was fixed](bugs/eviction-that-moves-a-pod-counts-as-failed.md). |
| Tell kubectl from such an evictor | An admission request has no user agent, and both may evict by name. |
| Let the record go sooner | The pod's token would stop working before its client has read the new one. |

So it stays, and [the manual](../docs/reference/kubernetes.md#evictions) names the flag that skips it.
