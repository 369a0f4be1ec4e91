# Independent tests of 0.5 and of its fixes

Each tester was a model that had not written the code. It had the promises and the known bugs, and showed each find on unchanged programs, by a script with a control.
The scripts are in `tests/faults/testdata`. The machine was loaded throughout, so none of these judged the 2 s.

| Part | Commit | Found | What held |
|---|---|---|---|
| The core and its clients, by a record of requests | 074c047f | 5, none of lost data | About 130,000 requests and 780,000 messages under 730 faults; 164,000 synced writes under CRIU |
| Programs and containers | 074c047f | 24, of which 4 lose data | No wrong byte in about 300 moves of a program that does random things to its files and memory |
| The operator's tools | 074c047f | 20, of which 3 lose data | 55 restores, vouches and revocations in mid-move; settings as people save them |
| The fixes to pods | b70f2c56 | 4, of which 2 are regressions, and a loss that was later reproduced | Images' volumes, `subPathExpr`, a large environment |
| The fixes to the store and keys | b70f2c56 | 10, of which 9 are regressions | Replicas of 0.5 and 0.6 agreed through one long run |
| The fixes to files and room | b70f2c56 | 7, of which 6 are regressions | Busy files through six moves, three of them with 0.5 |
| The fixes to a process's state | ae8e8f1d | 10, of which 8 are regressions | 112 moves of busy shells, Node, a JVM, Go and Python |
| The fixes to sockets and names | ae8e8f1d | 4, of which 3 are regressions | Only five cases were run |
| The fixes to runtimes | 6c97b2f1 | 10, of which 3 are regressions and 1 loses data | About 140 cold moves, with cancels and killed agents |

**Every group of fixes broke something that its own tests passed.** Most regressions were refusals of something ordinary. The scripts of the old bugs could not show those, since they accept a refusal.

**Not yet tested independently:** the mends of those regressions; a killed dump; full disks, power cuts and racing claims under the new receiver; UDP to Services; floods, fragments and shifted ports.
The record has not been checked against the promises of upgrades, monitoring, security, runtimes, Kubernetes or IPv4.

**Changed tests.** The testers read each test that the first fixes had changed. Three are weaker, since they no longer move an open SQLite database; [that bug](bugs/sqlite-does-not-know-its-copy.md) is listed, with tests of its own.
`TestRouteToOutsideIsAddedLateAndYieldsToAnother` has a narrower trigger, and the set-up of `preempted-twin-kills-its-pod` checks a little less. Three narrowed tests of borrowed files got their cases back.
A second reader then checked the tests that the mends had changed. Three had lost a check, which each has again: a finished job's deletion, an unprobed twin's readiness, and neighbours with no volume.
`killed-dump-kills-the-task` is as strict as before, but would still take a move's timeout for its kill.
