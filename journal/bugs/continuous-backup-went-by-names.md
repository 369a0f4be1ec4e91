# The continuous backup destroyed backups, and missed its own loss

**Found by** an independent test of the operator's tools, in the release.

**How it showed.**

| Script | What happened |
|---|---|
| `backup-follow-deletes-saved-backups` | Saved files named like `20270104-0300.bak` were pruned as old timelines. |
| `old-disks-overwrite-the-continuous-backup` | A store whose disks had gone back replaced the last copy of the later commits. |
| `copied-backup-directory-gives-an-old-timeline` | A copy without the files' times restored the older timeline. |
| `removed-backup-is-called-current` | The follower wrote on to an unlinked file, at an age of 0 s. |
| `backup-follow-stops-after-new-keys` | After `perch keys retire` it got no commit, and logged one warning. |

**Cause.** The archive knew its files by name and time, and read none. The command loaded its keys once.

**Fix.** Nothing is pruned. A new snapshot replaces a file only if the store finds that file's last digest among the entries that it has applied.
Otherwise the file is set aside. Each sync checks that the name still leads to the open file, at its full size. A directory's file is chosen by
timeline, and never between two stores. Every operator's command follows its key files, and the warning repeats each minute.

| Rejected on paper | Why |
|---|---|
| Replace a file if the new revision is no lower | A store that went back passes the old revision again, with other commits. |
| Prune only the archive's own files | Four mistaken restores in a row would still remove the right backup. |
| Have the follower compact its own file | Each router would hold a whole state of the store. |

**Tests.** The scripts, those of `internal/node/archive`, and `TestANewBackupSupersedesOnlyAStateThatTheStoreHasHad`.

**Cost.** One file stays for each timeline, and for each time that a follower falls more than 16 MiB of entries behind, until an operator removes it.
A follower reads its file once at its start, and twice for each new snapshot. Under a leader of 0.5 it sets aside every file that it would have replaced.
