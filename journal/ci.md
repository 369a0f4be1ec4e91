# A CI that can fail, and does not fail by chance

**The problem.** CI played 20 of 483 fault scripts, and no outcome of those could fail it. It skipped every CRIU test, and never ran the audit.
The opposite danger is as real. A first build of this release passed its CI once, failed the next run of the same commit, and was lost with its log. It was built again.

**Which scripts.** With 270 scripts, one chance failure in a thousand would fail a quarter of all runs. So every fixed script was first played four to seven at a time on eight busy cores, up to four times, on different commits.
CI takes those that held every time, took at most 12 s, and print no duration or share of CPU in their verdict. Those that need an old binary, or draw at random, are left out. The rest run with `-scripts all`.

**What runs together.**

| Layout | Result |
|---|---|
| Every step in turn | Tests 433 s, race 132 s, audits 207 s, on a busy machine. With the scripts it would pass 20 minutes. |
| Container tests beside the audits, on the same cores | Tried in the first build. An audit broke its deadlines three times. |
| Tests on one half of the cores and scripts on the other; then each audit on a quarter | Chosen. `tests/namespaces` is mostly serial, so half the cores cost it little. |

**What is not proved.** The audit under CRIU takes about six cores, and its deadlines break on fewer. Its exit code 2, for a starved or incomplete run, is only reported.
One run on six busy cores broke in another way, and its record was not kept. A task fell silent 2 s before a host lost power, and its streams ended.
The check "a task is lost only with a host" held, so the task seems to have been lost in mid-move with that host, and the judge gave its streams no excuse. That is an inference from the log.
One way is a move that commits, and a second that begins, with no step of the task between: the judge then sees no stay on the dead host. Thirty more deaths of hosts and two full runs did not repeat it.
