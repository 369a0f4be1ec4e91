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

**Two faults of the judge.** A second submission also passed once and then failed, in the audit under CRIU. This time the record was kept, and it explained an earlier failure too.

| What broke | Cause |
|---|---|
| A connection was refused in the run's first second | Its peer had a namespace, and began to listen 3 ms after the dial. The judge dated a stream from its first message, which a busy sender recorded just after that. A stream now dates from its dial. |
| A task fell silent 2 s before a host lost power, and its streams' end had no excuse | The judge took a moving task's epoch from the event that begins the move, which has none. So no life was ever found to depend on a move's target. Its own tests gave that event an epoch, which hid this. |

The first guess at the second fault was two moves with no step between them. That was wrong, and thirty deaths of hosts were spent on it. Keep the record of every failure.
