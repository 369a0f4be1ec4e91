# After a move to another kernel, later live moves aborted

**Found by** a trial on stock Debian guests with Linux 6.1 and 6.12. The second move froze the task, and ended with `check the restored code: ... input/output error`.

**Cause.** Where the vDSO differs, CRIU maps the new one at a low address. It was then taken for the process's first code, whose bytes are compared after a restore. The next restore puts it elsewhere.

**Fix.** That search passes over the vDSO.

**Test.** `TestTheVDSOIsNotTakenForAProcessesFirstCode` moves a process's vDSO to that address, so it needs one kernel only.
