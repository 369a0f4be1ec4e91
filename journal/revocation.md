# Revoking one machine

**The problem.** In a trial of everyday operations, a retired machine was started again with its old files. It rejoined, and the next drain sent it a customer's memory.
All hosts shared one certificate and one datagram key, so shutting one out took three rounds of copying files to 40,000 machines.

Only the chosen design was built. The others were argued, and a restore decided most of them: it takes the store back while the fleet stays ahead.

## Where a new key comes from

| Option | Verdict |
|---|---|
| The leader draws it, and logs it | Backups become secrets. And a store restored from before a revocation could never again speak to its fleet. |
| Derive it from `replica.pem`'s private key | No new secret, but that key changes at each renewal, on one replica at a time. |
| A seed of its own, in a new file | Works, but changes what every deployment copies. |
| **That seed, as a further block of `replica.pem`, mixed with the key in `keys.yaml`** | **Chosen.** The log holds only a counter. Replacing `keys.yaml` works as before, and shuts out the thief of a seed. |

## How it reaches 40,000 hosts

| Option | Verdict |
|---|---|
| A datagram under the old key | The revoked machine can read it. |
| A datagram sealed to each host's public key | No handshakes, but the store must know every key, and a restore forgets some. |
| Hosts poll the store | Load without end, for a rare event. Hosts hold no connection to the store. |
| **The leader prompts by datagram, and the host fetches over TLS from any replica** | **Chosen.** It costs three handshakes a host. A forged prompt costs one fetch. |

A replica that is behind may answer, since the log has a revocation before any step that the machine must not have.
A revocation in the middle of a replacement asks for one more generation, because the machine may already have the one on its way.

## Who is a member

A list of valid certificates would lock out every machine that joined after the backup. So the store lists only revocations, each with a stamp, and a certificate carries the stamp of its invitation.
A list of revocations has the opposite fault: a restore would readmit the thief. So each node holds a receipt, which only the seed can make, with the last 64. It shows that whenever it fetches.

Learning a revocation again switches no host off, since a new machine may have taken the name.

An independent test found four faults, all in a restore, which was the part that had been argued most. A host that started after the backup with the shared certificate was shut out. A used token worked again.
A machine that had joined lost its hold on its name. And the store waited for a host that it knew to be revoked. The first and third had one cause: a host's account did not say which certificate it has.

The first cure for the fourth switched off the incarnation that the backup knew, on the argument that this spares a later one. The same tester showed within minutes that it lost data:
the store stopped waiting for a successor at the same address, and called its tasks lost. It was undone. The operator states that the host is off, or revokes it again.

A token is itself a short-lived certificate. That makes it about 2 kB, but replicas still talk to nobody without a certificate.

Changing over by itself at the first revocation was rejected: a fleet whose directories are read-only would have been cut off whole. The shared certificate instead goes on working at the addresses that still need it.

## What is left

- A backup that lacks a revocation admits that machine to the API until the first node shows its receipt. The machine gets no new key meanwhile, and the store places no task.
- A host with the shared certificate needs a token if a backup lacks it, no router lists it, and it has missed the last revocation.
- The simulation does not seal datagrams, so it does not cover this. The tests on real processes do.
