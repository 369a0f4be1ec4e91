# Routers that were only cut off from the store stopped every move

**Found by** a check of the cure for moves that began with every router dead.

**Symptom.** With the routers cut off from the replicas, but serving every host, a drain moved nothing (`cut-off-routers-stop-drains`). `scenarios/routers-cut.yaml` had been shrunk from 300 moves to fit.

**Cause.** The leader begins and commits a move only while it hears a router, and it heard routers only directly.

**Fix.** Such routers already ask for the feed by way of a host every 25 ms. The request now carries the router's status. It counts for moves and names, but the router is still reported as unreachable.

**Test.** `TestMovesCommitWhileOnlyHostsReachTheRouters` fails without the fix. The script holds, and the scenario has its 300 moves again, which committed in 1.3 s during the cut.
`TestRoutersCutFromTheStoreFindATaskWhoseSourceDied` relied on the cut to keep its move open, and now withholds the target's reports.

**Cost.** 51 more bytes in each such request.

**Failed.** Counting a detour as hearing the router in every respect delayed the store's search for a router that had restarted empty, and `TestTheStoreFindsAnEmptyRouterThroughHosts` failed.

**Left.** By reading, moves still wait if each live router is cut off from the other routers too, since none then serves.

**One-way loss** was left at first (`unheard-routers-stop-drains`). A router that heard the leader and was current asked nobody, though its own datagrams were lost.
It now also takes the detour once the leader has left its probes unanswered, which takes 2 s. `TestMovesCommitWhileTheRoutersOwnWordsToTheStoreAreLost` fails without that, and the script holds.
