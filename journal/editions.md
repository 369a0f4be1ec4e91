# Letting commands change while old entries do not

**Problem.** A replica skipped an entry that it could not decode, and replay ran each command's check again. A stricter rule for
names would have dropped old commits on every replica alike, with equal digests.

| Option | Verdict |
|---|---|
| Protobuf for commands and snapshots | Not built. The old layouts must be read anyway, and the digest hashes the encoding, so every type would have had two. Unknown fields that are skipped are also the fault being fixed. |
| Snapshot at the upgrade, and keep no old rules | Not built. It needs the old release to stop cleanly, with the whole log applied. |
| An edition in each entry, which picks layouts and rules | Built. |

New fields cost nothing in a hash while they are zero. So an old state keeps its digest, which old snapshots and backups are checked
against, and a request that is retried across the upgrade is still known. State is converted at the first entry of the new edition, not
when a snapshot is read: replicas take snapshots at different places, and would otherwise disagree.

The log file's version rose with no change of layout. The earlier release would open the directory and skip every new entry.

## What the fixtures found

Four random histories of 2,400 entries, written by 686155f, pin every outcome and digest. The generator crashed that release at its
first census. The commit that ends a census read remembered outcomes from position 0 of a queue whose front had been dropped. Every test
had restored a store that was under ten minutes old. Where the front was depends on when a replica last loaded a snapshot, so there was
no first run to preserve, and the fix covers both editions.
