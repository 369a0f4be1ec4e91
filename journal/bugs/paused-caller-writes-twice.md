# A caller that was paused for 11 minutes wrote twice

**Found by** a review of the release's store, and seen with real processes. It had been fixed since; the code was later read again, and the tests and the reproduction run.

**How it showed.** A paused `perch drain` woke, and drained its rack again. One call to create 100 tasks made 200.

**Cause.** The store forgets a request id after ten minutes. The client's timer was meant to give up before that, but no timer survives a pause between its check and its send.

**Fix.** A request id carries the store's date from before its first attempt. If the store has forgotten outcomes as old as that, it answers unknown, with the reason `forgotten`. A request that resumes a drain never begins one.

**What is left.** An id that the caller makes up, with no date, is safe for ten minutes only, as the docs say. `Client.NewRequestID` gives a dated one.

**Tests.** `TestPausedCallerWritesOnce`, `TestIDFromTheStoreIsSafeAfterAnyTime` and `TestDrainsAreListedInPagesAndResumedOnlyIfKnown`.

**Cost.** A client that writes reads the date once in 20 s.
