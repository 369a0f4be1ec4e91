# Nodes that no datagram could reach were ready, and were given work

**Found by** an independent test of the third release.

**How it showed.** A host behind a firewall, or with another cluster's `keys.yaml`, took tasks that never started (`unreachable-host-looks-ready`). A leader without datagrams kept the lead (`leader-udp-blocked`).
A replica whose disk had been frozen for 7 s was ready, and CNI's STATUS passed when ADD had to fail.

**Cause.** Registration uses TCP, and an idle host and the store never spoke.

**Fix.** Every node learns whether its datagrams pass both ways. One whose do not is not ready, gets no work or hands it over, and is named by `status`. See [the roll call](../roll-call.md#whose-fault-is-a-silence).

**Tests.** `TestAnUnreachableHostIsGivenNoTask`, `TestANodeWhoseDatagramsDoNotPassIsNamedAndGivesUpItsWork`, `TestAFrozenDiskIsReportedWithOrWithoutWork` and `TestCNIFollowsTheSpecification`. Each failed with its bug [put back](../wrong-answers.md).

**What failed.** At first a leader blamed a host whenever any node answered it. With the store cut off from the fleet, the replicas answered each other, and every host became unreachable.
