# The store showed a name that DNS could still give to its previous holder

**Found by** reading, as the gaps of the [fix for DNS](dns-gives-the-previous-holder.md), and by an independent test of that fix.

**How it showed.** A name changed hands, a quorum of routers lacked that, and the caller was told "unknown". Gets and lists waited, but the new holder was shown by any replica that had since restarted,
by the refusal of a name as taken, by a drain planned by name, by `task history`, by a trace or watch by name, and as a label in the answer to a move or restart and in events.

**Cause.** How far names had spread was kept in memory only, and a new process took all as spread. Each read also had to remember to wait, and only three did.

**Fix.** The state holds the range of revisions with namings that are not known to have spread. The leader commits `Spread` to close it, within 100 ms of the routers' word.
Reads that look a name up go through `readNames`, and followers can wait as the leader does. Conflicts and drains wait as other writes by name do.
An answer that only carries a name as a label leaves it out until then, so that no move or drain depends on routers' having a name.

**Tests.** `TestARestartedReplicaShowsNoNameThatAQuorumLacks`, which was expected to fail and now restarts from a snapshot, `TestNoConflictOrDrainShowsANameThatAQuorumLacks`,
and history in `TestReadsAndWatchesDoNotShowANameThatTheRoutersLack`. The script `unspread-name-is-shown`, which restarts every replica, failed before and holds after.

**Cost.** One more command and snapshot section, and up to ten more log entries a second while names are given. If every replica stops within 100 ms of a naming, that name is shown again only once routers answer.
The range has no share of the digest, so snapshots from before it still agree with replayed logs.

**Left.** A write by such a name is answered "unknown", but acts on the new holder, as any unknown write may.

**The fix caused a bug,** which an independent test of it found (`restored-backup-hides-named-tasks`). A backup taken within 100 ms of a naming had it as not yet spread. Restored beside new routers, the store then refused
every read of a name until all the old routers were removed. A census now ends that wait (`TestACensusLeavesNoNameWaitingForRoutersThatHaveGone`).
