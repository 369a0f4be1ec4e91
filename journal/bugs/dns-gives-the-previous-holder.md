# DNS gave a name's previous holder, or failed without a majority

**Found by** the audit (seeds 7166412 and 7164007), and by an independent test of names and gateways.

**Symptoms.**

1. A name changed hands with no router in reach. The caller was told "unknown", but reads showed the new holder. The store then died, and DNS gave the old one
   until it returned (`dns-gives-the-previous-holder`).
2. Two routers that were cut off together gave the old holder without end, after a confirmed handover (`cut-off-routers-give-the-old-name`).
3. The store died with a revision that routers had heard of and not received. They all gave SERVFAIL (`dns-fails-without-a-majority`).

**Cause.** Names were trusted by the rule for hints. Any one peer keeps a router serving, and a confirmation needed any one router, so the two need not meet.
Hints correct a stale locator, but nothing corrects a stale name. Reads and watches waited for nobody.

**Fix.** One rule, `names.Quorum`, serves both sides. A router answers while a leader, most replicas or a quorum have lately reported nothing that it lacks.
The store admits a naming only while those out of reach are no quorum, and confirms or shows it only once those that lack it are none. A revision that a whole
quorum lacks therefore holds no name that anyone has seen, which cures the third symptom. A restarted router does not count until others assure it, since its saved table may be old.

**Tests.** `TestOnlyAQuorumGivesNamesWithoutALeader`, `TestNamesOutlastARevisionThatWentDownWithTheStore` and `TestARestartedRouterIsNoWitnessOfNames` for routers, and
`TestNoNameIsGivenWhileAQuorumIsOutOfReach`, `TestNoReadShowsANameThatAQuorumLacks` and `TestReadsAndWatchesDoNotShowANameThatTheRoutersLack` for the store. The first and third scripts hold. The second cut off two routers of three, so its handover
is now refused. With two of five it fails before the fix and holds after.

**Cost.** Availability. A router cannot tell a dead store from a cut, so either it stops answering or the store stops naming, and the rule only chooses where.
Namings are refused with two of three routers down, or one of two and a replica. One of three routers no longer answers with only one replica for company, nor do routers that all restarted
without a majority. If a quorum is lost in the 100 ms before a naming, reads that show names fail until it returns. A router's status has 9 more bytes.

**Considered, and not built.**

- Only a strict majority of routers answers. The default two would then fail with the majority and one router gone, which a test of CRIU rightly demands. Hence the replica that breaks a tie.
- Every router must be in touch to answer, and one is enough to confirm. One dead router would then break "DNS needs no majority".
- The leader warns routers of each name before it proposes. No read would wait, but the warnings need terms, and must pass between routers.
- Refusing alone leaves a window, as does a bounded wait for reads. With the third symptom cured, that window would have turned a SERVFAIL into a wrong answer.

**Left.** The gaps were a [restarted replica and reads that did not wait](unspread-name-is-shown.md), [routers that are outnumbered or removed](new-routers-outnumber-cut-off-ones.md),
and a [restarted router](restarted-router-ends-dns.md).

A write by name showed the new holder too, and now waits as a read does (`TestNoWriteByNameShowsANameThatAQuorumLacks`, which failed before).
A restarted replica that took no name as spread would fail every read of a named task with a bare majority and one router of two, which the guarantees say is enough.
