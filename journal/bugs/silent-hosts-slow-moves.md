# A dead zone slowed every move

**Found by** the script for excluded racks, which still failed after that bug's fix, and failed its own control.

**Symptom.** Beside 13,320 registered hosts that did not answer, 300 moves took 7.6 to 9 s, against 1 s beside 60. At that rate a rack's drain takes over a minute
during the outage of a zone.

**Cause.** A router sends all news to each host that has not subscribed, and a dead host never subscribes. So each router reported room for only 53 moves in a lap,
its lap took most of a second, and every commit waited out its 300 ms for bulletins that went to nobody.

**Fix.** The feed's state keeps the hosts that the store has found unreachable, of which it was already told. A router sends such a host no news unless it has subscribed,
and leaves it out of its room. The host is still invited and still gets the lists of routers, which show one that lives its gap.

**Test.** `TestUnreachableHostsSlowNoMove` fails without the fix. `excluded-racks-stall-the-store` holds, in 0.8 s.

**Cost.** A table with unreachable hosts is saved in a new format, 4. A host that only the store cannot hear, and that has not subscribed, learns of moves by hints.

**Wrong guess.** The leader spends half a core on calling the dead hosts, at first every 800 ms, so the first suspect was orders queueing behind those calls.
The moves' mean time, 320 ms, pointed at the gate instead.

**Not chosen.** Letting each router find dead hosts by their unanswered invitations needs no format. But it invites about 160 a second, so it would take most of a minute to notice.
