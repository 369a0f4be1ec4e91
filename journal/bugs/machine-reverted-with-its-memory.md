# A machine was reverted with its memory

**Found by** an independent test of reports from the field, on the third release. Copies of the data and runtime directories stood for the revert; no virtual machine was used.

**How it showed.** The replica panicked at every start: "tocommit(11) is out of range". If it met a replica that lagged while the leader was down, the two served without 30 confirmed tasks.
A host that was reverted was ready, and obeyed nothing.

**Cause.** The mark that proves a disk is reverted along with it. So the replica kept an id whose acknowledgements it had lost. A host ignores orders past a gap, and the leader
ignored a count of orders that went back, or ran ahead of its own.

**Fix.** What others remember now shows it.

- A heartbeat's commit index goes only as far as its receiver has acknowledged in that term. One past the log, or in a term that the replica has not saved, makes it draw a fresh id and rejoin.
- Each report repeats the last serial number heard from each peer. A process that runs on from an earlier moment hears a number that it has yet to send, and does the same.
- If two replicas have applied entries of different terms at one index, a majority was made without some commits. Both sides stop serving, and neither gives up its log. Before, the one that knew better
  would have been outvoted. The operator empties the side that is not wanted, and vouches if that was the majority.
- A host that reports more orders than the store has given halts it, as a router that is ahead does. A leader asks some hosts before it answers, after any absence of the store.
- Orders say whether the host has reported all earlier ones. A host that then finds a gap stops its tasks and registers again. Having the leader give the host up was not built: it cannot tell a
  count that went back from replayed datagrams, and the host can.

**What went wrong.** At first the two sides of a fork still exchanged Raft's messages. Each rejected append brought the next, 1.6 million in 9 simulated seconds; the test passed, and only its running time showed it.
They now ignore each other.

**Tests.** `TestAMachineThatIsRevertedWithItsMemoryRejoins`, `TestAProcessThatRunsOnFromAnEarlierMomentRejoins`, `TestTheStoreHaltsWhenAReplicaHasCommitsThatItLost`,
`TestAHostThatHasObeyedOrdersWhichTheStoreLacksHaltsIt`, `TestAHostThatHasForgottenOrdersIsToldAtOnce`, `TestAHostThatHasForgottenOrdersStopsItsTasks`.

**Cost.** Two lists in reports, and a byte in `Orders`.

**What was thought incurable,** until [uptimes](../reverted-replicas.md) told the two runs apart. Take replicas A, B and C. In one run C is down, A and B commit, B is reverted, A stops, and C returns. In another, B was merely paused and A committed nothing. B and C have
the same bytes and hear the same messages in both. The promises require them to serve in the second, so they serve in the first, until something that knows better is heard: A, a router or a host.
The same holds for more than `f` old disks after a reboot. The fork is seen only while one of the two still has the other's last applied index in its log, which is at least 4 MiB of entries.
