# A key stage that was run too early locked the operator out

**Found by** an independent test of suspected faults in restores, vouches and keys.

**Symptom.** `keys retire` ran before the promoted files had reached the nodes. It exited 0 and erased the only key of the authority
that they all used. No command could reach the cluster, and the nodes refused the files as a skipped stage (`retire-too-early-locks-out`).

**Cause.** Each stage looked only at the directory, and overwrote the stage that the nodes still needed.

**Fix.** `promote` and `retire` first do what `keys check` does, and change nothing unless every node has the stage before. A repeat
asks nobody. Keeping the earlier stage's files would have made the slip recoverable, but `retire` exists to destroy those secrets.

**Test.** `TestAStageWaitsForTheNodesToHaveTheLast`. The script's early `retire` is now refused.

**Cost.** A machine that holds `ca.key` and cannot reach the fleet needs `--force`.
