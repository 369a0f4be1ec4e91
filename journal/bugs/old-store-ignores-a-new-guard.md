# A store of the last release ignored a new client's guards

**Found by** an independent test of the operator's tools.

**How it showed.** The upgrade installs the new binary before the replicas restart. In between, `perch host off --if-empty` on a live host with tasks exited 0 and lost them. A term, a name, a reason and `--paused` were dropped too.

**Cause.** Protobuf skips unknown fields, and only nodes told the store which release they were.

**Fix.** Before its first write a client asks the leader for a date, and the last release has none to give. A request that sets a field which that release lacks is then refused before it is sent (`client/earlier.go`).

**Test.** `TestNoWriteGoesToAStoreThatWouldIgnorePartOfIt`, and the script `old-store-ignores-a-new-guard`.

**Cost.** Each write to such a store asks for the date again, so that its upgrade is seen at once. The table of fields is code that serves only an old store.

**What failed.** The first cure refused every write to such a store. Both upgrade tests failed, rightly: that release's manual lets clients be upgraded in any order.

The second refused every `perch drain`, whose default mode is a new field; an independent test of the fix found that (`old-store-refuses-a-plain-drain`). That one value now passes.

**Not covered.** gRPC clients of one's own, which the changelog warns. `store reconcile` and `replica` take no date; their new fields only permit more, or resume a change.
