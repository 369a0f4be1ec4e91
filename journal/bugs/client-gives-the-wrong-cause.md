# The client gave false causes

**Found by** an independent test of the clients, in the release.

| How it showed | Cause | Fix |
|---|---|---|
| A name that is not UTF-8 gave "unknown (no majority)", and `host.Start` retried it for ever. | A failure to encode looked like a broken connection. | The client's codec returns a refusal, for every method. |
| A read during a census said "no majority". | It was a bare `UNAVAILABLE`. | That carries a `Result`, and the client says "overloaded", with the store's words, as for a write. |
| 37 of 4,029 `Status` calls failed beside `TaskHistory`, as unknown. | Any cancelled call dropped the shared connection. | Only the client's own timeout does. A failed `Status` is refused, as other reads are. |

**Tests.** `TestTextThatCannotBeSentIsRefused`, `TestAStoreThatIsNotWholeIsNotTakenForAMissingMajority` and `TestACallerThatLeavesBreaksNoOtherCall`.

**Cost.** None measured. Bad text is noticed at the first attempt to send it, so with no store in reach that is still the cause given.
