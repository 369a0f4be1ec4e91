# A move between silent hosts kept a restored store from serving

**Found by** an independent test of the operator's tools, as any silent host. [An earlier fix](one-silent-host-stops-a-census.md) left these cases.

**How it showed.** Both hosts of an open move were paused during a restore, or the source was and the target had restored the task, or over 200 hosts were silent. The store took no requests, and the only way on gave up every silent host.

**Cause.** A census had to say where each task is, and either guess can lose it. The question to the router also had to fit one datagram.

**Fix.** The task stays mapped to the silent source, where nobody can restart it, and the state keeps the move as *unsettled*. A running copy at either host settles it. A source that released the task, has no copy, or is stated to be off passes the
mapping to the target, whose restored copy goes on only in the first case. A target with such a copy stays uncounted until then. It gives a final account, as in a census, and what that account settles takes effect at once, so two hosts that swap
tasks do not wait for each other. The router is asked about 200 hosts at a time.

**Tests.** `TestTheHostsOfAnUnsettledMoveMayAnswerInEitherOrder` plays twelve pairs of words in both orders. `TestTheStoreServesThoughOnlySilentHostsKnowHowAMoveEnded` stops real agents at three steps of a handoff.
`TestACensusGoesOnWithoutAnyNumberOfHosts`. The script `silent-move-stops-a-restored-store` holds.

**Cost.** A section in snapshots. The other tasks of a waiting target cannot be moved or deleted, and its restored copy stays frozen until the source reaches the store. Past 2,000 silent hosts, each is asked less often than every 200 ms.

**A regression.** A waiting target was at first listed as unreachable, like any uncounted host. An independent test of the change stated it off with `--if-silent`, which killed its other tasks (`answering-host-is-called-silent`).
Being uncounted and being unreachable are now separate, and no uncounted host passes for empty (`TestATargetThatWaitsForItsSourceIsNeitherSilentNorEmpty`).

The same test restored twice, and the second census knew nothing of the move, so the only copy was dropped (`second-census-forgets-an-unsettled-move`). The feed now carries the unsettled moves, and whether a target that has the mapping had a release
(`TestASecondCensusKeepsAnUnsettledMove`).

**Not built.** Keeping the move open, as an ordinary one. Both hosts renumber their orders and forget their moves when they are counted, at different times.

**Why the store still waits for a silent router, and for silent hosts when a host knows more than every router.** No table in reach then has every move that committed. A task that no counted host runs may be on a silent host, or on one that
nobody lists. It can be mapped nowhere only by calling it lost, and a scheduler then restarts it while its state is alive. An empty router at the silent one's address ends the wait for it, and gives up nobody.
