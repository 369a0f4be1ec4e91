# A volume's journal needs room on the first disk

**Found by** an independent test of files. It came with [the journalling of volumes](crash-leaves-half-a-volume-that-another-names.md).

**How it showed.** A volume of 40,000 files moved to a roomy second disk, while `task-data-dir` had 20 MiB free. The dry run passed, and the move filled the first disk and aborted.

**Cause.** Each file has six steps with whole paths, about 870 bytes, and nothing reserved those.

**Mended in part.** A survey estimates the journal from the files' paths, and counts it from 1 MiB up. So the room is reserved, a dry run foretells the refusal, and the disk is not filled.
That can refuse a task whose files the target mostly has already. The steps of files that later rounds write again are not counted.

**Still open.** Release 0.5 moves that volume, and this one refuses it. Paths with shared prefixes would shrink the journal. That was not tried: an older supervisor on the same machine reads these journals and undoes them, and would take the wrong paths.

**Tests.** `TestASurveyCountsTheJournal`. The script `journal-of-a-volume-fills-the-first-disk` wants the move to commit, and is expected to fail.
