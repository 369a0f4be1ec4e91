# Continuous backups

**Problem.** A restore forgets what was committed since its backup. Hosts can give back their tasks, but nobody can give back
cordons, names, deletions or the answers to requests. The census inferred some from the routers' tables, and was often wrong.

| Option | Verdict |
|---|---|
| Frequent `backup save` | Each costs a whole snapshot, and still loses minutes. |
| Put cordons and outcomes in the routers' feed | Routers would hold the store's state in memory, and a restore would still have to merge. |
| Routers apply the log | The same memory, and a second place where old commands must replay. |
| Routers write a snapshot and the log's entries to a file, unread | Built. `perch backup follow` does the same anywhere. |

The restore replays the file with the store's own code, and a torn tail is cut at the last whole frame. A file begins afresh once its
log outgrows both its snapshot and 16 MiB. Commits never wait for a backup, so the last second may be missing.

One file would have been overwritten as soon as a store was restored from the wrong backup, just when it was needed. So each timeline has its own,
and the last four are kept.

The price is that a router's certificate can read all that the store holds, tasks' arguments included.
