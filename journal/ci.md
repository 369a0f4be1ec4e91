# A CI that can fail, and does not fail by chance

**The problem.** CI played 20 of 483 fault scripts, and no outcome of those could fail it. It skipped every CRIU test, and never ran the audit.
The opposite danger is as real. A first build of this release passed its CI once, failed the next run of the same commit, and was lost with its log. It was built again.

**Which scripts.** With 270 scripts, one chance failure in a thousand would fail a quarter of all runs. So every fixed script was first played four to seven at a time on eight busy cores, up to four times, on different commits.
CI takes those that held every time, took at most 12 s, and print no duration or share of CPU in their verdict. Those that need an old binary, or draw at random, are left out. The rest run with `-scripts all`.

**What runs together.**

| Layout | Result |
|---|---|
| Every step in turn | Tests 433 s, race 132 s, audits 207 s, on a busy machine. With the scripts it would pass 20 minutes. |
| Container tests beside the audits, on the same cores | Tried in the first build. An audit broke its deadlines three times. |
| Tests on one half of the cores and scripts on the other; then each audit on a quarter | Chosen. `tests/namespaces` is mostly serial, so half the cores cost it little. |

**What is not proved.** The audit under CRIU takes about six cores, and its deadlines break on fewer. Its exit code 2, for a starved or incomplete run, is only reported.

**Two faults of the judge.** A second build also passed once and then failed, in the audit under CRIU. This time the record was kept, and it explained an earlier failure too.

| What broke | Cause |
|---|---|
| A connection was refused in the run's first second | Its peer had a namespace, and began to listen 3 ms after the dial. The judge dated a stream from its first message, which a busy sender recorded just after that. A stream now dates from its dial. |
| A task fell silent 2 s before a host lost power, and its streams' end had no excuse | The judge took a moving task's epoch from the event that begins the move, which has none. So no life was ever found to depend on a move's target. Its own tests gave that event an epoch, which hid this. |

The first guess at the second fault was two moves with no step between them. That was wrong, and thirty deaths of hosts were spent on it. Keep the record of every failure.

## One queue

**The problem.** Five stages each waited for their slowest step, and CI took 20 minutes on an idle machine of 32 cores. Beside other work it took 1,657 s. Most cores idled: a script keeps about 0.3 of its four busy,
`tests/namespaces` ran 111 of its tests one after another for 482 s, and `guards.txt` had the whole machine to itself, because its syncs cost other tests' stores their leaders.

`tests/ci` now plans about 1,300 jobs, and `tests/internal/queue` runs them.

| Question | Options | Choice |
|---|---|---|
| How to split `go test ./...` | `go test -run` for each shard links the binary again each time. `go test -c ./...` refuses packages that share a last element, and skips `go test`'s own vet. | `go test -exec` hands each binary to the queue instead of running it. The binary lists its tests, and a job fails unless each of them has a verdict. So no list of tests is kept by hand. |
| Where builds run | A first stage leaves most cores idle, since one build keeps only two to four busy once the libraries are cached. | On all cores under `SCHED_IDLE`, beside the scripts. Linux groups by session, so the session's nice value is lowered too. Audits start only once every build has ended. |
| A job's disk | A tmpfs changes what the tests of files see. An image on the machine's disk still shares its writeback. | ext4 on a loop device over a tmpfs. A job with no work takes about 0.1 s, with its disk. |
| A job's network | Its own namespace, or the machine's | The machine's, as before. Local clusters already take random parts of 127.0.0.0/8, and scripts make their own namespaces. |
| How many jobs share four cores | One, as before, or a fixed number | By the cores that each used when `.ci/times` was recorded: a job counts for 1.5 times that, in half cores, and for at least one. So up to four share a set. The scripts were admitted at up to seven on eight busy cores. |
| How a wide job gets its cores | Waiting until enough are free starves it. A stage for such jobs wastes its tail. | It reserves the sets that will be free soonest, and only jobs that should end before then may use them. |

A set-up that fails must not pass for a script's verdict, since an open bug's script is expected to exit 1. The old runner looked for `unshare:` in the output. Now the namespace's shell writes to a pipe just before it starts the job.

`tests/releases` keeps each release's binary by its commit. Four builds took 73 s on four busy cores, and now take 0.2 s.

**What isolation found.** Three tests had leaned on the machine's PID namespace. They are in [flaky-tests.md](flaky-tests.md#tests-in-namespaces-of-their-own).

### Its first runs

All had the 32 cores nearly to themselves, with Go's cache warm for the libraries.

| Run | Jobs | Time | Failures | What it showed |
|---|---|---|---|---|
| Three slots to a set, with times guessed from the staged run | 1,231 | 728 s | 14 | The race detector's jobs took two to three times their guesses. A job that was overdue counted as ending at any moment, so the sets that were reserved for the audits beside it stood idle. From 250 to 450 s, seven jobs started. |
| Eight slots, measured times, and a quarter more for an overdue job | 1,264 | 839 s | 3 | Until 700 s the slots were 96% full. The rest was one new test, which had no recorded time, started late, and took 333 s to fail. |
| The same, with that test mended and the times recorded again | 1,279 | 742 s | 0 | |

**So the aim of 12 minutes was missed, by 22 s.** Five passes in a row, a run beside busy loops, and whole runs on a fresh machine, on two cores and without root were not tried.

The order has no more to give. The second run's work, in seconds of one set of eight:

| Tests | Audits and the record checker | Scripts | Race detector | Containers' tests with a recent runc | Fuzzing | The rest |
|---|---|---|---|---|---|---|
| 1,289 | 1,262 | 1,450 | 719 | 428 | 180 | 399 |

The jobs themselves used about 13,000 core-seconds, or 400 s of the machine. What is left to try:

- **Smaller shares.** Quarter cores, and 4/3 of a job's use instead of 1.5, should save about a minute. That is arithmetic. It was not merged, since no whole run was left to show that timed tests bear it.
- **The race detector's build first.** At idle priority beside full sets it got 2.5 cores and took 186 s, against 81 s in the first run. Its longest tests then take 180 s more.
- The audits hold 8 or 16 cores and use 2 to 5. We left those alone, since their deadlines have broken on fewer.

Two worries came to nothing. In the first run, up to 24% of the time was stolen for 100 s, and no job failed for that. In samples every 3 s of its last four minutes, at most 17 fanotify descriptors were open, against 128 groups.
A script that names that limit in its output now fails anyway, unless the limit is its subject.

### The other scripts

`.ci/run scripts` plays every script through the same queue. One that is on no list gets a set to itself, since it was never admitted to crowded cores. The step first makes the old stores that three of them restore, which takes 11 minutes.
**It has not been run whole,** so we do not know how long it takes, or which scripts mind their new disks. None has been folded into a table.

## Counting what a move costs

Release 0.6 made a drain of containers three times worse, and no test noticed, since times vary too much to bound. `TestWhatEachMoveOfADrainCosts` drains eight containers of redis under traffic, checks every value, and bounds counts instead.

| For each move | In 26 runs, two at a time on four cores | Limit |
|---|---|---|
| Programs started at the source | 19.9 to 21.9 | 24 |
| Programs started at the target | 11 | 12 |
| BPF programs loaded at the source | 27 | 30 |
| BPF programs loaded at the target | 8 | 9 |
| Copies of the container sent | 1.10 to 1.20 | 1.5 |

The first count was meant not to depend on the clock, and does a little. We have not found which program that is.

The counts come from the records that `perf_event_open` gives a profiler, for each machine's cgroup. `strace` cannot trace what CRIU traces, tracepoints on system calls slow the whole machine, and BPF's own ids are shared with other tests.
What those records cost the benchmark was not measured. The limits are today's costs, so they only keep a move from getting dearer. They miss the look at other processes, which was 0.6's largest cost, and which starts nothing.

A closer packing of jobs, which by arithmetic saves a minute, is commit 3e075b0e. It was taken out again at once, since it has had no whole run. Cherry-pick it to go on.

## Builds first, then the long scripts

A fault script ends itself after 58 s or so. The queue starts the longest jobs first, so the two dozen scripts that take over 20 s always ran in the first minute, beside some 800 to 3,100 CPU-seconds of compiling.
We had thought that `SCHED_IDLE` made that harmless. These are the seconds of two scripts in five runs, with the time stolen in their minute.

| Stolen | `move-loses-a-timer-that-is-due` (limit 80) | `criu-moves-ordinary-programs` (limit 58) |
|---|---|---|
| 5% | 24 | 22 |
| 6% | 33 | 28 |
| 7% | 33 | 27 |
| 11%, beside other work | 44 | 31 |
| 17% | 79, and 82 with the other runc | 49 |

In a sixth run, beside much other work and with 25% stolen, eleven of those scripts ran out of time. Short scripts have run for minutes under as much theft, and none failed.
So the run now has stages: every build, then the long scripts with two cores each, then the rest. No limit has changed. It replaces the orderings of builds and audits.
Raising the limits would have been simpler, but would hide a script that has become slower.

With the stages, a run with nothing beside it passed in 757 s, with 2 to 17% stolen. The builds ended after 44 s. With 17% stolen, the two scripts above took 35 and 27 s, against 79 and 49 s before.
That is one run. The one before the stages took 685 s, so they may cost a minute, and the 12 minutes are missed.
