# A router that reached only the sender did not name the task's host

**Found by** an independent reading of the [excuses to the 2 s bound](promise-excused-too-much.md).

**How it showed.** In the simulation, a sender with no cache entry reached the task's host, and one router that had the mapping. That router reached nobody else. The stream stalled for as long as the cut lasted.

**Cause.** A router that could not confirm its table forwarded the packet, into the cut, and told the sender nothing.

**Fix.** It now sends a *guess*, and the target of any open move. The sender sends a twin there, which a wrong host drops. Nothing enters the cache.

Leads from any stranded router had been [tried and dropped](../routers-out-of-reach.md), because a router that has not caught up must not answer. A lead does answer: the host concludes that a router knows no better,
and rests. A guess is noted apart, so the host goes on to other routers exactly as if it had heard nothing.

**Tests.** `TestARouterThatReachesOnlyTheSenderNamesTheTasksHost` was expected to fail. The simulation no longer excuses the case, and passes 2,000 plain and 2,000 biased seeds. The router's tests of silence now allow guesses, and nothing else.

**Cost.** A router that does not serve sends a sender one hint for each task every 5 ms at most, as one that serves does. Wire format 2, which is unreleased, has one more kind of hint.

**Left.** A router that lacks the mapping stays unusable if it needs a snapshot and can connect to no source, or has no table and detours find no feed. The first needs snapshots to be relayed in datagrams, about 22 MB through a host. That was not built.

**Checked later.** A review found that a host which cached guesses passed every test. `TestAGuessNamesAPlaceAndSettlesNothing` catches that, and one that takes them for answers. `TestOnlyARouterThatDoesNotServeGuesses` checks the router's side.

A guess can name a copy that was wrongly given up and is not yet fenced. That is the copy to which the same router forwards the packet, and *one copy* in the guarantees allows for it. Any later word on the task overrides the guess
(`TestAGuessYieldsToWordThatItsCopyWasGivenUp`). This was read and tested in the host's table, and not played on real processes.

**Fixed in 0.5.** The router now has a host look up the few tasks that it holds packets for, and not the table. The host uses the query of `perch trace`, which routers and replicas already
answer, and sends each sender a guess. Both tests pass.
