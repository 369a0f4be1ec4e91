# An agent that never went back finished a second upgrade

**Found by** an independent test of [the fix for an agent's note](second-upgrades-restore-finishes-it.md).

**How it showed.** One agent ran on while the cluster went back and began its upgrade again. A restore then raised the version to 0.6, which stranded a host of 0.5.

**Cause.** The agent told the census the highest version that it had ever heard.

**Fix.** Once a store has counted it at a lower version, it tells later ones that version, until the store catches up. That costs nothing.

**Dropped on paper.** Always telling the version last heard would let a restored store's own probes lower it, before that store had learnt of the finish.

**Test.** `agent-that-never-went-back-finishes-a-second-upgrade`.
