# perch run gave up 2 s after a new leader had begun to serve

**Found by** an independent test of the clients and connectors.

**Symptom.** When the leader stopped receiving, one `perch run` in six that began just then was refused for "no majority", though a scheduler's write committed after 1 s (`run-misses-the-new-leader`).
It could also leave its task behind.

**Cause.** A client with a host's certificate asks who leads only every 4 s, so that 40,000 starting hosts do not unseat a new leader. When `perch run`, CNI and `Dial` were given that certificate
in place of a scheduler's, they got that pace too, with a patience of 2 or 3 s.

**Fix.** Such a client's pace is a fifteenth of its patience, and no slower than before. Registration waits for ever, and so keeps its pace.

**Test.** `TestAHostsCallFindsALeaderThatIsElectedWithinItsPatience` fails without the fix.

**Cost.** During an election, each of those short calls asks about four more times.
