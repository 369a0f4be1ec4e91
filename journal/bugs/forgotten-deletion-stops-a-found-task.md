# A task that a restored store had found was stopped 2 s later

**Found by** `TestOperations`, when a change to retries gave its seeds new histories.

**Cause.** The lost store had deleted the task, and its host had not had the order. During the census a router still said that the task was nowhere, so the
host set a timer to stop it. The restored store then found the task and told clients that it ran, but nothing stopped the timer.

**Fix.** A mapping to this host overrules a hint of a lower version, whichever comes first.

**Test.** `TestATaskThatARestoredStoreHasFoundOutlivesItsForgottenDeletion`.
