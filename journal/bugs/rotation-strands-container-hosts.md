# A leftover `scheduler.pem` stopped a host after a rotation

**Found by** an independent test of the operator's tools.

**Symptom.** A container host still had `scheduler.pem`, and the rotation brought it only a host's files. After `retire`, neither
`perch run` nor the agent would start (`rotation-strands-container-hosts`).

**Cause.** Loading a directory failed on any certificate from an unknown authority, even one that nothing there needs any more.

**Fix.** In a directory with a node's valid certificate, a client's foreign one is left out. Anywhere else it is still an error, so an
operator with a stale `admin.pem` is told so, and is not quietly made a reader.

**Test.** `TestANodeIsNotStoppedByAClientsOldCertificate` fails without the fix. The script now holds.

**Cost.** None.
