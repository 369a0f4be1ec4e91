# Joins and new keys left a machine unable to start

**Found by** an independent test of the operator's tools, after the release.

**Cause.** A machine's files were written from what a token or a process once had, and not from what was in force.

| Script | How it showed | Fix |
|---|---|---|
| `full-disk-in-a-rotation-locks-a-host-out` | A renewal was in force but not saved, so the check passed and the old authority was retired. | One under a new authority counts only once it is saved. |
| `router-beside-a-joined-host-refuses-the-last-stage` | A router took the host's own renewal for a skipped stage. | A machine's certificate need only be of an authority that is trusted. |
| `token-brings-back-a-retired-authority` | `ca.crt` came from the token. | It comes from the store's answer. |
| `change-over-renames-the-host` | The host's default name became the member's, and its agent exited at the next start. | The join records the name that the host runs under. |
| None (the row repeated-join-blames-another-machine) | A repeat made a new key, and was refused. | A directory that has the token's certificate is done. |

**Tests.** The scripts, `TestAMachineHasOnlyAuthoritiesThatTheStoreHasAndItsDiskKeeps` and `TestAJoinKeepsItsKeyUntilItEndsAndThenRenews`.

**Cost.** A joined host that cannot write its directory now holds up the authority's replacement, which would have locked it out.
