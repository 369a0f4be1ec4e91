# After a revocation a node kept the old key, or never got the new one

**Found by** an independent test of the operator's tools, in the release. The rows without a script come from reading the code, after a report of the two symptoms.

**Cause.** A node fetched only when the leader prompted it, from the replicas that it last knew, and took the first answer for the truth.

| Script or test | How it showed | Fix |
|---|---|---|
| `TestANodeThatNobodyAsksDropsTheOldKey`, `TestAStepWaitsForAHostThatRegistersMeanwhile` | A node that registered in the last step, or restarted with the step before, was never asked again. | The leader adds newcomers to a step. A node that accepts two keys asks by itself. |
| `TestAStepThatNoReplicaHasKeepsNoKeyBack` | A forged prompt with a high step made every true answer count as behind. | Any progress is taken. |
| `TestReplicasThatAreBehindKeepNoKeyBack` | A replica with no news ended the fetch. | The others are asked too. |
| `TestARevocationNeedsTheSeedOnAMajorityOfReplicas` | Only the leader had the seed, so no key could be had after its death. | A revocation needs it on a majority, asked over TLS. Needing all would let one dead replica keep a thief in. |
| `restore-elsewhere-after-a-revocation-finds-no-host`, `restore-readmits-a-revoked-machine` | No node showed its receipt to a store at new addresses. | Nodes also ask those that `cluster.yaml` has gained. |
| `host-that-missed-a-revocation-stays-deaf` | Failed fetches backed off to 30 s. | Only answered ones do. The task was silent for 0.5 s after the route came back. |
| `revocation-in-a-change-over-cuts-a-host-off` | The agent still called with `host.pem`. | It takes up the machine's own certificate before a fetch. |
| `init-after-a-revocation-serves-an-empty-store` | An empty store could not hear the routers, and sent nothing that would prompt them. | A router that hears no leader shows its receipt. An empty store that gets unreadable datagrams holds callers off, for 5 s at most. |
| `former-hosts-certificate-stops-a-router` | A stale `issued/host.pem` failed the whole directory. | It fails only a host. |
| `restore-after-a-revocation-deafens-an-unlisted-host` (the row restore-shuts-out-an-absent-shared-host) | A restored store denied `host.pem` at an address that it did not know. | A receipt that lists the last revocation proves that its holder was admitted after it. |
| `revocation-stops-the-change-over-of-a-second-address` | Commands called from the machine's first address. | `stream` calls from `--listen`, and `host join` tries each address. |

For the empty store, the first guess was that a router's word came too late and was ignored. Its logs showed that it never got the key at all.

**Cost.** A fetch with no news calls every replica. After a revocation, each router does so twice a second while the store has no leader. No format changes.
