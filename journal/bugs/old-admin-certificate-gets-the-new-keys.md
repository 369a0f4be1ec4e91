# An old `admin.pem` got the new keys

**Found by** an independent test of the operator's tools.

**How it showed.** Keys were replaced as after a theft. Before `retire`, the old `admin.pem` made a token. That machine had the new key and a new certificate for good, and no check named it.
By reading, so did a token from before `add`, and a change-over with a stolen `host.pem`. A machine that the thief had joined earlier could renew its certificate under the new authority.

**Cause.** The old authority counts until `retire`, and the store gave its callers things that outlast it.

**Fix.** Between `add` and `promote` the operator and the thief have the same certificate, but only the operator has the new datagram key. While there are two authorities, each client sends an HMAC under its newest key.
A replica gives a token, the keys or a certificate only for that proof, or to a certificate of the new authority. A token carries such a proof from its issuer.

| Dropped | Why |
|---|---|
| Refuse every join from `add` to `promote` | Joining works at every stage, which `holds-procedures-at-random` demands. It would also leave the renewals open. |
| Give such a joiner only the old datagram key | One that joins just as `promote` is handed out would then skip a stage. |
| Renew only for a machine that has a host | A thief can register one. |

**Cost.** A header while the authority is replaced, and a field in tokens. A token from before `add` is refused until it would have ended anyway. The guard begins with cluster version 0.8, since 0.7 sends no proof.
With `--only authority` the datagram key is not new, so the proof stops only a thief who lacks `keys.yaml`.

**Tests.** `old-admin-certificate-gets-the-new-keys` and `TestStolenFilesGainNothingWhileTheKeysAreReplaced`.
