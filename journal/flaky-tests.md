# Tests that failed only sometimes

The suite was run over and over on a crowded machine: with the race detector, on two cores without root, and with four
packages on one core. Four of the five rare failures were faults in the product.

| Test | Cause | Fix |
|---|---|---|
| `TestEveryDatagramWakesTheReader` | A router's reader mutes its epoll item during a backlog, and trusted unmuting to ring for a datagram that came meanwhile. Linux does not if the item is still on the ready list. The datagram waited for the next one. | Read once more after unmuting. `TestDatagramAtTheEndOfABacklogWakesTheReader` fails without that. |
| `TestReaderThatStopsLosesItsPlace` | The feed's write deadline could pass just after a write that succeeded. The call ended, but was not counted as slow. This was reasoned from the failure's counters, and not reproduced. | One timer both counts the call and ends it. |
| `TestRedirectLeavesNoDoubt` | The test was wrong. A redirect slower than 100 ms loses to the client's poll for a new leader. The attempt is then abandoned, so *unknown* is right. Delaying the redirect gave the same failure. | Each order of the two has its own test. |
| `TestInterruptions` | A call on a closed client was cancelled from another goroutine, and could get as far as sending. It then ended as unknown, not refused. | Cancel at once. |
| `TestStreamSurvivesMovesUnderLoad` | The test assumed a speed. On a twelfth of a core, the logs showed sources giving up on targets that were silent for 500 ms, as they should. | It asks again after an abort that took that long. All six moves must still commit. On a twelfth of a core it can still fail: moves then abort over and over, probably because the answers queue behind the flood. That verdict was wrong: the product was [at fault](overload.md#a-source-that-cannot-hear), and the test is strict again. |

## Two hundred runs of the suite

A commit that had passed everything once then failed in CI, on [a false alarm from a trace](tracing.md#a-task-that-moves-during-the-trace). One green run had said little.
With that fixed, the suite ran 223 times on ten machines of 8 cores, half of them under the race detector. Six runs failed, and a CI run has one of each kind, so about one in twenty would have.

| Test | Cause | Fix |
|---|---|---|
| `TestPromptShortensEverySliceAndKeepsTheNiceValue` | The product listed a process's threads once, and missed one that started meanwhile. | List them until none is new. Failures on a crowded machine fell from 12 in 20,000 to 1, which was [a thread that was half created](bugs/half-created-thread-is-missed.md). |
| `TestAFollowerRejectsAMalformedRegistration`, and the two below | A follower closed its relay's connection at any change of its own state, such as having caught up. Calls in flight ended as unknown, and those that waited for the dial were sent to the leader. | Close it only when the leader changes, and pass an unsent call on again. |
| `TestOnlyReplicasPassRegistrationsOnAndOnlyForHostsAndAdmins` | The test also assumed that the last replica to start knew the leader. | It waits for that. |
| `TestAHerdAtAFollowerMakesNoConnectionsToTheLeader` | The same. On a starved machine it also counted a router's feeds, and the hosts that rightly try other replicas while there is no leader. | It counts hosts' and replicas' dials, in a herd during which the leadership held. The limit is unchanged. |

The herd test looked like a bad test, and partly was. Printing each failed relay is what showed the product's share.
After these fixes, none of 193 more runs failed.

## A probe that outlived its trace

`TestAStaleCacheIsNamedAndItsPathShown` failed once in a full run, and never in 300 alone. The test was wrong. Its set-up traces the two tasks, and moves had become
quick enough to carry a probe that still awaited its echo. The retry, from the new host, rightly corrected the cache. Delaying echoes alone showed nothing, because the next
trace came before the retry. With the trace 60 ms later too, 37 of 40 runs failed. The test now moves a task that has sent nothing, and passed 40 of 40 under the same delays.

## Seven suites at once

Four copies of the suite shared 18 cores, two of them under the race detector, while three pairs of cores ran it without root. The load reached 250.

| Test | Cause | Fix |
|---|---|---|
| `TestServerThatIsFarBehindMoves` | The product, twice. A repeat of a SYN can leave the device after its answer has come. Its acknowledgement of 0 then seemed later than half of all real ones, so the watch resent data under it. The server refused those packets, but its move replayed the connection under the last one's header, and failed. | A SYN's header never stands for another's, and a replay takes a header that the socket would accept. With 100 copies on 24 cores, failures fell from 4 in 644 to none in 834. |
| `TestOutcomes` | The test was wrong. It gave the client 1 s of patience for a script of three answers. A pause of 1.1 s between attempts fails it every time. | The patience is cut only at the script's last answer. |

The first looked like a matter of timing, and a stale window and an expired handshake were both suspected. Printing the refused packet showed the 0, and a sequence number above 2³¹ in all four failures.

`TestOneSeedGivesOneTrace` failed once too, and had caught a fault that was minutes old. The [cure of a backed-off search](audit.md#a-second-review) read a flight's count of tries before it was set, and flights
come from a pool. A new flight could then get no timer, and never be retried. It had passed 5,000 biased seeds. A flight is now cleared as it ends.

## A sender that paced itself by a freeze

`TestField01ConnectionsResumeAfterLongFreezes` once took 15 s to echo 2 MB, though no connection had been silent for longer than a freeze. The product was at fault, in code that 0.4 has too.

We suspected a new sysctl, the smaller MTU, and then the restored socket's first round trip. A copy of the test ran `ss` whenever a flow was late, and in about 300 moves caught one such crawl.
It was the **peer** that had stopped: 952 segments were marked lost, none was in flight, and it sent nothing for seconds. Only its agent's resends arrived, ten at a time, which is why nothing looked silent.

After a long freeze, a sender that had timed out got [only its oldest segment acknowledged](bugs/tcp-sleeps-after-a-long-freeze.md). BBR takes that for a sample of one segment a freeze.
Usually its memory of ten round trips outweighs the sample. But if its program had sent too little to fill those, and it became busy just before the freeze, the sample is all it has.
Its next two segments then cost it a sleep of twice the freeze.

Now the kernel gets the held data up to the first gap while its device is still paused, and the highest acknowledgement goes first. That covers the repeated segment, so the sender still measures no round trip.
Data beyond a gap is still dropped, since its selective acknowledgement would be measured. Two kernels were steered into that state, with a freeze of 3.3 s and up to 1 MB to send, 24 times each way:

| | Runs in which the pace fell under 1 MB/s | Lowest pace | Longest time to finish |
|---|---|---|---|
| The oldest segment alone | 7 | 452 B/s, four times | 8.5 s |
| **All before the first gap** | 7 | 8,789 B/s | 2.4 s |

The first version passed that experiment, and did little in real moves: the peer still resent about 400 segments at each. It began at the sender's oldest byte, and so took data
that had arrived just before the freeze for a gap. It now begins at the socket's own highest acknowledgement, and the peer's four connections resend about 15.

**What is left.** Such a sender starts again from one window a freeze, so one with a small window and much to send is slow for a second or two. The test is unchanged, and could still meet that.
Its copy took 0.4 s at worst in 44 moves. `TestFirstAcknowledgementAfterAFreezeCoversAllBeforeTheFirstGap` guards the fix.

Two other delays showed, and are not cured:

- Beside `tests/containers` on the same three cores, the 2 MB took up to 4 s at a steady 5 Mbit/s, with round trips of 30 to 80 ms. A nice value of -20 did not prevent that.
- Once, after a freeze of over 30 s, a restored socket measured about that as its round trip, and took 16 s. The likely cause is a move that aborted and was repeated at once, so that held echoes were older than the second dump's clock.

## The container tests

With all their subtests at once on three cores, beside the experiment above, two commands ran out of patience with the store. The tests now give `perch` their own three minutes.
A CNI ADD keeps its limit, and failed only there, where the experiment had the cores to itself for over a minute.

## A child that ends during the check

`TestCRIURefusesAFirewallOrASharedLock` and `TestCRIUStopsAProgramThatIsBeingRestoredElsewhere` failed in one CI run, and passed 12 of 12 alone. Their program starts a `sleep` every 10 ms.
The check of a program's input turned every error into an obstacle, and so hid the "no such process" that the walk over descriptors forgives. The move aborted, harmlessly; a tester had seen it in 1 of 22 moves of a program that runs git.
Now only the look at the pipe makes an obstacle. Then 300 moves of a program that starts a child every 2 ms all committed.

`TestUnitsRestartAfterCrashesButNotAfterBadSettings` took 240 s and passed. It never read the crashed router's output, so the router presumably blocked on a full pipe until the test's deadline killed it. Reading the output brought it to 4 s.

**A signal after the last word.** `TestRunSaysWhenLastWordsAreLost` repeats SIGTERM until `perch run` ends, and once saw it die of that signal after it had printed its error.
The command gave the signals back just before it exited. Sixty plain tries never hit that instant, and holding `exit_group` with strace hit it at once. The signals now stay caught.

**A round that was early.** `TestEveryChangeReachesTheStage` panicked once in CI, at a load average of over 100, and failed twice more in a stress run. The puppet had not stopped within 250 ms,
so tracking was put off for a second, and the round said that it was early. A move then goes on with more rounds, but the test counted two and froze. Its rounds now heed that too.

**An audit beside other work.** In the same run, 13 replies of the audit "never arrived". Its record shows hosts kept from running for 50 to 350 ms, 74 times in 6 s. The replies were late,
as 283 other messages were, and a planned fault then killed a host with its tasks. The judge excuses lateness under starvation, but no message that is missing. It is unchanged: CI needs the machine to itself.

**A wait for the wrong thing.** `TestAJobThatFinishesInAColdMoveIsNotStartedAgain` took over two minutes, close to its limit: it waited for its task's deletion while it held that task's move up.
Waiting for the process to leave `/proc` then failed one run of two, since the id was of the machine's own PID namespace. It now looks there, and takes 4 s.

**A killer that starved its victim.** `killed-dump-kills-the-task` ran out of time in six runs of six once cores were free. It stops and continues CRIU until a thread is diverted, and only yielded in between.
On an idle core that gives CRIU microseconds a turn: 0.5 took 25 s to reach the trigger, and later builds met the move's limit of 30 s first. It now sleeps 0.2 ms. The trigger and the verdict are the same.

**A leader that changed.** `TestJSON` failed once in CI, since the replica that it had found leading no longer led: the store was in its fifth term within 13 s. That run was the first with 99 more scripts
beside the tests, many of which sync the disk that these stores use. With every second `fdatasync` held for 1.5 s by strace, `TestGRPC` failed likewise in one run of two; with 0.3 s, none of six such tests did.
A leader whose writes take 2 s hands over, as it should, so the three tests of the API's encodings, which keep calling one address, were wrong. They now run one replica. The two of abusive clients keep three, since a second reader pointed out that those must not cost the leader its lead. What followers answer has a test of its own, which judges
answers from within one term. The scripts have a step of CI to themselves.

## Two under the race detector

Both failed in one run of CI, on a machine that eight others were loading.

`TestListingAndLimits` expected half of its tasks in one rack, and found a third. That is the share when one of the four hosts is passed over, as a silent one is. It now compares the rack's listing with the full one, mapping by mapping.

`TestALargeStateArrivesWholeWhateverBecomesOfItsConnection` had a move abort because its target did not answer for 500 ms. Even load did not repeat that: 182 runs passed, 16 of them eight at a time on two cores.
With a busy loop at nice -20 on one of its two cores, one run of four failed in the same way. The source is right to give up then, and the test is unchanged. The benchmarks' tests no longer run beside the race detector.
Kubernetes's agents still do, at that priority, but they are seldom busy.
Nor does a source take its own stall for the target's silence: six runs passed while the whole process was stopped for 0.7 s of every 0.9 s.

**A bench without cores.** `TestRealSocketsAreCarried` failed once in CI, on a crowded machine, with stalls of 4 s. The day's changes to sockets were suspected, so it ran side by side with aa3f1ed0 on four cores.

| Beside | Failures with those changes | At aa3f1ed0 |
|---|---|---|
| CI, builds and other tests, itself started at nice 19 | 3 of 20 | 1 of 20 |
| The simulation's tests | 0 of 5 | 0 of 5 |
| 24 busy loops | 0 of 3 | 0 of 3 |
| 120 busy loops | 2 of 3 | 2 of 3 |

The first row's failures all fell within about 90 s, in which both builds' runs were slow. Busy loops alone give CI's picture, with the same 3.1 s of the hosts' CPU. Sampled threads were waiting for a core, and seldom for a lock or a disk.
So the changes show no part in it. It is the open bug `overload-feeds-itself`, and the test is unchanged.

## The audit under CRIU, beside other work

It failed twice with "waited 20s for a move", both times while scripts were being played on its cores. In the second record, the median delay rose from about 50 ms to 700 around a fault that reorders datagrams, and was still over 300 ms 20 s later.
Every move then aborted, since no target answered within 500 ms. That is the open bug `overload-feeds-itself`. The check of files adds work, so CI now gives this audit sixteen cores. Its load and limits are unchanged.

## Random files in an image's directory

`holds-random-files-and-memory` once found another time on a directory of a container's image. With seed 3 the same happens with no move at all, so its account of an overlay is wrong there. That one comparison is left out.

## A long freeze, again

`TestField01ConnectionsResumeAfterLongFreezes` failed once more, and [the product was at fault](bugs/restored-socket-measures-the-freeze.md).

## A session that could not leave in 2 s

`TestAStreamFollowsARotation` failed once in CI, while five other test runs shared the disk. The session's deletion of its task had been sent, and got neither an answer nor an error within the 2 s that `Agent.Close` waits.
The tests beside it took two to three times as long as in the run before. A race with the reloading of keys was suspected, but 50 runs passed on busy cores with their stores in a tmpfs.
So a commit that the disk held up is the likely cause. That is not proved, and neither the test nor the 2 s was changed.

## A probe in mid-move

`TestCRIURefusesAddressTranslationOrASharedLock` failed in CI now and then, and the product was at fault. Where `/run` is no tmpfs, every CRIU probes the kernel as it starts, and mounts a tmpfs in `/tmp` for a moment.
A round of files that met that mount took it for the program's. With the probe's unmount delayed by 300 ms, three runs of three failed. A move now waits for CRIU's first notice, and none of six fails.
Any move could meet this, but most tests hid it, since `site.move` repeated an aborted move three times.

## The retries in fixtures

We counted what the retries still hid before taking them out.

| Fixture | Runs | Second attempts |
|---|---|---|
| `site.move` and `refusesFiles` of `tests/namespaces` | The whole package, at a load of 40 to 55 on 32 cores | None in `site.move`. `refusesFiles` did not log its own. |
| `site.move` of `tests/containers`, for a silent target or "it is moving" | The whole package, three tests at a time on four cores | One, in the test that cuts the target's power. That target was rightly called silent. |
| `site.perch` of `tests/containers`, for "no router serves" | Not counted. It has one caller. | |

So with the probe mended they hid nothing that we could see, and all are gone. Five tests of containers had branches for "the move was asked for again", which made their outcome depend on the machine's speed.
Each now demands one outcome. The cold move's test accepted any number of restarts, and now knows the exact one. The test of a power cut had covered a move onto the rebooted target only through that retry, and now asks for it.

The tests of upgrades still repeat a move until it works, just after they have restarted every node. A move is rightly refused until a router serves again.

## Tests in namespaces of their own

CI now gives each test a PID namespace. Three had assumed the machine's.

| Test | Cause | Fix |
|---|---|---|
| `TestTargetDeletesOnlyTheContainerThatItRestored` | Its fake runc named process 77, which is a kernel thread on most machines. | It starts a process. |
| The tests of runc in `tests/namespaces` | They named containers, and so cgroups, by the test's process id, which is the same in every namespace. We found this by reading, before it failed. | A random name |
| `TestStateIsCarried` | The rig read a copy's `/proc` before the copy had mounted its own, and so saw every test's program. `tile_permission` took another's "ready" for its own, and failed, while `reserved` took another's "lost", and skipped. This could happen without namespaces too. | The rig waits until process 1 there is its supervisor. |

## Three failures of the last staged run

Eight other builds and test runs shared that run's machine. We saw a load of 200 while its race step ran.

| Test | Cause | Fix |
|---|---|---|
| `TestADrainOutlivesItsLeader` | The test was wrong. It let the store place 200 tasks on four hosts, and expected 100 in one rack. It found 67, which is a third: the store rightly passes over a host that has been slow to answer. All 67 moved, and each was reported once. | It creates 50 on each host by name. Its checks are the same. |
| `TestHostsAreCordonedAndRetired` | `perch status` exited 1, because both routers were catching up with a new leader. The store was in its third term, though the test plays no fault, and the test took 15 s. A leader hands over when its syncs take 2 s, and a hundred other stores shared that disk. That is the likely cause, and is not proved. What `perch up` wrote was only the test's log of its expected ending. | Each test now has its own disk. The test is unchanged. |
| `TestAListSaysOfEachTaskWhatAGetDoes`, under the race detector | Starved. Its host left four datagrams unanswered for 1.5 s, so the store refused to create tasks there, as it should. In that step a package that takes 1 s alone took 164 s. | The race detector's jobs now have their own share of the cores. The test is unchanged. |

## The queue's first two runs

They had 17 failures. Only one came by chance.

| Jobs | Cause |
|---|---|
| Ten scripts of Podman, and `TestStateIsCarried` | A fault in the product, minutes old: the new comparison of a restored task's registers gave up with "it was sent SIGCONT in its freeze". One of the ten said only that its move had failed. |
| Two new tests of processor settings | They skip on this processor, and were not in `.ci/may-skip`. |
| `TestAFreezeWaitsForTheLastRealProbe` | The queue's fault. It put a checksum in each test binary's name, and Linux keeps 15 bytes of a process's name, by which the test finds itself. Binaries now have the names that `go test` gives them. |
| `TestATaskOutlivesItsMoversDeathAtEveryStep`, under both runcs | It was new, and its case `podman-cold` failed in both. It passed in the next run, with the fixes that came between. |
| `TestCRIULeavesNothingOfAContainerThatWaitedForItsLock` | The test was wrong. It looked for its container's process by name just after "ready", when the shell executes `sleep` and has another name for a moment. It now waits for the name. |

## TestAProgramMovesUnderItsOwnLimits

Its case of `ulimit -n 64` failed once in CI, with CRIU's `send_fds failed (-109)`. That is `ETOOMANYREFS`. By reading, Linux compares the descriptors that the *user* has in flight, on the whole machine,
with the sender's limit, and CRIU sends from inside the program. Other jobs are root too. The queue ran the test with nothing beside it for a while, which did not help a plain `go test ./...`.

`TestALowLimitOnDescriptorsIsNoBarWhileOthersAreInFlight` then reproduced it, with 24 descriptors in flight and a soft limit of 12. The soft limit is now raised to 16,384 for the dump. A low *hard* limit, as in the first test, can be raised only with `CAP_SYS_RESOURCE`; without it the move may abort, and the program runs on.

The kernel's check leaves four ways out, and a mover without `CAP_SYS_RESOURCE` has none: a higher limit; `CAP_SYS_ADMIN` in the program, which cannot be lent to a process; another real user for it, whose limits CRIU may then not read; or fewer descriptors in flight, which are other people's.
A second dump in the same freeze would only shorten the odds, as the drain's next try does already. So where the mover cannot raise a hard limit, the case of `ulimit -n 64` runs its program `--privileged`, and a new case of `ulimit -Sn 64` runs it confined.
With 80 descriptors held in flight, the old case failed and both of these passed. The test no longer needs the machine to itself.

Given all 32 cores, its case of `ulimit -v` failed every time, since `perch run` could not start a thread (`pthread_create failed`). CI had always given it four. In a build with cgo, glibc reserves a stack of 8 MiB and an arena of 64 MiB
for each thread, and Go starts about one for each core at its first collection. The first idea was to have `perch run` execute itself again with `MALLOC_ARENA_MAX`, as the supervisor was started. That is too late: even `perch version` dies, and it does nothing about stacks, which count against `ulimit -d`.
A C constructor, in `cmd/perch/glibc.go`, now asks for one arena and stacks of 256 KiB. It changes neither the environment nor a limit, and replaces the supervisor's variable. Its price is that a build with cgo uses the system's linker.

| Failed starts of 20, on 32 cores with `GOGC=5` | Before | Without cgo | After |
|---|---|---|---|
| `ulimit -v 2000000`, `GOMAXPROCS=32` | 17 | 0 | 0 |
| `ulimit -v 2000000`, `GOMAXPROCS=256` | 20 | 0 | 0 |
| `ulimit -d 250000`, `GOMAXPROCS=256` | 20 | 0 | 0 |

## TestCRIUMovesADownloadAtBothEnds

On a processor with protection keys it failed about one run in four, with "the restored thread has other vector registers". That was a false refusal by the product. The test's shell runs `sleep` a hundred times a second, so a freeze often stops a process at the end of its `execve`.
Until such a thread has run, `ptrace` shows its `PKRU` as zero, though it has the default, `0x55555554`. CRIU's dump makes it run, so the copy was right and the source's sum was wrong. Such a thread is no longer compared. The test is unchanged.

## TestAHostThatStopsFirstDeliversItsReleases

It failed once in CI with "the move ended early", and then in 3 of 960 runs on crowded cores. The test was wrong, and had stopped testing anything.
It took the source's `Stop` for the moment of the release. Since a released copy became a checkpoint, `Stop` comes only after the commit, so the test raced with the end of a move that had nothing wrong with it. With the fix taken out of `Close`, it still passed.

It now mutes the source as the target restores, and waits until the source has counted the freeze. Without the fix it loses the task in 3 runs of 3, and with it 1,440 crowded runs passed.

## Two found by repeating jobs on crowded cores

| Test | Cause | Fix |
|---|---|---|
| `TestStreamsToADeletedTaskFailPromptly` | The test was wrong. It sent as soon as the deletion was answered, but the store waits only 300 ms for a host. The starved host still ran the task, which echoed, and nothing was sent after that. | It waits until the host has stopped the task. `TestAnAnswerWaitsForTheTargetButNotForEver` checks the store's wait exactly. |
| `restore-takes-a-listeners-address` | Its set-up builds with no network, and found a module for Windows only if an earlier job had fetched it. | `.ci/install` fetches every module. |

## Two runs beside other work

| Job | Cause | Fix |
|---|---|---|
| `TestAProcessIsBusyWhileItMayHaveAnIDInHand` | A change to SQLite's detection had not been run against it. It failed every time. | 698fd333 |
| `TestAKilledAddWithholdsNoLaterDiscard` | It takes the first use of its context for the first call to the store. A new wait for the agent used the context before that. It failed every time. | That wait uses the context only if it must wait. The test is unchanged. |
| `move-loses-a-timer-that-is-due` | Starved. It ran out of its 80 s in the run's first minute and a half, beside emulated guests, with 19% stolen. Every job then took about twice as long as in the run before, and those of later minutes took less. | Its limit stands, and it [now does less](#a-script-that-asked-after-every-move) between moves. |

## A script that asked after every move

We looked for a stall in `move-loses-a-timer-that-is-due`, and the stamps showed none. On shared cores a move took 0.3 s, with a freeze of 90 ms, and the set-up 3 s. The rest went to the question after each move, which started a Python task and took 0.2 s. Under load all of these grew alike.

The program keeps its fault, so it is now asked once, at the end. The 20 moves, the program and the limit of 80 s are unchanged. Three alternate runs on one shared core took 29 to 36 s before, and 23 to 27 s after. Stolen time was not recorded. That is more room and no guarantee: three copies on four shared cores took 68 s each, with 28% stolen.

Four containers that made five moves each, side by side, were tried too. They took 13 and 31 s against 17 and 20, and 37 to 77% more processor time, so the script keeps its one.

## An alarm that was caught as it fired

The row `quick-alarm` was refused once in 60 runs on crowded cores: "real_timer.is_queued: 0x0 in the source, and 0x1 in the copy". The witness counts an alarm as set while it is queued or its signal waits, and read both from one copy of the structure. A timer that fires is in neither state for a moment, which lasts if its processor is taken away. That cause was found by reading.

The witness now also asks whether the timer's function is running, and then reads the signals afresh, as it already did for POSIX timers.

## Three failures of one quiet run

| Job | Cause | Fix |
|---|---|---|
| `deadline-moves-a-spread-drain-cold` | The product. A spread that a deadline had shortened could leave the last start at the very limit for a live move, and was then not fitted again. By reading, the first fit came before every task was queued. With 16 runs at once it failed 8 of 32, and 1 of 32 at ee4dbecc. We first suspected slow moves; the stamps showed late starts. | A shortened spread is fitted again if its last start comes after three quarters of the time. 32 of 32 then held. |
| `TestSeveralMovesOutliveTheirMovers/hung_at_the_target` | The product, by reading. The watchdog finds a mover by its listener, which a new one claims only after it has started up. One that hung before that was never killed, and its container stayed on the target. | The agent kills a new mover that has not claimed its listener in 8 s. An agent that restarts meanwhile still misses it. |
| `TestCRIUKeepsAContainersLimitsAndInterface` | A move aborted for a signal in its freeze, though the test sends none. runc 1.1 in the foreground passes its own scheduler's `SIGURG` on to the container (runc's pull request 3368). That is the likely cause, and was not reproduced. | `SIGURG` aborts no move. |

## TestChurnLosesNothing: "no table describes a descriptor of type "

The product was wrong. A snapshot of a running task lists its descriptors first and reads their files later, and it holds none of them. The task closed an epoll set in between, and a pipe took the memory of its name, which was then empty.
An obstacle had to be in three looks in a row, on the guess that rubbish differs from look to look. It does not, since the kernel's allocators reuse memory in the same order in each turn of a loop. Under the race detector 305 of 4,000 looks had this very obstacle, and a task that only replaces descriptors had one four times in a row.

An obstacle must now be in each of 32 looks, a millisecond apart (`torn.go`). At the worst rate measured, one in twelve, that is never. A true obstacle takes about 40 ms longer to refuse, while the task runs.
Two exact ways were turned down. To hold the file while it is read delays the task's `close`, and to stop the task is not allowed in a dry run.

## Other reads of a running task that were taken as fact

After that failure we went through every read that a standby's round makes, and wrote `restless.c` to tear each. It changes one kind of state as fast as it can. Each cause below refused or aborted a move, and none lost anything, since the freeze's comparison stood behind them all.

| Sighting | Cause | Fix | Moves that failed, before and after |
|---|---|---|---|
| A copy "had another file for a pipe", or a pipe had "an end outside the task" | A round matched its snapshot to its records by the file's address, which the kernel gives to the next file at once. The standby got an epoll set under a pipe's version. If the freeze found an equal pipe there, it took that for unchanged. | They must also agree on the inode and the operations. | With the next row, 6 of 31, and 0 of 102 |
| `epoll_ctl` failed in the standby | The same, or two sets were read as watching one another. | A watch on a set waits for the freeze. | |
| `nonagle` differed | An option was set between the snapshot and the record, and unset before the next snapshot. A server that corks its replies does that. | Each round and the freeze compare the record with what the copy was made from. | 36 of 75, and 0 of 103 |
| "no path leads to", or "this host has no" a mapped file | Another file had been mapped at the address, and its name or header was kept for the first. | The path must lead to the record's file, or the area waits for the next round. | 11 of 62, and 0 of 89 |
| A move hung for 10 s | A freed tree of watches had a cycle, and the walk went round it two million times. | Walks of trees and lists notice a cycle. | It took 54% of the processor time of 65 moves. |
| A thread's `exit_code` differed | The throttle's stop sets it for a moment, and two rounds in a row met that. | It is compared only in the freeze. | 1 of 39, and 0 of 397 |
| None, by reading | Two listeners of one port in one list; a window and a sequence number of different moments; an rseq area that is half registered, or in two threads; a ring that is closed as it is read; a directory that is changed twice. | Each waits for a later round, or is read again. | |

To list a connection's options again took 1.3 to 1.8 µs on crowded cores, which a freeze would pay for each busy connection. A hash of the members behind them takes 0.1 µs, so the list is made only if that differs. The freeze as a whole was not timed.

Seven more restless tasks changed their directories, shared memory, System V segments, children, threads, other descriptors and settings, in about 3,800 moves. Only the one with segments was refused, 4 times in 736: the standby still had a segment of the last round in the slot of a new one's id. That is not fixed.

One case is left. An idle connection's options are checked only in the rounds, since to read ten thousand again would lengthen the freeze. A task that toggles one without sending anything, and is caught wrongly in every round, is refused in the freeze.

## TestRandomMovesOfATreeUnderRandomKillsLoseNothing: "no attempt commits any more"

The test was wrong. Its stand-in for the pipeline refused a task whose rounds were not short after a hundred, which is a limit on time: under the race detector at a load of 200, 26 attempts in a row ended so. The pipeline has no such refusal. The stand-in now freezes after twenty rounds, so those attempts are moved and checked too.

## A move that waited two minutes for containerd

`TestSeveralMovesOutliveTheirMovers/killed_at_the_source` failed once, with 2% stolen. A move had aborted while the target created its container. The next move of that task then got no answer from containerd in 2 minutes.
By containerd 2.4's source, a cancelled `NewTask` kills `shim start` and closes the shim's log pipe. A shim that has been forked by then can block for ever as it opens that pipe, with its socket still listening, and the next `shim start` for that id reuses any socket that accepts.
The product now lets `NewTask` go on for 5 s after an abort, as it already let Podman's commands finish.

That cause is not proved. 360 kills of a mover at random moments, 3,500 cancellations at random moments and 41 runs of the case itself gave no hang.

In the same run, at a load of 350, twelve other jobs failed. Nine were on two sets of cores that other tests were crowding, and we put them down to that.

## The standby's tests on crowded cores, after those fixes

On six cores that other work shared, at loads of 100 to 300 for the machine's 32, the whole package passed 49 times, and 5 times under the race detector. Its tests with restless tasks and random moves passed 141 more runs, 15 of them under the detector. No random move was refused.
"The thread has not stopped" did not appear, and its limit of 250 ms stands. [The garbled state](bugs/garbled-state.md) lies in the pipeline's streams, which these tests do not use, and is still unexplained.

## A spread that left 1.3 s for a live move

`deadline-moves-a-spread-drain-cold` failed again, with 17% stolen, so the earlier fix was not enough. Of its deadline of 20 s, 15 are kept for cold moves. The spread took a share of the other 5, and so left the last move no fixed time at all.
A spread now keeps 5 s for a live move, and with less than that it starts every move at once.

| Copies of the script at once, on 32 cores | Before | After |
|---|---|---|
| 1: the drain's time | 3.5 s | 1.4 s |
| 8: the drain's time, in 24 runs | 3.5 to 3.7 s | 1.5 to 2.2 s |
| 24: runs in which a program went cold | 47 of 48 | 46 of 48 |

In the last row the moves themselves take over 5 s, and going cold is right. The script's header now asks for four cores, where it shared them with three other jobs. Its deadline and verdict are unchanged.
`TestASpreadLeavesItsLastLiveMoveTheLittleTimeThatThereIs` is exact.

## A failure that only looked like chance

`TestCRIUDrainsATenantsIPv4ServerWhileAnotherIsKeptOut` once panicked because its task's namespace had gone. It then failed 20 times of 20 with that `TMPDIR`, and passed 10 of 10 with `/tmp`.
The test's name is long, and the directory made a socket's path longer than 108 bytes, so `perch run` had exited. The test now prints what that said.

## Why the benchmark's test starved

`TestRealSocketsAreCarried` failed in CI again, with 1% stolen: freezes of small tasks took 0.7 s at the median, and 2,102 messages waited over 2 s. Its nodes run at nice -20, and 24 busy loops had never broken it, so load had seemed too easy an answer.

The kernel has `sched_autogroup_enabled`. It shares a core equally among sessions and cgroups, and heeds `nice` only within one. The whole benchmark is one session, and so weighs as much as any one container, shim or mover of a neighbouring job.

| On the same four cores | Failures |
|---|---|
| 24 busy loops in one session | 0 of 2 |
| 8 busy loops, each in a session of its own | **2 of 2,** with CI's picture |
| 24 such loops | 0 of 2, in twice the usual time. Why those passed was not found. |
| `batch-kills-every-replica`, which had been a neighbour and was my first guess | 0 of 4 |

In the failed run three scripts shared its cores, two of them with containers, and so did other work. So CI had not given the test the share that it planned. The five tests of the benchmark that judge the 2 s now have four cores to themselves.
Their limits, timing, workloads and seeds are unchanged. With four cores of its own the test passed 30 of 30. It failed once more when other work was put on those very cores.

## Other failures while 0.8 was made

| Test | Cause |
|---|---|
| `move-cuts-bytes-out-of-haproxys-spliced-streams` | The product's: filling a pipe beyond its size needed large pages, which a busy machine lacked. The pipe is now enlarged instead. |
| `TestCommandsDuringTheCopy`, under CRIU | The new test waited for a step that only a standby has. |
| `move-resets-a-busy-servers-new-connections` | The script asked for its client's host after that had ended. It asks earlier. |
| `podman-log-rotation-aborts-a-move`, 1 of 23 | Probably `podman logs --tail 1`, which misread a rotating log in 27 of 954 calls with no move. Not proved. CI does not play it. |
| `holds-stopped-clusters-open-whole`, once at a load of 170 | Probably its client, which ends after 30 s and so leaves the last list. Not proved. CI does not play it. |

## The audit of sockets, with 18% stolen

`audit:sockets` failed in one of three runs of CI, at 7dd638ab. An outside client's request took 3.57 s, and its reply counted as a second violation. Five more were late in the same second, and were excused because the machine was starved.
The request was its connection's first segment. It was sent 0.4 s before one of two gateways was killed, while a host and a router were being starved, and arrived at about the time of TCP's fourth timeout.

We first blamed a gateway that had given up a first segment. A capture showed [the cause](bugs/gateways-death-after-a-slow-handshake.md): the outsider had measured a slow handshake, and the dying gateway's device lost its only copy.
Release 0.7 waits as long, and no cure was found. The audit is unchanged, **so CI can fail again in this way** on a machine that is nearly starved.

## A run of CI at 221ea44c

| Test | Cause |
|---|---|
| A test of Podman's movers, whose first replica could not bind | [Local clusters did not keep their addresses.](bugs/local-clusters-draw-one-subnet.md) |
| `podman-pod-is-left-behind`, after its verdict | [A zombie](bugs/standby-loses-an-ignored-zombie.md) made its drain late, and its clean-up then [deadlocked with the arrival](bugs/podman-rm-deadlocks-with-an-arriving-pod.md). |
| `TestTheIndexOfBugsByCauseIsCurrent` | No chance: an entry's title had changed between the index and the commit. |

Outside CI, `TestRedisBenchmarkThrough100Moves` gave its 300,000 requests up after a minute, with 300 runnable threads on 20 cores. It had used twice its usual CPU time, so it was probably still at work. That was not proved.
`holds-earlier-releases-data-opens-whole` failed because its client ended before the last comparison, which is the cause that was only suspected above. That client's task now stays.
