# A vouch gave a lost task another's kind

**Found by** an independent test of the core.

**How it showed.** A leader died after logging a creation that no other replica got. The others gave its address to a namespace, which was lost. After a vouch for the first, that had the kind of the dead entry, and `restart --kind netns` was refused (`vouch-gives-a-lost-task-anothers-kind`).

**Cause.** The census took kinds from the vouched state, including the entries that may never have committed.

**Fix.** A task that only those entries created is of an unknown kind, unless its host says otherwise. The findings carry the new rule's number, so older censuses replay as they ran.

**Test.** `TestALostTaskDoesNotTakeItsKindFromAnEntryThatNeverCommitted` fails without the fix.

**Cost.** If such a creation did commit and its task is lost, it needs `--kind` too, since nothing tells the two cases apart. Older builds cannot read the new findings.
