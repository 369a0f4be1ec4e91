# A list called an unknown task lost

**Found by** an independent check of clients' records, in the release.

**How it showed.** After a restore, `ListTasks` said `lost` where `GetTask` said `unknown`. A scheduler that restarted the lost tasks ended one that ran on a silent host.

**Cause.** The list's columns had no state for a task without a locator, and the client guessed it.

**Fix.** The columns name both the lost and the unknown. If a task is in neither, the leader is of an earlier release, and the client asks for that page as whole records.
One column for the unknown alone was rejected on paper, since under an earlier leader its absence would still have meant "lost".

**Tests.** `TestAListSaysOfEachTaskWhatAGetDoes`, and the script `list-calls-an-unknown-task-lost`.

**Cost.** Up to two bytes for each such task in a page.
