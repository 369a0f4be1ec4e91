# A mistyped rack to avoid was ignored

**Found by** reading the API's code, in an independent review.

**Symptom.** Unless the caller set `check_racks`, an excluded rack that did not exist was no error, so tasks could go to the
rack that was meant. A move to a named host in an excluded rack succeeded.

**Cause.** The check had been added as an option, to keep older callers working. A named target skipped the list.

**Fix.** The field is optional, and unset means checked. The Go client has `AllowEmptyRacks` in place of `CheckRacks`. A move
that names a host in a rack that it excludes is refused, in entries of edition 2.

**Tests.** `TestAnUnknownExcludedRackIsNamed`, which no longer asks for the check, and `TestAMoveCannotNameAHostInARackThatItExcludes`.

**Cost.** Callers that list retired racks must say so, and Go programs that set `CheckRacks` must drop it.
