# A replica that is reverted with its memory can hide commits (open)

**Found by** a reading of the project's own records.

**How it shows.** A and the leader commit while C is down. A's machine is reverted, with its memory, and the leader is cut off. A and C then serve without those commits.
The store halts when the old leader or a router that is ahead is heard, and that leader's log is kept.

**Cause.** A and C see exactly what they would if A had only been paused and the leader had died before those commits. There a majority must serve.

**What was tried.** Only the simulated case was run; no fix was built. It needs a witness outside the replicas before each confirmation, or the hypervisor's word of a revert.

**Test.** `TestARevertedReplicaMakesNoMajorityWithOneThatLags` is expected to fail.
