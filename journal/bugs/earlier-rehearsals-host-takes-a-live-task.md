# A host left from a rehearsal replaced live tasks after a later restore

**Found by** an independent test of the [mend of its relative](rehearsal-host-takes-over-live-tasks.md). It was never released.

**How it showed.** A restore was rehearsed behind a firewall, and a lost task was restarted on a spare host whose agent was left running. Later the real store was restored. When the spare reached it, the live task was stopped, and its address went to the blank copy.
The same happened if the spare answered the census itself (`rehearsals-host-answers-the-census`).

**Cause.** It came with finding the hosts that a census misses. The revisions that a census skips run up to the clock, so they hold the incarnation of every earlier rehearsal's host. That host's epochs follow the clock too, and so won.

**Fix.** Every census makes revisions leap by at least 2^28, and every host that it counts learns the new revision. So a host whose incarnation is over half a leap beyond all that the backup, the routers and the fleet's other hosts have seen
registered with a store that none of them knew. Each span of the blind spot keeps that bound, so routers carry it to later restores. Such a stranger's higher epoch replaces no other host's copy, in the census or later, and its own copy is dropped.
It still keeps the tasks that no other host has, since it may be the last host of a real store.
The census made the same mistake with names: a spare that had registered under a live host's name won by its incarnation, and that host lost every task. A stranger now yields the name to a host that answers, and [goes by its address](second-restore-gives-a-name-to-a-given-up-host.md).

**Tests.** `TestARehearsalsCopyReplacesNoLiveOne` fails in all its eight cases under the old rules. `TestARehearsalsHostTakesNoLiveHostsName` failed too. `TestALaterLifeFromARestoreThatOneHostRemembersGoesOn` holds the other side. Both scripts hold.

**Cost.** Format 7 of the feed's snapshot and layout 10 of a router's account, both only after a census, and layout 11 of findings, which names the rules that apply them. Older findings set no bound, and so replay as they ran.
A real restore's hosts can look like a rehearsal's, and then [an old copy goes on](second-restore-prefers-a-given-up-copy.md) and not the restarted one.

**What is left,** which `rehearsals-host-outlasts-two-restores` shows. The spare is no stranger if a counted node has seen a revision as high as its incarnation, and the census has neither a backup nor a router's table with the bound of the restore that followed the rehearsal.
That takes a second real restore, from a backup older than the first, with every router's table lost.

**Dropped on paper.** Trusting only a current router would leave the bug after any restore for which routers restarted. Judging by the router's or the backup's revision alone would take the hosts of a real, earlier restore for strangers whenever the tables are lost.
A host that named its store's id would be exact, but that changes the wire format and the agent's state.
