# Copying and replacing keys stopped a backup, and a host without notice

**Found by** an independent test of the operator's tools.

| Script | How it showed | Cause | Change |
|---|---|---|---|
| `backup-follow-exits-while-keys-are-copied` | In an outage, `backup follow` exited at a file that was half copied. | The fix for `backup-follow-stops-after-new-keys` took any failed load for a skipped stage. | Only a skipped stage ends it. |
| `new-keys-lock-out-a-joined-host-that-is-off` | Every check passed, and a host that had been off then needed a new token. | The checks passed over such hosts. | They name them, and the manual says so. |

That host still needs the token. Retiring an authority must end all its certificates, since it may be the stolen one. Refusing to retire was rejected on paper: a revoked machine's host is off too.

**Tests.** Only the scripts.

**Cost.** None.
