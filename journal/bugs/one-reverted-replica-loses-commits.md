# A replica that was reverted with its memory hid commits

**Found by** a reading of the project's own records.

**How it showed.** A and the leader commit while C is down. A's machine is reverted, with its memory, and the leader dies. A and C then served without those commits.

**Cause.** Only a replica that had heard more from A could show the revert, and C had not.

**Fix.** C now shows it by [A's uptime](../reverted-replicas.md), which has the options and the cost.

**Tests.** `TestAReplicaThatLagsShowsAnotherThatItWasReverted` and `reverted-replica-meets-one-that-lags`, which fails on 0.5. A time namespace stands for the revert; no virtual machine was used.
`TestDriftAndOutagesCostNoReplicaItsID` and `TestMachinesThatWerePausedNeedNoVouch` guard against false alarms.

**What stays open, and cannot be cured.** The uptime may not show the revert: the hypervisor sets that clock forward, or the loss is within the second of slack and the drift since C last heard of A.
A and C then have the same bytes, messages and clocks as if A's process had been paused and the leader had died before those commits. There a majority must serve, so it serves here.
The store halts when the old leader, or a router or host that is ahead, is heard. `TestARevertedReplicaMakesNoMajorityWithOneThatLags` is expected to fail.
The same holds if C last ran release 0.5, which kept no uptimes: `reverted-replica-meets-one-that-is-being-upgraded`, from an independent test. Its control, in which the two must serve, gives C the same bytes.

**A second reading,** by someone who did not write the argument, found it sound, with two conditions.

- It assumes that nothing tells a guest of its revert. A hypervisor's generation id would, where there is one, so that would narrow the bug and not end it.
- It assumes that any majority of replicas that have not rebooted must serve. For a C that last ran 0.5, giving that up would be a cure: C could count as rebooted on its first start.
  Then one more crash during any replica's upgrade would stop the store until all three were back, and the script's control would fail. The way out would be a vouch, which loses the same commits. It was not built.

A's wall clock does not help. Whether it was set right after the revert or stayed behind, a step of the clock on a sound machine looks the same.
