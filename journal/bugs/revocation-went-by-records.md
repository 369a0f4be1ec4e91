# A revocation missed the machine, and old certificates lived on

**Found by** independent tests of the operator's tools, in the release and after it.

**Cause.** The store found a machine through its hosts' records, and ended a certificate only at a revocation.

| Script | How it showed | Fix |
|---|---|---|
| `revoked-machine-that-was-off-gets-the-new-key` | A second agent kept `host.pem` alive at the address. | Hosts there with the same machine identity go too. If an identity is unknown, the command is refused. |
| `revocation-after-a-restore-needs-no-force` | A host that the backup had as off lost its live task without `--force`. | That needs `--force` while a nameless host is awaited. |
| `revocation-after-a-restore-misses-the-machine` | An address was recorded as the revoked name. | It is refused, and a forgotten name is revoked [once a token has made it known](revocation-hit-the-wrong-machine.md). |
| `shared-certificate-outlives-a-change-over` | The stolen `host.pem` worked at a host that had changed over. | The change-over ends it there. Its own repeat still passes. |
| `replaced-machine-takes-its-name-back`, `unused-token-frees-a-machines-name` | An earlier machine, or any after an unused token, took a name. | The store keeps the stamp of the last join. |
| `retried-revocation-counts-none-lost` | A retry said that no task was lost. | `RevokeHost` has a request id. The leader's clock and seed are no part of the request's identity. |
| `revocation-loses-tasks-unlogged` | No replica logged it. | Revocations and reopenings are logged. |
| `revocation-in-mid-move-counts-none-lost` | Tasks in open moves were not counted. | They are, as by `host off`. |
| `revocation-misses-a-certificate-taken-by-token` | A running host's record did not show the certificate that its machine had since taken. | A join beside such a host is recorded, and ends with it. Marking the host at the join was rejected on paper: one with a directory of its own would be cut off. |
| `restore-readmits-a-revoked-machine-with-two-agents` | A receipt names one host, so the other kept `host.pem` alive. | It ends at the address. |
| `restore-shuts-out-a-host-that-rebooted` | The nameless record took the address's permission with it. | The registration keeps it. |

Three more were read from the code, and shown only by unit tests. After a restore, a revoked machine could have the next key (revoked-machine-keeps-the-next-key), or a certificate
from a fast clock. A timeline's first revocation now replaces the key twice, and a name that it has revoked passes only with a stamp that it gave. And a
registration that was bound to be refused could first switch a silent host off.

**Tests.** The scripts, and those of revocations in `internal/store/state/lost_history_test.go`.

**Cost.** All but the logging begin with [cluster version 0.6](../edition-4.md). After a revocation, an agent that has changed over cannot call the store until it gets SIGHUP or next fetches a key.
