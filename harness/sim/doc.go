// Package sim runs a whole Perch cluster in one goroutine, from one seed. The replicas, routers, host agents
// and streams are the product's own code, exchanging sealed datagrams. The clocks, disks, network and TCP
// connections around them are simulated, and fail.
//
// A run checks every Rule at every step of a storm of random requests and faults. It then ends the faults and
// demands that all open work finish. The same seed always gives the same run.
//
// # What checks each promise
//
// The promises are those of docs/reference/guarantees.md. Tests named without a package are in this one. The simulation
// excuses none of the four cases in which a host does not retry.
//
// Promise 1. A stream survives a move:
//
//   - Every run: the rules Streams and Resumes.
//   - Scripts: TestMoveInterrupted, TestField01NobodyOwnsTheAddressMidMove,
//     TestField02LateTeardownSparesTheReturnedTask, TestField11RetriesDoNotSustainAStampede,
//     TestField13LargePacketsPassASmallMTU, TestMissFindsTheLastLiveRouter, TestOneVerdictFindsTheLastLiveRouter,
//     TestReplyNeedsNoRouter, TestTinyCacheGetsRoundARouterThatIsCutOffFromTheTask,
//     TestRoutersCutFromTheStoreFindATaskWhoseSourceDied, TestTargetOfAStuckMovePassesStalePacketsOn,
//     TestReplaysDoNotHideADeadHost, TestReplaysDoNotHideADeadRouter,
//     TestBackedOffStreamMeetsACutRouterAndThenADeadHost, TestMissGetsPastRoutersThatAnswerOnlyPings,
//     TestLookupNamesTheOpenMoveOfASourceThatReachesNoRouter, TestSourceThatHasReleasedPassesALeadsTwinOn,
//     TestOldHostThatCannotHearIsFoundSilentThoughItKeepsSending,
//     TestSourceThatCannotReachTheTargetNamesItToTheSender, TestStrandedRouterDoesNotOnlyRelayIntoABlackHole.
//   - internal/gotask/stream: TestMessagesArriveOnceAndInOrder, TestCheckpointAtEveryPoint, TestRestartedPeer.
//   - "perch bench": lost, duplicated, reordered, late_resume, stalled; scenarios/routers-cut.yaml.
//
// Promise 2. Traffic never reaches another task:
//
//   - Every run: the rule RightTask.
//   - Scripts: TestField05ReusedHostDeliversToNoStranger.
//   - "perch bench": misdelivered.
//
// Promise 3. A host's versions never go back:
//
//   - Every run: the rules VersionsRise and TrueHints.
//   - Scripts: TestField06NewestVersionWinsInEveryOrder, TestField07VersionGuardAcceptsTheTruth,
//     TestTrapFloorIsSavedBeforeUse, TestTrapAsOfIsNeverRaised.
//   - internal/agent/cache: TestVersionsNeverGoBack.
//   - "perch bench": version_regressed.
//
// Promise 4. A commit is on a majority, and stays:
//
//   - Every run: the rules Majority and CommitsSurvive.
//   - Scripts: TestTrapUnprovenReplicasEarlierVoteIsVoid, TestTrapOldIDKeepsItsSeat, TestTrapOldLogIsKept.
//   - internal/store/replica: TestSimulation, TestField14Amnesia, TestFailingDiskAcknowledgesNothing.
//   - tests/linearizability: TestHistoriesUnderFaults.
//   - tests/e2e: TestField15RestoreFindsTasksWhereTheyRun, TestAVouchThatLosesCommitsRepeatsNothing.
//   - "perch bench": commit_lost, commit_without_majority.
//
// Promise 5. Without a majority, moves are refused and traffic goes on:
//
//   - Every run: the rules RefusalsHold and Resumes.
//   - Scripts: TestTrapRefuseOnlyBeforeProposing, TestMoveInterrupted/majority_is_lost,
//     TestMissesTakeTheStrandedRouterNotTheDeadOne.
//   - tests/e2e: TestRefusedAndUnknownWithoutMajority.
//   - "perch bench": scenarios/quorum-loss.yaml.
//
// The other rules:
//
//   - OneCopy: TestTrapSameIncarnation, TestTrapReleaseIsRecorded, TestTrapRefusalIsRecorded,
//     TestRestartedTargetRestoresNoSecondCopy, TestDeadProcessCannotRegisterOverItsSuccessor,
//     TestAHostThatWasGivenUpStopsItsCopiesWhenItReturns.
//   - Once: TestTheRuleOnceCatchesACopy; in internal/agent, TestAReplayReachesNoTask, TestNoPacketIsAdmittedTwice.
//   - Acknowledged: TestAPausedStreamOutlivesItsSender.
//   - TrueNames: TestNamesChangeHandsInAStorm, TestARouterThatIsCutOffInMidHandoverGivesNoOldName,
//     TestRemovedRoutersComeBackWithoutTheirOldNames.
//   - Isolation and Admission: TestTenantsStayApartInAStorm, TestTheRulesForTenantsCatchALeak,
//     TestAPeeringEndsAtOnceButOnTheHostsThatAreNamed, TestARestoreTakesTenantsAndPeeringsFromTheHosts.
//   - NoLoops: TestTrapStampsStrictlyRise.
//   - Bounded: TestField12FullCacheLosesNothing.
//   - TrulySafe: TestALateCallerIsToldWhatIsSafeNow, TestAHostThatJoinsADrainedRackGetsNoTask.
//   - Progress: TestTrapOutcomeLost, TestMoveInterrupted, TestFloodedHostIsDrained.
//
// # An interrupted move
//
// TestMoveInterrupted strikes just after each message of a move has left. These are the outcomes up to the copy,
// after the target's "restored", after the release, and after the target's report:
//
//   - The source dies: lost; lost; committed; committed.
//   - The target dies: aborted; lost; lost; committed.
//   - Either pauses or is cut off: committed or aborted; committed or aborted; committed; committed.
//   - The leader or the caller dies: committed; committed; committed; committed.
//   - The majority is lost for a while: committed or aborted; committed; committed; committed.
//
// A move whose host has died stays open until that host registers again or is stated to be off, unless the other
// host's word settles it. Silence alone never loses a task.
//
// # Failures known from the field
//
// Tests named TestFieldNN each replay a kind of failure that other systems of this sort have had. go test ./... -run
// TestField runs them.
//
//   - 01: Nobody owns the address in mid-move.
//   - 02: The source's clean-up hits the moved task.
//   - 03: Two machines with one identity.
//   - 04: A write that timed out runs twice.
//   - 05: A reused host delivers to a stranger.
//   - 06: An old delete removes a new entry.
//   - 07: A version check turns the truth away.
//   - 08: A reconnection goes back in time.
//   - 09: A dead feed that looks healthy.
//   - 10: An agent's restart drops traffic.
//   - 11: Retries keep an overload going.
//   - 12: A full table loses updates.
//   - 13: Only large packets are lost.
//   - 14: A replica returns without its memory.
//   - 15: A restore takes versions back.
//   - 16: Replicas diverge unnoticed.
package sim
