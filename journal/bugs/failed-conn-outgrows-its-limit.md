# A failed Conn outgrew its limit

**Found by** an independent test of [the fix that keeps acknowledged messages](deletion-drops-acknowledged-messages.md), which caused it.

**Symptom.** A task that had sent one-byte messages to 40 unread `Conn`s was deleted. The reader's heap went from 97 MiB to 826,
and a healthy stream waited 3.5 s.

**Cause.** Each stream's window went into its inbox at once, where a message of 2 bytes takes some 32.

**Fix.** Messages that arrive past a pause are packed behind their lengths, and `Receive` unpacks them after the inbox.

**Test.** `TestSmallMessagesPastTheLimitStaySmall`, and the script of this name: the heap now goes from 97 MiB to 110.

**Cost.** The agent still handles each message in one turn. For the script's 24 million, the healthy stream waited 0.9 s (one run,
on shared cores), against 4 ms when they were dropped. Handing over whole segments would cure that, and was not tried.
A failed `Conn` holds its window, about 1.2 MiB, outside the task's budget until it is read or closed.
