# A running majority that elects nobody

**Found by** a review of the documents against the requirements, on the third release.

**How it showed.** A leader's death in a change of members could leave no leader. With three replicas, one dead and one that had merely rebooted stop the store.

**The change of members** had been [mended](../members-and-keys.md) already. `TestTheLeaderMayDieAtAnyStepOfAChange` guards it, and passes on 4,000 seeds. Until a change is answered, an election
needs a majority of the old members as well as of the new, or the two sets could each elect a leader.

**One dead and one rebooted cannot be cured if they come together.** With a second between them, [a pin](../pinned-majority.md) now cures it. Take replicas A, B and C, of which A is dead, B has rebooted, and C runs on. In one run B's disk is sound. In another, C was cut off, A and B committed
something, and B came back with a copy of its disk from before that. That is one bad disk, which the promises allow. B and C have the same bytes and hear the same messages in both runs, even if C was the
leader, since it cannot tell a silent A and B from a cut. If they served in the first run they would serve in the second, without a confirmed commit. Routers do not help: the caller may have been answered before any heard of it.

So the store waits, and says for what. Starting an empty replica at A's address leaves two disks to go by, and the store then starts by itself; so does a vouch. Five replicas bear one dead and one rebooted with no operator.

**Where exactly.** With `2f + 1` replicas, a commit is hidden if each of its `f + 1` holders is absent or has an old disk. Any rebooted disk may be old, up to `f` of them. So with anyone absent, the rest may serve just when the absent and the rebooted
together are at most `f`, and that is the rule. A replica whose disk is [full](founder-without-room.md) can still show its log, and is not absent. One whose clock is past the certificates' end is: it could talk to the others only by accepting certificates that
have expired, as far as it knows. With an even number of replicas, one more could be absent. That was not built, since such a store is usually in the middle of a change, and the margin also covers a second old disk.

**Tests.** `TestField14Amnesia` plays the second run, and `TestTrapUnprovenVoteIsVoid` its like for a vote.

**A second reading** of this argument, by someone who did not write it, found it sound for the replicas alone. "Routers do not help" is true of routers as they are. Routers that had to confirm each commit could clear B's log,
but then a replica and the routers dying together would stop the store: had A and B gone on committing there, B, C and the routers could later see just what they see here. So one wait or the other remains.

**A third reading** checked the count. With one replica absent, and `f + 1` absent or rebooted, some `f + 1` holders include at most `f` old disks, so the rule is tight for an odd number.
A note of a clean shutdown proves nothing, since an old copy has one too. Only a counter that cannot go back with the disk, as in a TPM, could clear B, and it would have to rise with every acknowledgement.
The case of a paused virtual machine is a choice, and no necessity: it is the price of [telling a reverted one](../reverted-replicas.md), and a commit's safety comes first.

**A full disk that had not rebooted** also counted as absent, and is mended. Such a replica may promise in memory only once its id can never return, so it must give up its proof first.
Doing so at every start would stop a store that freeing the disk mends, and disks tend to fill together. So it listens for 2 s. It gives the proof up only if all are present, the rest can elect nobody,
and either a majority have room or its own id would not help. Otherwise it exits with its proof, as before but up to 2 s later.
`TestAReplicaWithNoRoomKeepsNobodyWaitingThoughItHasNotRebooted` shows it. `TestReplicasWhoseDisksFillTogetherKeepTheirProofs` and `TestSimulationWithFullDisksAndSomeReboots` guard it.
