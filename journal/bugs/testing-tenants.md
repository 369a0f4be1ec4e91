# Testing revocation, tenants and loss repair

An independent test, from the manual alone, on real processes in network namespaces. For revocation each machine had a cluster directory of its own
(`tests/faults/testdata/members.sh`), since in a shared one a node finds the key that another has fetched.

## What broke

Each of these needs a restore from a backup that is older than a join or a revocation.

| Script | Kind | What happened |
|---|---|---|
| `restore-shuts-out-a-host-that-was-not-revoked` | Hang | A host with the shared certificate, which the backup lacked, rejoined and was then refused the next key. Its tasks were cut off. |
| `restore-revives-a-used-token` | Hole | A second machine got a certificate with the same token. |
| `restore-frees-a-joined-machines-name` | Hole | Once the host was off, another machine could take its name. |
| `restore-lists-a-revoked-host-as-active` | Wrong answer | The store waited for a host that it refused, and said that this empty host had tasks. |
| `restore-gives-up-a-machine-that-joined-again` | Lost data | The store did not wait for a revoked machine that had joined again at its old address, and called its running task lost. |

"Have a rejoining host say which certificate it has, and end tokens at a restore" fixed the first four. The fifth appeared after it.
The four short scripts held by then: it showed only when the broad scenarios, which had passed before, were played again.

## What held

**Revocation.** Numbered UDP, at about 200 datagrams a second, lost and repeated none in these cases:

- Five revocations in a row. TCP waited 50 ms at most, and 42 ms through a gateway.
- The leader killed at five moments of one, and paused in another.
- A drain under CRIU.
- 70 revocations, of which three overlapped.
- Files from release 0.4, after `perch keys renew`. Before that the commands are refused, and say why.

Hosts that were cut off, paused or dead caught up within a second, also from a lone replica. Hosts and a router restarted with the store down, and a host did so in the middle of a revocation.
CNI, `perch run`, `perch stream`, a gateway and an agent without root worked on joined machines. So did a later rotation of all keys, a new router, and a replica with an empty disk.
Empty, cut, replaced, expired, used and revoked tokens were refused, and a join into a read-only directory did not use its token up.

**Tenants.** Three tenants, an outside client and a machine's address made about 3,900 calls by TCP and UDP, to addresses, IPv4 aliases and names. These ran through moves of both ends, killed agents,
peering and its end, a dead store, and restores from before the peering's end and before the tenants. None reached a tenant that it should not. None that was allowed failed, but for names that the backup lacked.
A peer's peer stayed out. A move to a host that had slept through a peering's end let nobody in.

**Loss repair.** None of 423,000 datagrams came twice, at 1 to 5% loss, through 108 moves and 36 agents' restarts. TCP waited 1.04 s at most.

## Limits that were met

- A node whose cluster directory is read-only needs a replica when it restarts after a revocation. It logs that.
- A revocation goes ahead when only the leader has the renewed `replica.pem`. A host that missed it then catches up from that replica alone.
- From the first revocation on, `perch stream` on an operator's machine is refused, and asks for a token.
- A revoked host that missed 70 keys was not fenced within 15 s, although the API told it that it was revoked. The manual promises 16 keys.
- Repeating a join that succeeded says that "another machine" used the token.

## The record checker

Seed 4108 with `-exact=false` held. Seed 4107, with a whole history, failed one check in 200,449 messages: three reached a paused stream, just before it ended with `ErrPeerGone`.
The manual allows that since "Deliver all that a stream acknowledged before its error", and the checker's task had not been told.

## Not tried

Zones, the drain scheduler's own promises, floods, Kubernetes, netavark, a vouch after a revocation, certificates' monthly renewal, and aliases of tasks created after a restore.
