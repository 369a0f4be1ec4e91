# The benchmark skipped containers with unanswered writes, and lost tasks of its own

**Found by** the study of the whole rack ([bug 4](../where-the-time-goes.md)).

**How it showed.** Two runs with a million unanswered writes reported no `bad_state` and an empty `unchecked`, though they had not read the containers that those writes were for. They also reported 26 and 15 lost tasks, and none of the 12 examples named one.

**Cause.** There were three.

- The audit knew one right value for each key, so `check` left out any container with a write in doubt.
- The examples were the first 12 violations of any kind, and `lost` took them all.
- `servers/store.py` did not catch a reset. The benchmark resets its connections when it gives up on late writes, so it ended its own SQLite servers.

**Fix.** Each container that runs once, where the store says, is audited. A key must hold its last answered write or a later, unanswered one. A log must have each answered write once, each unanswered one at most once, and nothing else. `unchecked` names containers that are lost, run twice or do not answer, and a silent server costs a minute and not the whole report. Each kind of violation gets 12 examples. The server drops a broken connection and goes on.

**Not checked.** A connection's applied writes are a prefix of those that it sent, and the audit does not demand that. Requests may still arrive while it reads, so a sound server could fail such a rule.

**Test.** `TestOnlyUnansweredWritesMayBeMissing` plants a lost, a repeated and an unsent write, and changed bytes. `TestEveryContainerIsAuditedOrNamed`, `TestASilentServerIsReportedAsUnread` and `TestTheSQLiteServerOutlivesAReset` show the rest.

**Cost.** The log's checksum has 64 bits in place of 32, since it now also identifies unanswered writes.

**On real servers.** SQLite, Redis with a log and Node were stopped by a signal until the audit began. The report had 1,649 writes `lost`, no lost task and no wrong value.
