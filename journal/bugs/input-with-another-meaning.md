# Input was taken in another meaning, or in silence

**Found by** reviews and independent tests of the release. These had been fixed since. Each was later tried on the programs, but for the move program and the backup, whose tests were run.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| `cache-entries: 010` meant 8, and `version: 1.9` was taken. | The libraries read Go's and YAML's literals. | Whole decimal numbers only. | `TestNumbersHaveTheirPlainMeaning`, `TestWholeNumbersAreDecimal` |
| `h1`, `"h1 "` and `" h1"` were three hosts. | No check. | Stray spaces are refused. | `TestANameWithAStraySpaceIsRefused` |
| `--check` passed a move program that does not exist. | It did not look. | It names the file. | `TestCheckFindsWhatWouldStopANodeAndChangesNothing` |
| `count: 0` created a task. | Zero and absent were one. | Zero is an error. | `TestJSON` |
| A mistyped rack listed as empty. | A filter that matches nothing is no error. | The list says that there is no such rack. | `TestJSON` |
| One lost task failed the rolling restart's gate. | The gate was the whole of `status`. | It is `status --servers`. | `TestLostTaskIsReportedAndRestarted` |
| A backup of another history restored in silence. | Nothing compared it with the fleet. | The census waits for an operator. | `TestABackupOfAnotherHistoryWaitsForAnOperator` |

Blank flags were still open; see [repeated and blank flags](repeated-and-blank-flags.md).

**Cost.** Input that was taken before is now refused.
