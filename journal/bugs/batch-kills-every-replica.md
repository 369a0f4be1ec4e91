# One batch of creations killed every replica, and again at each start

**Found by** an independent test of limits and guards.

**Symptom.** A `Batch` of 56 KB held 1,024 creations of 100,000 tasks, each within every limit. Replicas with 1 GiB died 21
times in 45 s, since the entry was in their logs (`batch-kills-every-replica`).

**Cause.** Nothing limited the number of tasks. The leader also filled entries by bytes, and a creation takes 15 bytes
whatever its count, so all 102 million went into one turn of the log's thread.

**Fix.** The state refuses a creation that would pass 3 million tasks, or 256 for each host if that is more, up to 128
million. The entries in flight hold about 100,000 tasks of work together, by `Command.Work`.

| Option | Verdict |
|---|---|
| One fixed limit | Not built. It must pass the documented 10 million, which a small cluster's replicas cannot hold. |
| A flag, checked by the leader before it proposes | Not built. Its default would be wrong for either small fleets or large ones. |
| A limit for each host | Not built. 40,000 times any useful one is no limit. |
| A limit that follows the fleet, as the sizing table does | Built. It is replicated, so it applies only to entries of edition 2. |
| Bounding each entry, and not those in flight | Not enough: eight may commit together and be applied in one turn. |

**Tests.** `TestCreationStopsAtTheFleetsLimit` and `TestBulkRequestsGoThroughTheLogOneAtATime` fail without the fix. The script
now ends with no death.

**Cost.** A fleet with over 3 million tasks and over 256 a host can create no more; its stored tasks are untouched. Bulk
requests no longer overlap their syncs. The smallest row of the sizing table, 256 MiB, has little slack at 3 million.
