# A revocation followed only one link between hosts and certificates

**Found by** an independent test of the operator's tools through an upgrade. All are in 0.5 too.

**Cause.** The store took a machine for one certificate, and a host's record for the truth about it.

| Script | How it showed | Fix |
|---|---|---|
| `revocation-of-a-reused-name-hits-another-machine` | A retired host's record led to its old machine, which lost its tasks. | A machine that joined under the name comes first. If the host is not retired, the name is refused as ambiguous. |
| `revocation-by-a-tokens-name-leaves-its-host` | The host that had taken the certificate was cut off without `--force`, and listed as running. | The name leads to the host beside which it joined. |
| `revocation-leaves-a-machines-second-certificate` | A second directory's certificate went on working. | All hosts at that address with the same machine identity go, with their certificates. With no identity, a host is spared only if one of the two is unreachable. |
| `revocation-misses-a-machine-that-joined-again` | Only the earlier certificate ended. | A join is recorded beside the agents that run on its directory, whatever they had. |
| `revocation-cuts-off-the-second-agent-of-a-change-over` | A change-over marked every host at its address, so another's revocation ended `host.pem` for one that needed it. | It marks only those that [run on its directory](shared-certificate-outlives-a-change-over-of-two-hosts.md). |

**Rejected on paper.** Refusing a machine with two certificates would keep a thief in while the operator worked out why.

**Tests.** The scripts, and `internal/store/state/revoke_machine_test.go`.

**Cost.** These begin with cluster version 0.6, and joins from [before it](revocation-misses-a-certificate-from-before-the-finish.md) stay as they were recorded.
