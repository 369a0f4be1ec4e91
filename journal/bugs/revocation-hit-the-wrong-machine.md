# Revocations and joins went by an address, a flag or a file

**Found by** an independent test of the fixes to the store. All came from [earlier fixes](revocation-went-by-records.md) of revoking and joining.

**Cause.** Each rule took a sign for the fact that it usually stands for.

| Script | How it showed | Fix |
|---|---|---|
| `revocation-is-refused-in-mid-upgrade` | Replicas of 0.5 lack the call that asks for their seed, and were called out of reach. | Until the version rises they count as having it, as in 0.5. |
| `mistyped-revocation-succeeds-after-any-restore` | `--force` also meant "this name is forgotten", so a typing error succeeded. | An unknown name is always refused. A token makes a forgotten one known. |
| `restore-shuts-out-a-revoked-machines-successor` | A recalled revocation ended `host.pem` at an address that the real one had spared. | The revocation records that, and receipts carry it. |
| `revocation-shuts-out-the-replacement-machine` | Any join from a shared host's address was taken for that machine's. | The join says whether its directory has `host.pem`, and which machine it is. |
| `change-over-locks-out-a-second-agent` | One directory's change-over ended `host.pem` for the machine's other. | It ends once every host there has changed over. A revocation ends all their certificates. |
| `kept-name-locks-out-a-machine-that-joins-again` | The kept default name outlived its revocation. | A join drops it if the store says that it is taken, or the token has another name than the last. |
| `revoked-machine-is-told-that-it-joined` | A repeated join was answered from the directory. | It asks the store, with the key that it has. |

At first the join's new fields were also sent to a leader of 0.5, which refused them. `holds-replicas-of-0-5-and-later-agree` showed that.

**Tests.** The scripts, `TestEachDirectoryOfAMachineChangesOverAndEndsWithIt`, `TestARevocationSparesAnotherMachineThatJoinedAtItsAddress`, `TestARecalledRevocationSparesTheSuccessorThatItSparedBefore`,
`TestALaterJoinKeepsTheHostsNameOnlyIfItIsStillTheMachines` and `TestAJoinKeepsItsKeyUntilItEndsAndThenRenews`.

**Cost.** A repeated join needs the store. The fix for the second agent brought back [another bug](shared-certificate-outlives-a-change-over-of-two-hosts.md).
