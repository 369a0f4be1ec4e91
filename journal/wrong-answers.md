# Tests for the third release's wrong answers

**Problem.** A review of `686155f` listed the ways in which it lost data or gave a wrong answer. Each got a fix and a test, but many of those tests
had never been seen to fail, and most cannot run on that release, whose interfaces differ.

So each fix was taken out again, or its bug put back, one at a time with `go test -overlay`. Every test below then failed. Two had to be
written first: nothing checked the sync of a new directory's parent, or `--check` with a missing move program.

| Fault | Test | Failed when |
|---|---|---|
| **The judge** | | |
| It passed a drain that killed its tasks | `TestAStrikeExcusesNothing`, `TestADrainThatNeverEnds`, `TestTaskLost`, `TestAWastedFreezeIsDelayUnlessAFaultCausedIt` | Each check is removed. It also [fails planted bugs](judging-a-run.md). |
| The audit counted time with no majority | Its [replacement](audit.md#a-test-that-was-wrong) | Not planted: the test itself was wrong. |
| Frozen replicas delayed a registration | `TestFrozenReplicasCostAHostOnlyTheirSilence` | The host pauses after a timeout. |
| **Safe to switch off** | | |
| A drain refilled its rack | `TestARacksCordonCoversHostsThatJoin`, `TestAHostThatJoinsADrainedRackGetsNoTask` | A newcomer gets no cordon. |
| An uncordoned host was called safe | `TestAnUncordonNeverReportsSafe`, `TestALateCallerIsToldWhatIsSafeNow` | An uncordon counts as safe, and old events are repeated. |
| A move's target counted as empty | `TestIncomingTasksCount` | Incoming tasks are left out. |
| A restore reopened a drained rack | `TestARestoreReopensNoCordonedHost` | The census keeps no cordons. |
| **Lost commits** | | |
| One old disk outranked a majority | `TestAnOldDiskThatWasOnceAloneYieldsToTheMajority`, `TestOneOldDiskUndoesNoRestoreWhateverTheClock` | Eras rank by number alone. |
| A lone old disk served | `TestALoneOldDiskWaitsForARoutersWord` | It waits for no router; it ignores a router's count of replicas. |
| An unreadable entry was skipped | `TestAnUnreadableEntryStopsTheReplicaAndIsNamed` | The error is ignored. |
| Replay validated again | `TestReplayDoesNotCheckAgain` | It does. |
| A new directory was not synced | `TestANewDirectoryIsSyncedIntoItsParent` | The sync is removed. |
| A deposed leader answered `TaskHistory` | `TestALeaderWithoutAMajorityDeniesNoTask` | It asks no majority. |
| A drill took the fleet | `TestARestoreDrillLeavesTheLiveClusterAlone` | Routers name no serving store. |
| The same, in an outage | `TestARestoreDrillThatBeginsInAnOutageLeavesTheFleetAlone`, `TestOnlyItsAddressesOrAnOperatorsWordGiveAStoreTheFleet` | Silence is enough. |
| **Lost tasks and connections** | | |
| Moves broke connections that no mover sees | `TestNoConnectionBreaks` | No socket is gathered. |
| The only copy was discarded | `TestAReleaseIsPassedOnBeforeTheSourceGoes`, `TestATaskRunsThoughItsReleaseCannotReachTheTarget` | The store passes no release on. |
| A renamed agent lost its tasks | `TestAgentWithOtherSettingsHarmsNothing` | It registers over live tasks. |
| An agent dropped namespaces that it could not see | `TestAgentKeepsANamespaceThatItCannotSee` | It removes their records. |
| An unreadable record meant "no namespace" | `TestUnreadableRecordAbortsTheMove` | Both checks are removed. With one left, the move still aborts. |
| A clone took a live host's name | `TestACloneDoesNotDisplaceALiveHost`, `TestACloneNeverTakesTheNameOfALiveHost` | The leader does not call the host. |
| The same, under a new leader | `TestANewLeaderKnowsTheClonesOfASilentHost` | The finding is not committed. |
| A move program was killed in mid-step | `TestResumeWaitsForAProgramThatWasTold` | It gets SIGKILL. |
| A restored task of unknown kind could never run | `TestATaskWhoseKindWasLostCanRunAgain` | A restart may name no other kind. |
| **Two copies, or the wrong task** | | |
| A replaced host was never fenced | `TestAHostThatAsksIsFencedWhateverHasChanged` | A host that asks gets no fence. |
| Retired hosts cost for ever | `TestANewLeaderCallsNoRetiredHost`, `TestRetiredHostsAreForgotten`, `TestRetiredHostsDoNotCountAgainstTheLimit` | They are called, kept and counted. |
| ADD took an address that was never issued | `TestCNI` | It does not ask the store. |
| First messages reached two copies | `TestFirstMessageReachesOneCopyOnly` | An opening goes on to the new copy. |
| **False answers** | | |
| A paused caller wrote twice | `TestPausedCallerWritesOnce` | The request's date is ignored. |
| EOF proved nothing | `TestNoEOFForAMessageThatThePeerDropped`, `TestLostResetIsNoAcknowledgement` | EOF does not wait; "no such stream" ends a stream cleanly. |
| "Aborted" of a lost task | `TestAMoveOfATaskThatHasEndedIsLost` | The source's cause is ignored. |
| "Refused" of a write that may commit | `TestRejectionAfterAnAttemptThatMayCommitIsUnknown` | A rejection clears the doubt. |
| Watches missed hosts' changes | `TestEveryChangeOfAHostHasARevision`, `TestAListAndAWatchMirrorTheHosts` | They get no revision. |
| A failed `resume` was hidden | `TestFailedResumeReachesTheCaller` | The error is dropped. |
| Unreachable hosts were ready and took tasks | `TestAnUnreachableHostIsGivenNoTask`, `TestANodeWhoseDatagramsDoNotPassIsNamedAndGivesUpItsWork`, `TestOnlyAHostWhoseDatagramsDoNotPassIsUnready` | Placement and readiness ignore silence. |
| A frozen disk was ready | `TestAFrozenDiskIsReportedWithOrWithoutWork` | It is not reported. |
| STATUS passed when ADD must fail | `TestCNIFollowsTheSpecification` | It ignores a cordon. |
| A late `Census` stopped a host | `TestALateCensusIsIgnoredByTheNextIncarnation` | Any incarnation obeys it. |
| Moves began with no router | `TestNoMoveBeginsWithoutARouter`, `TestADrainTakesItsMovesBackWhenNoRouterServes` | Moves need none. |
| `010`, `1.9` and `"h1 "` were taken | `TestNumbersHaveTheirPlainMeaning`, `TestWholeNumbersAreDecimal`, `TestNewNamesMustBePlain` | The libraries parse numbers; names are not checked. |
| `--check` passed a missing program | `TestCheckFindsWhatWouldStopANodeAndChangesNothing` | It is not looked up. |
| **Holes** | | |
| A host acted on another | `TestAHostActsOnlyOnItselfAndItsTasks` | The caller's address is ignored. |
| A host took a silent one's name | `TestOnlyItsOwnMachineTakesTheNameOfASilentHost` | The machine's secret is ignored. |
| Readers exhausted a leader | `TestReadersUseUpOnlyTheirOwnShare`, `TestCostlyRequestsAreRefusedUndecoded` | They use the writers' share; entries are not counted. |
| A variable made any command delete its arguments | `TestTheJanitorRemovesOnlyWhatItMade` | It does so again. |
